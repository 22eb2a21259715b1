#include "protocol/election/copied_logs.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

using Suffixes = PerReplica<std::vector<OrderKey>>;
constexpr uint32_t kKeyCount = 3;
constexpr uint32_t kSubsetCount = 1 << kKeyCount;

std::vector<OrderKey> make_keys(uint32_t subset) {
  std::vector<OrderKey> keys;
  for_each_replica(subset, [&](uint32_t number) { keys.push_back({.batch_id = {0, number}}); });
  return keys;
}

bool starts_with(const std::vector<OrderKey>& keys, const std::vector<OrderKey>& prefix) {
  return std::ranges::mismatch(keys, prefix).in2 == prefix.end();
}

// Whether a fast quorum can have voted for `keys`, of which at most f unverified disks lost the
// vote.
bool can_have_committed(const Quorums& quorums, ReplicaMask designated_quorum,
                        ReplicaMask unverified, const Suffixes& suffixes,
                        const std::vector<OrderKey>& keys) {
  for (ReplicaMask voters = 0; voters <= quorums.get_all_replicas(); ++voters) {
    ReplicaMask old_disks = 0;
    for_each_replica(voters, [&](ReplicaIndex replica) {
      if (!starts_with(suffixes[replica], keys)) old_disks |= get_mask(replica);
    });
    if (quorums.is_fast_quorum(voters, designated_quorum) && (old_disks & ~unverified) == 0 &&
        count_replicas(old_disks) <= quorums.get_fault_limit()) {
      return true;
    }
  }
  return false;
}

void check_all_logs(uint32_t replica_count, ReplicaMask designated_quorum, ReplicaMask unverified) {
  const Quorums quorums(replica_count);
  for (uint32_t number = 0; number < 1u << (kKeyCount * replica_count); ++number) {
    Suffixes suffixes;
    for (ReplicaIndex replica = 0; replica < replica_count; ++replica) {
      suffixes[replica] = make_keys((number >> (kKeyCount * replica)) % kSubsetCount);
    }
    std::vector<OrderKey> longest;
    std::vector<std::vector<OrderKey>> commits;
    for (uint32_t subset = 1; subset < kSubsetCount; ++subset) {
      const std::vector<OrderKey> keys = make_keys(subset);
      if (!can_have_committed(quorums, designated_quorum, unverified, suffixes, keys)) continue;
      commits.push_back(keys);
      if (keys.size() > longest.size()) longest = keys;
    }
    const auto suffix = choose_copied_suffix(quorums, designated_quorum, unverified, suffixes);
    ASSERT_EQ(
        suffix.has_value(),
        std::ranges::all_of(commits, [&](const auto& keys) { return starts_with(longest, keys); }))
        << number;
    ASSERT_TRUE(!suffix || suffix->keys == longest) << number;
  }
}

TEST(CopiedLogsTest, KeepsEveryPossibleFastCommitOrRefusesContradictoryOnes) {
  for (const ReplicaMask unverified : {0b011, 0b110, 0b111}) {
    for (const ReplicaMask designated_quorum : {0, 0b011})
      check_all_logs(3, designated_quorum, unverified);
  }
  check_all_logs(5, 0, 0b11111);
  check_all_logs(5, 0b00111, 0b01110);
}

}  // namespace
}  // namespace cidrel
