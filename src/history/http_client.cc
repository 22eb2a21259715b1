#include "history/http_client.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/time.h"

namespace cidrel {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr Duration kProgressTimeout = 10s;
constexpr Duration kCancellationInterval = 50ms;
constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 30;
constexpr size_t kReadBufferBytes = size_t{64} << 10;

// Asio has timeouts only for asynchronous operations, so each one is started and then awaited.
class HttpExchange {
 public:
  explicit HttpExchange(const std::function<bool()>& should_continue)
      : should_continue_(should_continue) {}

  // Throws boost::system::system_error.
  HttpResponse run(const HttpEndpoint& endpoint,
                   http::request<http::span_body<const char>> request) {
    const auto addresses = asio::ip::tcp::resolver(context_).resolve(endpoint.host, endpoint.port);
    await_operation([&](auto handler) { asio::async_connect(socket_, addresses, handler); });
    socket_.set_option(asio::ip::tcp::no_delay(true));
    if (!endpoint.uses_tls) return exchange_messages(socket_, request);

    asio::ssl::context tls_context(asio::ssl::context::tls_client);
    if (endpoint.ca_file.empty()) {
      tls_context.set_default_verify_paths();
    } else {
      tls_context.load_verify_file(endpoint.ca_file);
    }
    asio::ssl::stream<asio::ip::tcp::socket&> stream(socket_, tls_context);
    stream.set_verify_mode(asio::ssl::verify_peer);
    stream.set_verify_callback(asio::ssl::host_name_verification(endpoint.host));
    // RFC 6066 does not permit an IP address as the server name.
    error_code address_error;
    asio::ip::make_address(endpoint.host, address_error);
    if (address_error) SSL_set_tlsext_host_name(stream.native_handle(), endpoint.host.c_str());
    await_operation([&](auto handler) { stream.async_handshake(stream.client, handler); });
    return exchange_messages(stream, request);
  }

 private:
  template <typename Stream, typename Body>
  HttpResponse exchange_messages(Stream& stream, http::request<Body>& request) {
    http::request_serializer<Body> serializer(request);
    // A server that refuses an upload may answer and close before it has read the body.
    std::exception_ptr write_failure;
    try {
      while (!serializer.is_done()) {
        await_operation([&](auto handler) { http::async_write_some(stream, serializer, handler); });
      }
    } catch (const boost::system::system_error&) {
      write_failure = std::current_exception();
    }
    boost::beast::flat_buffer buffer;
    buffer.reserve(kReadBufferBytes);
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxBodyBytes);
    try {
      while (!parser.is_done()) {
        await_operation(
            [&](auto handler) { http::async_read_some(stream, buffer, parser, handler); });
      }
    } catch (const boost::system::system_error&) {
      std::rethrow_exception(write_failure ? write_failure : std::current_exception());
    }
    return {parser.get().result_int(), std::move(parser.get().body())};
  }

  template <typename Start>
  void await_operation(const Start& start_operation) {
    std::optional<error_code> outcome;
    start_operation([&outcome](error_code error, auto&&...) { outcome = error; });
    context_.restart();
    for (Duration waited{}; !outcome; waited += kCancellationInterval) {
      if (waited >= kProgressTimeout || is_canceled()) {
        socket_.close();
        context_.run();
        outcome =
            waited >= kProgressTimeout ? asio::error::timed_out : asio::error::operation_aborted;
        break;
      }
      context_.run_for(kCancellationInterval);
    }
    if (*outcome) throw boost::system::system_error(*outcome);
  }

  bool is_canceled() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_check_time_) return false;
    next_check_time_ = now + kCancellationInterval;
    return !should_continue_();
  }

  const std::function<bool()>& should_continue_;
  std::chrono::steady_clock::time_point next_check_time_;
  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
};

}  // namespace

Result<HttpResponse> send_http_request(const HttpEndpoint& endpoint, const std::string& method,
                                       const std::string& target,
                                       const std::map<std::string, std::string>& headers,
                                       ByteView body,
                                       const std::function<bool()>& should_continue) {
  http::request<http::span_body<const char>> request;
  request.method_string(method);
  request.target(target);
  for (const auto& [name, value] : headers) request.set(name, value);
  request.body() = {body.data(), body.size()};
  request.keep_alive(false);
  request.prepare_payload();
  try {
    return HttpExchange(should_continue).run(endpoint, std::move(request));
  } catch (const boost::system::system_error& error) {
    return Error{error.code().message()};
  }
}

}  // namespace cidrel
