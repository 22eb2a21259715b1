#include "state/state_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/random.h"
#include "state/ordered_key.h"

namespace cidrel {
namespace {

class StateTableTest : public testing::TestWithParam<KeyHash> {
 protected:
  // The bits outside the parameter are set in each hash, to force collisions and long probe
  // sequences.
  static TableKey make_key(const Bytes& bytes) {
    return {static_cast<KeyHash>(compute_checksum(bytes)) | ~GetParam(), KeySpace::kApplication,
            bytes};
  }
  static void set_value(StateTable& table, const Bytes& key, std::optional<ByteView> value,
                        AppendBuffer* undo_log = nullptr) {
    AppendBuffer encoded;
    table.apply(Mutation::append(encoded, make_key(key), value), undo_log);
  }
};

class LargeStateTableTest : public StateTableTest {};
INSTANTIATE_TEST_SUITE_P(, LargeStateTableTest, testing::Values(UINT32_MAX));

TEST_P(LargeStateTableTest, RecordsBeyond64GibibytesAreFoundChangedAndVisited) {
  constexpr uint64_t kKeyCount = 120'000;
  StateTable table;
  StateTable expected;
  const auto set_both = [&](uint64_t number, std::optional<ByteView> value) {
    for (StateTable* target : {&table, &expected})
      set_value(*target, std::to_string(number), value);
  };
  for (uint64_t number = 0; number < kKeyCount / 4; ++number) set_both(number, "low");
  // These blocks are never touched, so they take no memory.
  while (table.get_arena().allocate(Arena::kMaxBlockBytes) >> 32 == 0) {
  }
  for (uint64_t number = kKeyCount / 8; number < kKeyCount; ++number)
    set_both(number, "a value of another size class");
  for (uint64_t number = 0; number < kKeyCount; number += 3) set_both(number, std::nullopt);

  StateTable copy;
  table.visit_segments([&](ByteView mutations) {
    while (const auto mutation = Mutation::take_first(mutations)) copy.apply(*mutation, nullptr);
    return true;
  });
  EXPECT_EQ(table.get_hash(), expected.get_hash());
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    const Bytes key = std::to_string(number);
    ASSERT_EQ(table.find(make_key(key)), expected.find(make_key(key)));
    ASSERT_EQ(copy.find(make_key(key)), expected.find(make_key(key)));
  }
}

TEST_P(StateTableTest, MatchesAMapThroughSplitsAndUndoesEveryMutation) {
  constexpr uint64_t kKeyCount = 20'000;
  Random random(GetParam());
  StateTable table;
  std::map<Bytes, Bytes> model;
  AppendBuffer undo_log;
  for (int step = 0; step < 50'000; ++step) {
    const Bytes key = std::to_string(random.draw_below(kKeyCount));
    if (random.draw_chance(0.3)) {
      model.erase(key);
      set_value(table, key, std::nullopt, &undo_log);
    } else {
      model[key] = Bytes(random.draw_log_uniform(1, 3000) - 1, static_cast<char>(step));
      set_value(table, key, model[key], &undo_log);
    }
  }
  ASSERT_EQ(table.get_record_count(), model.size());
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    const Bytes key = std::to_string(number);
    ASSERT_EQ(table.find(make_key(key)),
              model.contains(key) ? std::optional<ByteView>(model[key]) : std::nullopt);
  }

  StateTable rebuilt;
  for (const auto& [key, value] : model) set_value(rebuilt, key, value);
  EXPECT_EQ(rebuilt.get_hash(), table.get_hash());
  set_value(rebuilt, model.begin()->first, "another value");
  EXPECT_NE(rebuilt.get_hash(), table.get_hash());

  std::vector<Mutation> inverses;
  for (ByteView input = undo_log.get_view(); const auto mutation = Mutation::take_first(input);) {
    inverses.push_back(*mutation);
  }
  std::ranges::reverse(inverses);
  table.apply_all(inverses);
  EXPECT_EQ(table.get_record_count(), 0);
  EXPECT_EQ(table.get_hash(), Hash128());
}

// The last mask leaves 2 home buckets in a segment, so that probe sequences are long and wrap
// around.
INSTANTIATE_TEST_SUITE_P(HashMasks, StateTableTest,
                         testing::Values(0xffffffff, 0xf0000fff, 0xfc000f00));

TEST(StateTableHashTest, TellsAHashOfZeroFromAFreeSlot) {
  StateTable table;
  AppendBuffer encoded;
  const TableKey key{0, KeySpace::kApplication, ""};
  EXPECT_EQ(table.find(key), std::nullopt);
  table.apply(Mutation::append(encoded, key, "value"), nullptr);
  EXPECT_EQ(table.find(key), "value");
  table.apply(Mutation::append(encoded, key, std::nullopt), nullptr);
  EXPECT_EQ(table.find(key), std::nullopt);
}

TEST(StateTableOrderTest, JoinedPartsListTheirOrderedValuesByKey) {
  for (const int part_bits : {1, 5}) {
    std::vector<std::unique_ptr<StateTable>> parts(size_t{1} << part_bits);
    for (auto& part : parts) part = std::make_unique<StateTable>();
    AppendBuffer encoded;
    for (uint64_t number = 1000; number-- > 0;) {
      const OrderedKey key{number / 10, {number % 10}};
      const auto hash = static_cast<KeyHash>(compute_checksum(key.get_bytes()));
      parts[hash >> (32 - part_bits)]->apply(
          Mutation::append(encoded, {hash, KeySpace::kOrdered, key.get_bytes()},
                           std::to_string(number)),
          nullptr);
    }
    const StateTable table(std::move(parts));
    const std::vector<ByteView> values = table.list_ordered(/*max_rank=*/49, /*max_count=*/1000);
    ASSERT_EQ(values.size(), 500);
    for (size_t index = 0; index < values.size(); ++index)
      ASSERT_EQ(values[index], std::to_string(index));
  }
}

TEST(ArenaTest, ReusesFreedBlocksAndSpansChunks) {
  Arena arena;
  std::vector<Arena::Reference> blocks;
  for (int index = 0; index < 100; ++index) {
    blocks.push_back(arena.allocate(Arena::kMaxBlockBytes));
    arena.resolve(blocks.back())[Arena::kMaxBlockBytes - 1] = static_cast<char>(index);
  }
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(arena.resolve(blocks[index])[Arena::kMaxBlockBytes - 1], index);
  }
  arena.free(blocks[7], Arena::kMaxBlockBytes);
  EXPECT_EQ(arena.get_live_bytes(), 99 * Arena::kMaxBlockBytes);
  EXPECT_EQ(arena.allocate(Arena::kMaxBlockBytes - 100), blocks[7]);
}

}  // namespace
}  // namespace cidrel
