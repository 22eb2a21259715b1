#include "bench/workload.h"

#include <gmock/gmock.h>

#include "bench/connection_pool.h"
#include "bench/profiles.h"
#include "check/ledger_model.h"

namespace cidrel::bench {
namespace {

TEST(ZipfDistributionTest, MatchesTheExactProbabilities) {
  constexpr int kRankCount = 20;
  constexpr int kDrawCount = 400'000;
  const ZipfDistribution zipf(kRankCount, 0.99);
  Random random(1);
  std::vector<double> shares(kRankCount);
  for (int draw = 0; draw < kDrawCount; ++draw)
    shares.at(zipf.draw_rank(random)) += 1.0 / kDrawCount;
  double weight_sum = 0;
  for (int rank = 1; rank <= kRankCount; ++rank) weight_sum += std::pow(rank, -0.99);
  for (int rank = 1; rank <= kRankCount; ++rank) {
    const double expected = std::pow(rank, -0.99) / weight_sum;
    EXPECT_NEAR(shares[rank - 1], expected, 0.05 * expected) << rank;
  }
}

TEST(WorkloadTest, HasTheStatedMixAndMostlySucceeds) {
  constexpr int kCommandCount = 200'000;
  const WorkloadOptions options;
  std::vector<std::atomic<uint64_t>> funded(options.account_count / 64 + 1);
  Workload workload(options, 1, 2, funded);
  RequestEncoder encoder;
  check::LedgerModel model;
  std::map<CommandKind, int> kind_counts;
  int retry_count = 0;
  int merchant_count = 0;
  int declined_count = 0;
  for (int index = 0; index < kCommandCount; ++index) {
    const auto [request, avoided_proxy] = workload.draw_request({});
    Bytes encoding;
    encoder.append_request(encoding, request);
    const check::Command command = check::parse_command(encoding);
    ASSERT_TRUE(command.is_valid) << encoding;
    ++kind_counts[request.kind];
    merchant_count += request.destination == options.account_count ? 1 : 0;
    if (request.request_class == RequestClass::kRetry) {
      ++retry_count;
      ASSERT_EQ(avoided_proxy, 3);
    } else if (is_write(request.kind)) {
      ASSERT_NEAR(encoding.size(), 245, 15);  // 200 bytes of arguments, and their RESP framing.
      const ByteView reply = model.apply_write({1}, command);
      declined_count += reply.find("\nok\r") == ByteView::npos ? 1 : 0;
      workload.record_send(request, 3, {});
      workload.record_reply(request, reply);
    }
  }
  EXPECT_EQ(kind_counts.size(), 7);
  EXPECT_NEAR(kind_counts[CommandKind::kBalance], 0.2 * kCommandCount, 0.01 * kCommandCount);
  EXPECT_NEAR(merchant_count, 0.2 * kCommandCount, 0.01 * kCommandCount);
  EXPECT_NEAR(retry_count, 0.005 * kCommandCount, 0.001 * kCommandCount);
  EXPECT_LT(declined_count, 0.01 * kCommandCount);
}

TEST(WorkloadTest, RepeatsWritesOfVariableSizeAtEveryAge) {
  const WorkloadOptions options{.account_count = 10,
                                .balance_share = 0,
                                .retry_share = 0,
                                .aged_retry_share = 0.1,
                                .max_command_bytes = 20'000};
  std::vector<std::atomic<uint64_t>> funded(1);
  Workload workload(options, 1, 2, funded);
  std::map<uint64_t, std::pair<MonotonicTime, uint32_t>> writes;
  std::set<int64_t> ages_in_seconds;
  double small_count = 0;
  for (MonotonicTime now; now < MonotonicTime() + 2 * kMaxRetryAge; now += 1ms) {
    const Request request = workload.draw_request(now).request;
    workload.record_send(request, 0, now);
    if (request.request_class == RequestClass::kAgedRetry) {
      const auto [send_time, size] = writes.at(request.id.low);
      ASSERT_EQ(request.padded_size, size);
      ages_in_seconds.insert((now - send_time - 10ms) / 1s);
    } else {
      ASSERT_THAT(request.padded_size, testing::AllOf(testing::Ge(200U), testing::Le(20'000U)));
      small_count += request.padded_size < 2000 ? 1 : 0;
      writes[request.id.low] = {now, request.padded_size};
    }
  }
  EXPECT_EQ(ages_in_seconds.size(), 30U);
  EXPECT_NEAR(small_count / static_cast<double>(writes.size()), 0.5, 0.02);
}

TEST(WorkloadTest, FormatsVersion4Uuids) {
  const UuidText text = format_uuid({UINT64_MAX, 0x0123456789abcdef});
  EXPECT_EQ(ByteView(text.data(), text.size()), "01234567-89ab-4def-bfff-ffffffffffff");
}

TEST(ProxyAssignmentTest, LoadsProxiesUnevenly) {
  const std::vector<uint16_t> proxies = assign_proxies(9000, 3, 0);
  EXPECT_NEAR(std::ranges::count(proxies, 0), 2000, 10);
  EXPECT_NEAR(std::ranges::count(proxies, 2), 4000, 10);
  EXPECT_NEAR(std::ranges::count(assign_proxies(1000, 8, 0.7), 0), 700, 10);
}

TEST(ProfileTest, EveryProfileIsValid) {
  for (const std::string& name : list_profile_names()) {
    EXPECT_TRUE(validate_options(*get_profile(name))) << name;
  }
}

}  // namespace
}  // namespace cidrel::bench
