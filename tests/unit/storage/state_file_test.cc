#include <gtest/gtest.h>

#include "storage/checkpoint/state_file_set.h"
#include "support/simulated_file_system.h"
#include "support/simulated_task_runner.h"

namespace cidrel {
namespace {

TEST(StateFileTest, MergesOfAnyRangeKeepTheStateDespiteHashCollisions) {
  simulation::Scheduler scheduler;
  Random& random = scheduler.get_random();
  simulation::SimulatedFileSystem file_system(scheduler);
  ASSERT_TRUE(file_system.create_directories("/checkpoint"));
  CheckpointStore store(file_system, "/checkpoint", 1);
  const StateFileTarget target{store, 100};
  StateTable table;
  Manifest manifest;
  auto& files = manifest.state_files;
  MutationBuffer buffer;
  for (int round = 0; round < 200; ++round) {
    buffer.clear();
    for (uint64_t count = random.draw_below(60); count > 0; --count) {
      const uint64_t number = random.draw_below(100);
      const Bytes key = std::to_string(number);
      const Bytes value = std::to_string(random.draw_bits());
      AppendBuffer encoded;
      table.apply(
          Mutation::append(encoded,
                           {static_cast<KeyHash>(number % 7), KeySpace(random.draw_below(2)), key},
                           random.draw_chance(0.3) ? std::nullopt : std::optional<ByteView>(value)),
          nullptr);
      buffer.append(encoded.get_view());
    }
    files.push_back(*write_state_file(buffer, target));
    if (random.draw_chance(0.4)) {
      const auto begin = files.begin() + random.draw_below(files.size());
      const auto end = begin + random.draw_between(1, files.end() - begin);
      const auto merged = merge_state_files({begin, end}, begin == files.begin(), target);
      files.insert(files.erase(begin, end), *merged);
    }
    manifest.summary.table_hash = table.get_hash();
    const auto loaded =
        load_state_table(file_system, "/checkpoint", manifest, nullptr, 1 + round % 2);
    ASSERT_TRUE(loaded) << loaded.get_error().message;
    ASSERT_EQ((*loaded)->get_record_count(), table.get_record_count());
  }
  ++manifest.summary.table_hash.low;
  EXPECT_EQ(load_state_table(file_system, "/checkpoint", manifest).get_error().error_number,
            EBADMSG);
}

TEST(StateFileTest, LoadOfManyFilesUsesFewThreads) {
  struct CountingFactory : TaskRunnerFactory {
    explicit CountingFactory(simulation::Scheduler& scheduler) : factory(scheduler) {}
    std::unique_ptr<TaskRunner> create_runner(std::string_view name,
                                              TaskPriority priority) override {
      ++runner_count;
      return factory.create_runner(name, priority);
    }
    simulation::SimulatedTaskRunnerFactory factory;
    int runner_count = 0;
  };
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  CheckpointStore store(file_system, "/", 1);
  Manifest manifest;
  while (manifest.state_files.size() < 150)
    manifest.state_files.push_back(*write_state_file(MutationBuffer(), {store, 100}));
  CountingFactory factory(scheduler);
  ASSERT_TRUE(load_state_table(file_system, "/", manifest, &factory, /*min_part_count=*/16));
  EXPECT_EQ(factory.runner_count, 1);
}

TEST(StateFileTest, LoadInPartsJoinsFilesOfBothVersionsIntoAUsableTable) {
  constexpr uint64_t kKeyCount = 30'000;
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  CheckpointStore store(file_system, "/", 1);
  StateTable expected;
  // Sets every `step`th key. Equal hashes span blocks and start parts, and the parts' sizes differ.
  const auto mutate_keys = [&](uint64_t step, std::optional<ByteView> value) {
    MutationBuffer buffer;
    for (uint64_t number = 0; number < kKeyCount; number += step) {
      const Bytes key = std::to_string(number);
      const auto hash =
          static_cast<KeyHash>(compute_checksum(key)) & (number % 4 == 0 ? 0xff000000 : 0x3fffffff);
      AppendBuffer encoded;
      expected.apply(Mutation::append(encoded, {hash, KeySpace::kApplication, key}, value),
                     nullptr);
      buffer.append(encoded.get_view());
    }
    return buffer;
  };
  auto old_writer = *BlockFileWriter::create(file_system, "/old", {"state", 1});
  ASSERT_TRUE(mutate_keys(2, "old").visit_newest([&](Mutation mutation) -> Status {
    CIDREL_RETURN_IF_ERROR(old_writer.append_block(mutation.get_encoding()));
    return {};
  }));
  Manifest manifest{.state_files = {{"old", *old_writer.finish({})},
                                    *write_state_file(mutate_keys(3, "new"), {store, 200}),
                                    *write_state_file(mutate_keys(5, std::nullopt), {store, 200})}};
  manifest.summary.table_hash = expected.get_hash();

  std::vector<std::unique_ptr<StateTable>> tables;
  for (const size_t part_count : {1, 2, 16}) {
    tables.push_back(*load_state_table(file_system, "/", manifest, nullptr, part_count));
    EXPECT_EQ(tables.back()->get_record_count(), expected.get_record_count());
  }
  // A record that a lookup misses would be inserted a second time.
  const MutationBuffer later_mutations = mutate_keys(1, "a value of another size class");
  for (const auto& table : tables) {
    ASSERT_TRUE(later_mutations.visit_newest([&](Mutation mutation) {
      table->apply(mutation, nullptr);
      return Status();
    }));
    EXPECT_EQ(table->get_record_count(), kKeyCount);
    EXPECT_EQ(table->get_hash(), expected.get_hash());
  }
}

TEST(StateFileTest, OrderedKeyOfAnotherSizeIsReportedAsDamage) {
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  AppendBuffer encoded;
  Mutation::append(encoded, {1, KeySpace::kOrdered, "short"}, "value");
  auto writer = *BlockFileWriter::create(file_system, "/state", {"state", 1});
  ASSERT_TRUE(writer.append_block(encoded.get_view()));
  const Manifest manifest{.state_files = {{"state", *writer.finish({})}}};
  const auto table = load_state_table(file_system, "/", manifest);
  ASSERT_FALSE(table);
  EXPECT_TRUE(indicates_damage(table.get_error()));
}

TEST(MergePlanTest, BoundsTheFileCountAndTheWriteAmplification) {
  constexpr uint64_t kFileCount = 20'000;
  std::vector<CheckpointFile> files;
  uint64_t merged_bytes = 0;
  size_t max_file_count = 0;
  // No key repeats, which is the worst case.
  for (uint64_t count = 0; count < kFileCount; ++count) {
    files.push_back({.digest = {.size = 1}});
    for (MergePlan plan; (plan = plan_merge(files, StorageOptions().merge_fan_in)).end != 0;) {
      for (; files.size() > plan.begin + 1; files.pop_back()) {
        files[plan.begin].digest.size += files.back().digest.size;
      }
      merged_bytes += files.back().digest.size;
    }
    max_file_count = std::max(max_file_count, files.size());
  }
  EXPECT_LE(max_file_count, 48);
  EXPECT_LE(merged_bytes, 4 * kFileCount);
}

TEST(MergePlanTest, SmallStateIsNotRewrittenAfterEachCheckpoint) {
  std::vector<CheckpointFile> files(7, {.digest = {.size = 1}});
  EXPECT_EQ(plan_merge(files, 16).end, 0);
  files.push_back(files.back());
  EXPECT_EQ(plan_merge(files, 16).end, 8);
}

TEST(CheckpointStoreTest, RemovesARetiredFileOnlyWhenNoPinNamesIt) {
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  ASSERT_TRUE(file_system.create_directories("/checkpoint"));
  CheckpointStore store(file_system, "/checkpoint", 1);
  const CheckpointFile file = *write_state_file({}, {store, 100});
  CheckpointPin pin = store.pin_manifest({.state_files = {file}});
  store.retire_files({file});
  ASSERT_TRUE(store.remove_retired_files());
  EXPECT_EQ(file_system.list_files().size(), 1);
  pin.reset();
  ASSERT_TRUE(store.remove_retired_files());
  EXPECT_TRUE(file_system.list_files().empty());
}

TEST(ManifestTest, RefusesAnotherVersionAndNamesOutsideTheDirectory) {
  Bytes encoded = encode_manifest({});
  EXPECT_TRUE(decode_manifest(encoded));
  ++encoded[0];
  EXPECT_EQ(decode_manifest(encoded).get_error().error_number, EPROTO);
  for (const char* name : {"../identity", "a/b", "", "manifest"}) {
    EXPECT_FALSE(decode_manifest(encode_manifest({.dedup_files = {{name}}}))) << name;
  }
}

}  // namespace
}  // namespace cidrel
