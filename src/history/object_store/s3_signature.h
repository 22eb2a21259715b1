#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

// AWS Signature Version 4, for S3.

namespace cidrel {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

// Parses the `key = value` lines of an AWS credentials file with one profile.
Result<S3Credentials> parse_s3_credentials(std::string_view text);

struct S3Request {
  std::string method;
  std::string path;  // Starts with '/'. Not percent-encoded.
  std::map<std::string, std::string> query;
  std::map<std::string, std::string> headers;  // With lower-case names. Includes "host".
  ByteView body;

  // The percent-encoded path and query.
  std::string get_target() const;
};

// Adds the date, content hash, token and authorization headers. `timestamp` is YYYYMMDDTHHMMSSZ.
void sign_s3_request(S3Request& request, const S3Credentials& credentials, std::string_view region,
                     const std::string& timestamp);

}  // namespace cidrel
