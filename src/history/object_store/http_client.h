#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace cidrel {

struct HttpEndpoint {
  bool uses_tls = false;
  std::string host;  // An IPv6 address has no brackets.
  std::string port;
  std::string ca_file;  // Empty: the system's certificates.
  // OpenSSL is linked statically, so its own default is the path on the build host. Unless
  // SSL_CERT_FILE or SSL_CERT_DIR is set, the first of these that exists is trusted too.
  std::vector<std::string> system_ca_files{
      "/etc/ssl/certs/ca-certificates.crt",                 // Debian, Arch, Alpine
      "/etc/pki/tls/certs/ca-bundle.crt",                   // Red Hat, Amazon Linux
      "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",  // Fedora
      "/etc/ssl/ca-bundle.pem",                             // SUSE
      "/etc/ssl/cert.pem"};
};

struct HttpRequest {
  std::string method;
  std::string target;
  std::map<std::string, std::string> headers;
  ByteView body;
};

struct HttpResponse {
  unsigned status = 0;
  std::string content_range;
  Bytes body;
  std::string last_modified;
  std::string expiration;  // The header x-amz-expiration.
};

// Thread-safe. Concurrent requests use separate connections, which later requests reuse.
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // Blocks. It fails if the server makes no progress for 10 s, or soon after `should_continue`
  // returns false. A failure that may pass has error_number EAGAIN. Redirects are not followed.
  virtual Result<HttpResponse> send_request(const HttpRequest& request,
                                            const std::function<bool()>& should_continue) = 0;
};

Result<std::unique_ptr<HttpClient>> create_http_client(HttpEndpoint endpoint);

}  // namespace cidrel
