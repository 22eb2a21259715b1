#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cidrel {

struct PlainTextResponse {
  unsigned status_code = 200;
  std::string body;
};

// Answers GET and HEAD requests with plain text, on its own thread, one request a connection.
// The number of connections and the size of a request are bounded.
class HttpServer {
 public:
  // Receives the path without its query, on the server's thread.
  using Handler = std::function<PlainTextResponse(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> start(const std::string& address, Handler handler);
  // Waits for a running handler.
  virtual ~HttpServer() = default;
};

}  // namespace cidrel
