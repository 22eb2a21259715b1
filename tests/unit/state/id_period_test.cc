#include <gmock/gmock.h>

#include "state/id_time.h"
#include "support/metric_table.h"
#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

constexpr IdTime kFirstTime = 0x01900000;

std::string format_ordered_id(IdTime time, uint64_t number) {
  return fmt::format("{:08x}-0000-7000-8000-{:012x}", time, number);
}

struct PeriodExecutor : LedgerExecutor {
  std::string execute_deferrable(const std::string& line) {
    return execute_payload(
        build_payload(commands, {line}, {.known_position = get_tail()}, true))[0];
  }
  // As a leader would. `get_time` gets the position of each write.
  void append_ordered_ids(uint64_t count, const std::function<IdTime(uint64_t)>& get_time) {
    for (; count > 0; --count) {
      const uint64_t position = get_tail().value + 1;
      execute_line(fmt::format("LOG.APPEND {} x", format_ordered_id(get_time(position), position)));
      if (const auto payload = executor.propose_period_end())
        execute_payload(std::make_shared<const Bytes>(*payload));
      if (position % 8 == 0) commit_and_seal();
    }
  }
  const IdPeriods& get_periods() { return executor.get_periods().get_executed(); }
  double count_retired_records() const {
    return collect_metric_table(index).at("dedup_retired_records");
  }
};

IdTime get_advancing_time(uint64_t position) { return kFirstTime + position / 2; }

TEST(IdTimeTest, UuidsAndUlidsOfOneInstantHaveOneTime) {
  // Each has the millisecond 0x017f22e279b0.
  for (const char* id : {"017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "017F22E279B07CC398C4DC0C0C07398F",
                         "payment:017F22E2-79B0-7CC3-98C4-DC0C0C07398F",
                         "01FWHE4YDGFK1SHH6W1G60EECF", "pay_01fwhe4ydgfk1shh6w1g60eecf"}) {
    EXPECT_EQ(parse_id_time(id), 0x017f22e2) << id;
  }
  for (const char* id : {"", "payment-1", "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
                         "017f22g2-79b0-7cc3-98c4-dc0c0c07398f", "ZZZZZZZZZZZZZZZZZZZZZZZZZZ",
                         "0UFWHE4YDGFK1SHH6W1G60EECF"}) {
    EXPECT_EQ(parse_id_time(id), 0) << id;
  }
}

TEST(IdPeriodTest, RetiredIdsLeaveTheFiltersAndStillAnswerRetries) {
  PeriodExecutor node;
  node.append_ordered_ids(1000, get_advancing_time);
  EXPECT_GT(node.count_retired_records(), 800);
  const uint64_t wait_count = node.wait_count;
  for (uint64_t position = 1; position <= 1000; ++position) {
    const std::string line =
        fmt::format("LOG.APPEND {} x", format_ordered_id(get_advancing_time(position), position));
    std::string reply = node.execute_deferrable(line);
    node.scheduler.run_until_idle();
    if (reply == "reading") reply = node.execute_deferrable(line);
    ASSERT_EQ(reply, fmt::format("{} ok", position));
  }
  EXPECT_EQ(node.wait_count, wait_count);
}

TEST(IdPeriodTest, NewIdWithARetiredTimeExecutesOnce) {
  PeriodExecutor node;
  node.append_ordered_ids(400, get_advancing_time);
  const std::string line = fmt::format("LOG.APPEND {} x", format_ordered_id(kFirstTime + 50, 0));
  EXPECT_EQ(node.execute_deferrable(line), "reading");
  node.scheduler.run_until_idle();
  EXPECT_EQ(node.execute_deferrable(line), "new");
  EXPECT_EQ(node.execute_line(line), "401 ok");
  node.append_ordered_ids(400, get_advancing_time);
  EXPECT_EQ(node.execute_line(line), "401 ok");
}

TEST(IdPeriodTest, NoTimeThatClientsStillUseIsRetired) {
  PeriodExecutor stopped;
  stopped.append_ordered_ids(400, [](uint64_t) { return kFirstTime; });
  EXPECT_FALSE(stopped.get_periods().has_retired_period());

  constexpr IdTime kStoppedTime = kFirstTime + 40;
  PeriodExecutor mixed;
  mixed.append_ordered_ids(400, [](uint64_t position) {
    return position % 5 == 0 ? kStoppedTime : get_advancing_time(position);
  });
  EXPECT_TRUE(mixed.get_periods().has_retired_period());
  EXPECT_FALSE(mixed.get_periods().is_retired_time(kStoppedTime));
}

TEST(IdPeriodTest, ScatteredTimesEndNoPeriod) {
  PeriodExecutor node;
  Random random(1);
  node.append_ordered_ids(400, [&](uint64_t) { return static_cast<IdTime>(random.draw_bits()); });
  EXPECT_TRUE(node.get_periods().is_empty());
}

// The follower keeps every record in memory, and also executes entries that it then rolls back.
TEST(IdPeriodTest, DeferralsDependOnTheLogAlone) {
  for (const uint64_t window_commands : {0, 300}) {
    Random random(window_commands);
    PeriodExecutor leader;
    PeriodExecutor follower;
    for (PeriodExecutor* node : {&leader, &follower}) node->set_retention(window_commands, 40);
    uint64_t effect_count = 0;
    for (uint64_t number = 0; number < 3000; ++number) {
      const uint64_t id_number = random.draw_chance(0.2) ? random.draw_below(number + 1) : number;
      const IdTime time = get_advancing_time(id_number % 29 == 0 ? id_number / 3 : id_number);
      SharedBytes payload = build_payload(
          leader.commands, {fmt::format("LOG.APPEND {} x", format_ordered_id(time, id_number))},
          {.known_position = leader.get_tail()}, true);
      if (const auto end = leader.executor.propose_period_end())
        payload = std::make_shared<const Bytes>(*end);
      if (random.draw_chance(0.1)) {
        const Position last_end = follower.get_periods().get_last_end();
        follower.execute_payload(std::make_shared<const Bytes>(
            encode_values(BatchHeader{.kind = BatchKind::kControl}, DedupRetention(),
                          ForcedExpiry(), IdPeriodEnd{last_end, {1, UINT32_MAX}, {last_end}})));
        follower.executor.roll_back(leader.get_executed_index());
      }
      const Position tail = leader.get_tail();
      for (PeriodExecutor* node : {&leader, &follower}) node->execute_payload(payload);
      ASSERT_EQ(leader.executor.get_executed(), follower.executor.get_executed()) << number;
      effect_count += leader.get_tail() - tail;
      if (random.draw_chance(0.1)) leader.commit_and_seal();
    }
    EXPECT_GT(effect_count, 1500);
    EXPECT_GT(leader.count_retired_records(), 0);
    EXPECT_EQ(leader.get_periods(), follower.get_periods());
  }
}

}  // namespace
}  // namespace cidrel::testing_support
