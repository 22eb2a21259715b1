#include "history/object_store/http_client.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

namespace cidrel {
namespace {

namespace asio = boost::asio;

TEST(HttpClientTest, InterimResponseDoesNotAnswerItsRequest) {
  asio::io_context context;
  asio::ip::tcp::acceptor server(context, {asio::ip::address_v4::loopback(), 0});
  const std::string port = std::to_string(server.local_endpoint().port());
  const std::jthread server_thread([&server] {
    asio::ip::tcp::socket socket = server.accept();
    for (const std::string_view response :
         {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\na",
          "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 500 Error\r\nContent-Length: 1\r\n\r\nb"}) {
      std::string request;
      boost::system::error_code error;
      asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", error);
      asio::write(socket, asio::buffer(response), error);
    }
  });
  const auto client = *create_http_client({.host = "127.0.0.1", .port = port});
  for (const auto& [status, body] : {std::pair(200u, "a"), std::pair(500u, "b")}) {
    const auto response = client->send_request({"GET", "/"}, [] { return true; });
    ASSERT_TRUE(response);
    EXPECT_EQ(response->status, status);
    EXPECT_EQ(response->body, body);
  }
}

}  // namespace
}  // namespace cidrel
