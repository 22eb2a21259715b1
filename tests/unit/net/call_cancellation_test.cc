#include "base/call_cancellation.h"

#include <gtest/gtest.h>

#include <future>

#include "net/rpc_client.h"
#include "net/rpc_server.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

TEST(CallCancellationTest, EndsOnlyAnUnansweredCall) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  const auto server = *RpcServer::create(get_ephemeral_address(), create_key_ring("a"));
  server->register_method("block", [&](ByteView) {
    released.wait_for(20s);
    return Bytes("answer");
  });
  server->start();
  RpcClient client(create_key_ring("a"));
  const std::string address = server->get_local_address().to_string();
  int check_count = 0;
  const CallCancellation cancellation([&] { return ++check_count == 3; });

  const Result<Bytes> response = client.call(address, "block", "", 60s);
  release.set_value();
  ASSERT_FALSE(response);
  EXPECT_EQ(response.get_error().error_number, ETIMEDOUT);
  EXPECT_EQ(check_count, 3);
  EXPECT_TRUE(client.call(address, "block", "", 60s));
}

}  // namespace
}  // namespace cidrel
