#include "protocol/types/batch_group.h"

#include <gtest/gtest.h>

#include "unit/state/ledger_executor.h"
#include "unit/state/random_commands.h"

namespace cidrel::testing_support {
namespace {

struct GroupExecutor : LedgerExecutor {
  // Returns the replies of each member.
  std::vector<Lines> execute_group(const std::vector<SharedBytes>& members) {
    Bytes group(1, kBatchGroupMarker);
    for (const SharedBytes& member : members) ByteWriter(group).write(ByteView(*member));
    const auto payload = std::make_shared<const Bytes>(group);
    Bytes results;
    while (!executor.execute({get_executed_index() + 1}, payload, &results)) {
      CIDREL_ASSERT(results.empty() && scheduler.run_next());
    }
    std::vector<Lines> replies;
    for (ByteReader reader(results); !reader.get_remainder().empty();) {
      replies.push_back(format_results(commands, reader.read_raw(reader.read_varint())));
    }
    return replies;
  }

  void handle_write(Position position, int64_t wall_time_us, ByteView command,
                    uint32_t command_offset, ByteView reply) override {
    LedgerExecutor::handle_write(position, wall_time_us, command, command_offset, reply);
    history.back() += fmt::format(" at {}", wall_time_us);
  }
};

// Members differ in kind, wall time and known position, and some are void or malformed.
std::vector<SharedBytes> draw_members(Random& random, const LedgerExecutor& node, bool may_defer) {
  std::vector<SharedBytes> members(random.draw_between(1, 8));
  for (SharedBytes& member : members) {
    const uint64_t age = std::min(node.get_tail().value, random.draw_below(50));
    Lines lines = draw_commands(random, 200);
    if (may_defer) lines.push_back(fmt::format("LEDGER.CREDIT r{} a0 10", random.draw_below(200)));
    Bytes payload = *build_payload(
        node.commands, lines,
        {.kind = random.draw_chance(0.1) ? BatchKind::kLookupOnly : BatchKind::kNormal,
         .known_position = node.get_tail() - age,
         .wall_time_us = static_cast<int64_t>(random.draw_below(1000))},
        may_defer);
    if (random.draw_chance(0.05)) payload += "\x05";
    member = std::make_shared<const Bytes>(payload);
  }
  return members;
}

TEST(BatchGroupTest, MembersExecuteLikeSeparateEntries) {
  Random random(1);
  GroupExecutor grouped;
  GroupExecutor separate;
  for (GroupExecutor* node : {&grouped, &separate}) node->set_retention(60, 40);
  std::map<std::string, int> first_reply_counts;
  for (int step = 0; step < 500; ++step) {
    const std::vector<SharedBytes> members = draw_members(random, grouped, false);
    std::vector<Lines> expected;
    for (const SharedBytes& member : members) {
      ++first_reply_counts[expected.emplace_back(separate.execute_payload(member)).at(0)];
    }
    if (random.draw_chance(0.2)) {
      grouped.execute_group(members);
      grouped.executor.roll_back(grouped.get_executed_index() - 1);
    }
    ASSERT_EQ(grouped.execute_group(members), expected);
    if (random.draw_chance(0.2)) grouped.commit_and_seal();
  }
  for (GroupExecutor* node : {&grouped, &separate}) node->commit_and_seal();
  EXPECT_EQ(grouped.history, separate.history);
  EXPECT_EQ(grouped.committed_table.get_hash(), separate.committed_table.get_hash());
  for (const char* reply : {"void", "malformed", "NOSPACE"})
    EXPECT_GT(first_reply_counts[reply], 0);
}

TEST(BatchGroupTest, DeferralsDoNotDependOnWhichRecordsAreOnDisk) {
  Random random(2);
  GroupExecutor sealing;
  GroupExecutor in_memory;
  for (GroupExecutor* node : {&sealing, &in_memory}) node->set_retention(60, 40);
  int deferral_count = 0;
  for (int step = 0; step < 500; ++step) {
    const std::vector<SharedBytes> members = draw_members(random, sealing, true);
    for (const Lines& replies : sealing.execute_group(members)) {
      deferral_count += replies.back() == "reading" ? 1 : 0;
    }
    in_memory.execute_group(members);
    ASSERT_EQ(sealing.executor.get_executed(), in_memory.executor.get_executed());
    if (random.draw_chance(0.5)) sealing.commit_and_seal();
  }
  EXPECT_GT(deferral_count, 0);
}

}  // namespace
}  // namespace cidrel::testing_support
