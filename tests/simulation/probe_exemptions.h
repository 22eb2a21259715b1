#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

// Every coverage probe in the product must fire in a long run, and all but these in a
// short one.

namespace cidrel::simulation {

// Under 3% of the seeds reach these, so only a long run must.
inline constexpr uint64_t kLongRunSeedCount = 10'000;
inline constexpr std::string_view kRareProbes[] = {
    "leadership.candidate_timed_out",
    "leadership.stalled_candidate",
    "leadership.slow_leader_replaced",
    "dedup.read_failure",
    "history.backfill_trimmed",
    "history.segment_shortened",
    "history.uncommitted_entries_adopted",
    "history.uncommitted_entries_saved",
    "storage.log_saved_before_gap",
    "protocol.checkpoint_replaces_obsolete_log",
    "scrubber.execution_paused",
    "scrubber.file_repaired",
    "scrubber.manifest_rewritten",
    "storage.checkpoint_replaced_in_place",
    "transfer.damaged_copy",
    "transfer.lagging_source_replaced",
    "transfer.lease_expired",
    "wal.manifest_rebuilt",
    "protocol.replay_keeps_prefix",
    "protocol.retained_result_resent",
    "history.archive_forked",
    "protocol.discovered_successor_joined",
    "protocol.rolled_back_result_dropped",
    "transfer.file_resumed",         // StateTransferTest requires it.
    "protocol.replay_inconsistent",  // LossScenario requires it.
};

inline bool is_probe_exempt(std::string_view name, uint64_t seed_count) {
  // This one needs a gap above `wal.max_bytes`. LogStreamScenario reaches it.
  if (name == "protocol.gap_suffix_rewritten") return true;
  return seed_count < kLongRunSeedCount && std::ranges::count(kRareProbes, name) > 0;
}

}  // namespace cidrel::simulation
