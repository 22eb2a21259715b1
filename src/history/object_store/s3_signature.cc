#include "history/object_store/s3_signature.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/md5.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <optional>
#include <sstream>
#include <vector>

#include "os/text_file.h"

namespace cidrel {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

const unsigned char* get_data(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string format_hex(const Digest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string compute_sha256_hex(ByteView bytes) {
  Digest digest;
  SHA256(get_data(bytes), bytes.size(), digest.data());
  return format_hex(digest);
}

// Returns the digest in Base64, or nothing if OpenSSL's configuration disables MD5.
std::optional<std::string> compute_md5_base64(ByteView bytes) {
  std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr) != 1)
    return std::nullopt;
  std::array<unsigned char, 2 * MD5_DIGEST_LENGTH> text{};
  const int size = EVP_EncodeBlock(text.data(), digest.data(), digest.size());
  return std::string(text.begin(), text.begin() + size);
}

template <typename Key>
Digest compute_hmac(const Key& key, ByteView message) {
  Digest digest;
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_data(message), message.size(),
       digest.data(), nullptr);
  return digest;
}

std::string encode_percent(std::string_view text, std::string_view unreserved) {
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 || unreserved.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

std::string encode_path(std::string_view path) { return encode_percent(path, "-_.~/"); }

std::string encode_query(const std::map<std::string, std::string>& query) {
  std::string encoded;
  for (const auto& [name, value] : query) {
    encoded +=
        fmt::format("{}{}={}", encoded.empty() ? "" : "&", name, encode_percent(value, "-_.~"));
  }
  return encoded;
}

}  // namespace

Result<S3Credentials> parse_s3_credentials(std::string_view text) {
  std::map<std::string, std::string> values;
  std::istringstream lines{std::string(remove_byte_order_mark(text))};
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    const size_t separator_index = line.find('=');
    const std::string name = boost::trim_copy(line.substr(0, separator_index));
    if (separator_index == std::string::npos || !name.starts_with("aws_")) continue;
    const std::string value = boost::trim_copy(line.substr(separator_index + 1));
    const auto is_plain = [](unsigned char character) {
      return character > ' ' && character <= '~' && character != '"' && character != '\'';
    };
    if (!std::ranges::all_of(value, is_plain)) {
      return make_error(
          "the value in line {} has a quote, white space or a byte outside ASCII; write it without "
          "quotes and without a comment",
          line_number);
    }
    if (!values.emplace(name, value).second) {
      return make_error("a key appears twice; the file must hold exactly one profile");
    }
  }
  S3Credentials credentials{values["aws_access_key_id"], values["aws_secret_access_key"],
                            values["aws_session_token"]};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error("aws_access_key_id or aws_secret_access_key is missing");
  }
  return credentials;
}

std::string S3Request::get_target() const {
  return encode_path(path) + (query.empty() ? "" : "?") + encode_query(query);
}

void sign_s3_request(S3Request& request, const S3Credentials& credentials, std::string_view region,
                     const std::string& timestamp) {
  const std::string body_hash = compute_sha256_hex(request.body);
  request.headers["x-amz-content-sha256"] = body_hash;
  request.headers["x-amz-date"] = timestamp;
  // A bucket with an Object Lock retention period refuses an upload without this header.
  if (const auto digest =
          request.method == "PUT" ? compute_md5_base64(request.body) : std::nullopt) {
    request.headers["content-md5"] = *digest;
  }
  if (!credentials.session_token.empty()) {
    request.headers["x-amz-security-token"] = credentials.session_token;
  }
  std::string canonical_headers;
  std::string signed_headers;
  for (const auto& [name, value] : request.headers) {
    canonical_headers += fmt::format("{}:{}\n", name, value);
    signed_headers += (signed_headers.empty() ? "" : ";") + name;
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, encode_path(request.path),
                  encode_query(request.query), canonical_headers, signed_headers, body_hash);

  const std::string date = timestamp.substr(0, timestamp.find('T'));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  Digest key = compute_hmac("AWS4" + credentials.secret_access_key, date);
  for (const ByteView part : {region, ByteView("s3"), ByteView("aws4_request")}) {
    key = compute_hmac(key, part);
  }
  const Digest signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                    compute_sha256_hex(canonical_request)));
  request.headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                  credentials.access_key_id, scope, signed_headers, format_hex(signature));
}

}  // namespace cidrel
