#include "history/object_store/http_client.h"

#include <openssl/x509v3.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <mutex>

#include "base/time.h"

namespace cidrel {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Request = http::request<http::span_body<const char>>;

constexpr Duration kProgressTimeout = 10s;
constexpr Duration kCancellationInterval = 50ms;
// A firewall may drop an idle connection without a reset.
constexpr Duration kMaxIdleDuration = 15s;
constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 30;
constexpr size_t kReadBufferBytes = size_t{64} << 10;
constexpr int kMaxInterimResponseCount = 16;

// Asio has timeouts only for asynchronous operations, so each one is started and then awaited.
class HttpConnection {
 public:
  HttpConnection(const HttpEndpoint& endpoint, asio::ssl::context& tls_context)
      : endpoint_(endpoint) {
    if (endpoint.uses_tls) tls_stream_.emplace(socket_, tls_context);
  }

  bool is_reusable() const {
    return socket_.is_open() &&
           std::chrono::steady_clock::now() < next_check_time_ + kMaxIdleDuration;
  }

  // Throws boost::system::system_error.
  HttpResponse send_request(Request& request, std::function<bool()> should_continue) {
    should_continue_ = std::move(should_continue);
    if (!socket_.is_open()) open_socket();
    return tls_stream_ ? exchange_messages(*tls_stream_, request)
                       : exchange_messages(socket_, request);
  }

 private:
  void open_socket() {
    const std::string& host = endpoint_.host;
    const auto addresses = asio::ip::tcp::resolver(context_).resolve(host, endpoint_.port);
    await_operation([&](auto handler) { asio::async_connect(socket_, addresses, handler); });
    socket_.set_option(asio::ip::tcp::no_delay(true));
    if (!tls_stream_) return;

    auto& stream = *tls_stream_;
    stream.set_verify_mode(asio::ssl::verify_peer);
    stream.set_verify_callback(asio::ssl::host_name_verification(host));
    // RFC 6066 does not permit an IP address as the server name.
    error_code address_error;
    asio::ip::make_address(host, address_error);
    if (address_error) SSL_set_tlsext_host_name(stream.native_handle(), host.c_str());
    await_operation([&](auto handler) { stream.async_handshake(stream.client, handler); });
  }

  template <typename Stream>
  HttpResponse exchange_messages(Stream& stream, Request& request) {
    http::request_serializer<Request::body_type> serializer(request);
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
    std::optional<http::response_parser<http::string_body>> parser;
    try {
      // A server may send interim (1xx) responses before the final one, even unsolicited.
      for (int count = 0; !parser || parser->get().result_int() < 200; ++count) {
        if (count > kMaxInterimResponseCount) {
          throw boost::system::system_error(http::error::bad_status);
        }
        parser.emplace().body_limit(kMaxBodyBytes);
        while (!parser->is_done()) {
          await_operation(
              [&](auto handler) { http::async_read_some(stream, buffer, *parser, handler); });
        }
      }
    } catch (const boost::system::system_error&) {
      std::rethrow_exception(write_failure ? write_failure : std::current_exception());
    }
    // Bytes beyond the response show that the stream is out of step with the requests.
    if (write_failure || !parser->keep_alive() || buffer.size() > 0) socket_.close();
    auto& response = parser->get();
    return {response.result_int(), std::string(response[http::field::content_range]),
            std::move(response.body()), std::string(response[http::field::last_modified]),
            std::string(response["x-amz-expiration"])};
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

  const HttpEndpoint& endpoint_;
  std::function<bool()> should_continue_;
  std::chrono::steady_clock::time_point next_check_time_;
  asio::io_context context_;
  asio::ip::tcp::socket socket_{context_};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream_;
};

class PooledHttpClient final : public HttpClient {
 public:
  explicit PooledHttpClient(HttpEndpoint endpoint) : endpoint_(std::move(endpoint)) {}

  Status load_certificates() {
    if (!endpoint_.uses_tls) return {};
    const auto load_file = [&](const std::string& path) {
      const bool is_loaded =
          SSL_CTX_load_verify_file(tls_context_.native_handle(), path.c_str()) == 1;
      ERR_clear_error();
      return is_loaded;
    };
    if (!endpoint_.ca_file.empty()) {
      X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(tls_context_.native_handle()),
                                  X509_V_FLAG_PARTIAL_CHAIN);
      if (load_file(endpoint_.ca_file)) return {};
      return make_error("cannot load PEM certificates from {}", endpoint_.ca_file);
    }
    SSL_CTX_set_default_verify_paths(tls_context_.native_handle());
    if (secure_getenv("SSL_CERT_FILE") == nullptr && secure_getenv("SSL_CERT_DIR") == nullptr) {
      std::ignore = std::ranges::any_of(endpoint_.system_ca_files, load_file);
    }
    return {};
  }

  // Otherwise the first handshake would write this cache while others read it. OpenSSL orders those
  // accesses with atomics that ThreadSanitizer cannot see.
  void cache_certificate_extensions() {
    STACK_OF(X509)* certificates =
        X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(tls_context_.native_handle()));
    while (X509* certificate = sk_X509_pop(certificates)) {
      X509_check_purpose(certificate, /*id=*/-1, /*ca=*/0);
      X509_free(certificate);
    }
    sk_X509_free(certificates);
    ERR_clear_error();
  }

  Result<HttpResponse> send_request(const HttpRequest& request,
                                    const std::function<bool()>& should_continue) override {
    Request message;
    message.method_string(request.method);
    message.target(request.target);
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    try {
      std::unique_ptr<HttpConnection> connection = take_connection();
      HttpResponse response = connection->send_request(message, should_continue);
      const std::scoped_lock lock(mutex_);
      idle_connections_.push_back(std::move(connection));
      return response;
    } catch (const boost::system::system_error& error) {
      // A server that has closed this connection has probably closed the others too.
      const std::scoped_lock lock(mutex_);
      idle_connections_.clear();
      const bool is_final =
          error.code() == asio::error::operation_aborted ||
          (error.code().category() == asio::error::get_ssl_category() &&
           ERR_GET_REASON(error.code().value()) == SSL_R_CERTIFICATE_VERIFY_FAILED);
      return Error{error.code().message(), is_final ? 0 : EAGAIN};
    }
  }

 private:
  std::unique_ptr<HttpConnection> take_connection() {
    const std::scoped_lock lock(mutex_);
    std::erase_if(idle_connections_, [](const auto& idle) { return !idle->is_reusable(); });
    if (idle_connections_.empty()) return std::make_unique<HttpConnection>(endpoint_, tls_context_);
    std::unique_ptr<HttpConnection> connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  const HttpEndpoint endpoint_;
  asio::ssl::context tls_context_{asio::ssl::context::tls_client};
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> create_http_client(HttpEndpoint endpoint) {
  auto client = std::make_unique<PooledHttpClient>(std::move(endpoint));
  CIDREL_RETURN_IF_ERROR(client->load_certificates());
  client->cache_certificate_extensions();
  return client;
}

}  // namespace cidrel
