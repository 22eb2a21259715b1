#include <gtest/gtest.h>

#include "support/metric_table.h"
#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

// The runner finishes before, during or after the execution of its payloads, and seals make the
// outcomes of its probes stale.
TEST(BackgroundPreparationTest, ChangesNoReplyAndNoStateHash) {
  LedgerExecutor expected;
  LedgerExecutor actual;
  const auto runner =
      actual.runner_factory.create_runner("preparation", TaskPriority::kLatencySensitive);
  Random random(1);
  for (int round = 0; round < 30; ++round) {
    std::vector<SharedBytes> payloads(40);
    for (SharedBytes& payload : payloads) {
      Lines lines(random.draw_between(1, 8));
      for (std::string& line : lines) {
        line = fmt::format("LEDGER.CREDIT id-{}-{} account-{} 1", round, random.draw_below(400),
                           random.draw_below(2));
      }
      payload = expected.build_batch(lines);
    }
    actual.executor.prepare_in_background(payloads, *runner);
    for (const SharedBytes& payload : payloads) {
      if (random.draw_chance(0.2)) actual.commit_and_seal();
      if (random.draw_chance(0.005)) actual.executor.cancel_preparation();
      if (random.draw_chance(0.5)) actual.executor.prefetch(payload);
      ASSERT_EQ(actual.execute_payload(payload), expected.execute_payload(payload));
    }
  }
  EXPECT_EQ(actual.executor.get_executed(), expected.executor.get_executed());
  const double prepared_count =
      collect_metric_table(actual.executor).at("execution_prepared_entries_total");
  EXPECT_GT(prepared_count, 600);
  EXPECT_LT(prepared_count, 1200);
}

}  // namespace
}  // namespace cidrel::testing_support
