#include "net/host_resolver.h"

#include <atomic>

#include "unit/net/test_support.h"

namespace cidrel {
namespace {

TEST(HostResolverTest, StalledLookupTimesOutAloneAndServesALaterCall) {
  std::promise<void> release;
  const auto stalled_count = std::make_shared<std::atomic<int>>(0);
  HostResolver resolver(AF_UNSPEC, [stalled_count, released = release.get_future().share()](
                                       std::string_view address, int) {
    if (address == "stalled:1") {
      ++*stalled_count;
      released.wait();
    }
    return SocketAddress::resolve("127.0.0.1:1");
  });
  for (int attempt = 0; attempt < 3; ++attempt) {
    const auto result = resolver.resolve_address("stalled:1", read_monotonic_time() + 1ms);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.get_error().error_number, ETIMEDOUT);
  }
  EXPECT_TRUE(resolver.resolve_address("other:1", read_monotonic_time() + kTestTimeout));
  release.set_value();
  EXPECT_TRUE(resolver.resolve_address("stalled:1", read_monotonic_time() + kTestTimeout));
  EXPECT_EQ(*stalled_count, 1);
  EXPECT_TRUE(resolver.resolve_address("stalled:1", read_monotonic_time() + kTestTimeout));
  EXPECT_EQ(*stalled_count, 2);
}

}  // namespace
}  // namespace cidrel
