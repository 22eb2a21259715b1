#include "protocol/membership/seal_conflict.h"

#include <gtest/gtest.h>

#include "protocol/types/generation.h"
#include "unit/protocol/memory_wal.h"

namespace cidrel {
namespace {

// The seal has index 2 and deadline 20 in view 1. Voter "c" leads view 2.
class SealConflictTest : public testing::Test {
 protected:
  SealConflictTest() {
    format_replica_log(wal_);
    append_synced_entry(make_key(1, 10));
  }

  static OrderKey make_key(uint64_t view, uint64_t deadline, uint64_t incarnation = 1) {
    return {View{view}, ClusterTime{Duration(deadline)}, {incarnation, deadline}};
  }

  void append_synced_entry(const OrderKey& key) {
    log_.append_synced(key, pool_.intern(key.batch_id, "payload"));
  }

  void append_unsynced_entry(const OrderKey& key) {
    log_.accept(key, pool_.intern(key.batch_id, "payload"));
    ASSERT_TRUE(log_.release_next(key.deadline));
  }

  SealConflict find_conflict(std::string_view name, uint64_t normal_view,
                             DiskState disk_state = DiskState::kConfirmed) const {
    const View view{normal_view};
    return find_seal_conflict({membership_, lineage_, log_, view, view, view, disk_state}, name,
                              next_);
  }

  Membership membership_{
      .voters = {{.name = "a", .slot = 0}, {.name = "b", .slot = 1}, {.name = "c", .slot = 2}}};
  Membership next_{.first_view = make_first_view(0, 1),
                   .seal = {.index = {2}, .key = make_key(1, 20, kSealIncarnation)}};
  const LogLineage lineage_;
  MemoryWal wal_;
  BatchPool pool_;
  ReplicaLog log_{wal_, {}};
};

TEST_F(SealConflictTest, LogThatEndsBeforeTheSealHasNoConflict) {
  for (const uint64_t view : {1, 2}) EXPECT_EQ(find_conflict("a", view), SealConflict::kNone);
}

TEST_F(SealConflictTest, EntryAfterAHeldSealIsNoConflict) {
  append_synced_entry(next_.seal.key);
  append_unsynced_entry(make_key(2, 30));
  EXPECT_EQ(find_conflict("a", 2), SealConflict::kNone);
}

TEST_F(SealConflictTest, OnlyASyncedEntryConflictsInTheViewOfTheSeal) {
  append_unsynced_entry(make_key(1, 30));
  EXPECT_EQ(find_conflict("a", 1), SealConflict::kNone);
  append_synced_entry(make_key(1, 30));
  for (const char* name : {"a", "b"}) EXPECT_EQ(find_conflict(name, 1), SealConflict::kProven);
}

TEST_F(SealConflictTest, OnlyAFollowerOfThreeVotersKnowsThatALaterViewHasDroppedTheSeal) {
  append_unsynced_entry(make_key(2, 30));
  EXPECT_EQ(find_conflict("a", 2), SealConflict::kProven);
  EXPECT_EQ(find_conflict("c", 2), SealConflict::kPossible);
  membership_.voters.push_back({.name = "d", .slot = 3});
  membership_.voters.push_back({.name = "e", .slot = 4});
  EXPECT_EQ(find_conflict("a", 2), SealConflict::kPossible);
}

TEST_F(SealConflictTest, LearnerIncompleteDiskAndReplacedLogHaveNoConflict) {
  append_synced_entry(make_key(2, 30));
  EXPECT_EQ(find_conflict("learner", 2), SealConflict::kNone);
  EXPECT_EQ(find_conflict("a", 2, DiskState::kIncomplete), SealConflict::kNone);
  next_.epoch = 1;
  EXPECT_EQ(find_conflict("a", 2), SealConflict::kNone);
}

}  // namespace
}  // namespace cidrel
