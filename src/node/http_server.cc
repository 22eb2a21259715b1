#include "node/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "base/time.h"
#include "net/socket_address.h"

namespace cidrel {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Tcp = asio::ip::tcp;

constexpr size_t kMaxConnections = 32;
constexpr size_t kMaxRequestBytes = 8192;
constexpr Duration kAcceptRetryDelay = 100ms;

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(Tcp::socket socket, const HttpServer::Handler& handler)
      : socket_(std::move(socket)), handler_(handler) {}

  void read_request() {
    http::async_read(socket_, buffer_, request_,
                     [self = shared_from_this()](const ErrorCode& error, size_t) {
                       if (!error) self->write_response();
                     });
  }

  void close_socket() { const Descriptor descriptor(socket_.release()); }

 private:
  void write_response() {
    const bool is_head = request_.method() == http::verb::head;
    const std::string_view target = request_.target();
    PlainTextResponse result = is_head || request_.method() == http::verb::get
                                   ? handler_(target.substr(0, target.find('?')))
                                   : PlainTextResponse{405, "only GET and HEAD are supported\n"};
    response_.version(request_.version());
    response_.result(result.status_code);
    response_.keep_alive(false);
    response_.set(http::field::allow, "GET, HEAD");
    response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response_.content_length(result.body.size());
    if (!is_head) response_.body() = std::move(result.body);
    http::async_write(socket_, response_, [self = shared_from_this()](const ErrorCode&, size_t) {});
  }

  Tcp::socket socket_;
  const HttpServer::Handler& handler_;
  boost::beast::flat_static_buffer<kMaxRequestBytes> buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

class BeastServer final : public HttpServer {
 public:
  BeastServer(int family, Descriptor listener, Handler handler)
      : handler_(std::move(handler)),
        acceptor_(context_, family == AF_INET ? Tcp::v4() : Tcp::v6(), listener.release()) {
    accept_connection();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~BeastServer() override { context_.stop(); }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](const ErrorCode& error, Tcp::socket socket) {
      if (error) {  // For example EMFILE, which an immediate retry would meet again.
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait([this](const ErrorCode&) { accept_connection(); });
        return;
      }
      add_connection(std::move(socket));
      accept_connection();
    });
  }

  // At the limit the oldest connection is closed, so stalled clients cannot lock a scraper out.
  void add_connection(Tcp::socket socket) {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() == kMaxConnections) {
      connections_.front().lock()->close_socket();
      connections_.pop_front();
    }
    const auto connection = std::make_shared<HttpConnection>(std::move(socket), handler_);
    connections_.push_back(connection);
    connection->read_request();
  }

  Handler handler_;
  asio::io_context context_{1};
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{context_};
  std::deque<std::weak_ptr<HttpConnection>> connections_;  // Pending operations own them.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const std::string& address, Handler handler) {
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress local_address, resolve_listen_address(address));
  CIDREL_ASSIGN_OR_RETURN(Descriptor listener, open_listening_socket(local_address));
  return std::make_unique<BeastServer>(local_address.get_family(), std::move(listener),
                                       std::move(handler));
}

}  // namespace cidrel
