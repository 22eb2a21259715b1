#pragma once

#include <atomic>
#include <utility>
#include <vector>

#include "base/peer_order.h"
#include "history/archive/archive_checker.h"
#include "history/archive/fork_prover.h"
#include "history/jobs/member_backoff_client.h"

namespace cidrel {

inline constexpr std::string_view kHistoryBlocksMethod = "history.blocks";
inline constexpr std::string_view kHistoryAbsenceMethod = "history.absence";

class OrphanStore;

// The first position of `range` satisfies `predicate`. Returns a later one that does not, though
// its predecessor does, or the position after `range`.
Position find_range_end(PositionRange range, const std::function<bool(Position)>& predicate);

// Fetches missing ranges and replaces damaged segments, one segment in each blocking step. It has
// no durable state: what is missing follows from the catalog.
class HistoryRepair {
 public:
  // `own_source` reads this replica's intact blocks. Without an archive, `checker` is null,
  // `prover` is empty and `archive_source` is not used.
  HistoryRepair(SegmentCatalog& catalog, HistorySource own_source, PeerRpcClient& client,
                PeerList peers, const HistoryOptions& options, HistorySource archive_source,
                ArchiveChecker* checker, std::optional<ForkProver> prover);

  // Every position through `durable_position` should be in the catalog. Returns true if the step
  // made progress. A range that no source supplies is *absent* if `orphans` have
  // nothing to adopt through its last position. It is *lost* only if it is absent or trimmed on
  // every peer. A StagingDownload is fetching the positions through `backfill_end`.
  Result<bool> run_step(Position backfill_end, Position durable_position, TaskRunner& runner,
                        OrphanStore& orphans);
  // Call it between steps. Returns, once, the rest of a gap whose start a peer's disk has supplied.
  PositionRange take_backfill_range() { return std::exchange(backfill_range_, {}); }

  // The rest is thread-safe. Reads start with `peer`, until another one answers in its place.
  void prefer_peer(ReplicaIndex peer);
  // See History::set_live_peers(). No peer at all means that nothing is known.
  void set_live_peers(const std::vector<ReplicaIndex>& peers);
  // The page is trimmed only if enough peers say so for this replica to give the position up.
  // If they lack it, the other members are asked too, except during a state transfer.
  // Fails with ENODATA if every peer has answered, none has the position, and some should have it.
  // The peers in `unresponsive_mask` are treated like those that are not live.
  // Without entries, `gap_peers` has the peers that lack the position, if one of them should have
  // it and they form a majority with this replica.
  // Without `awaits_members`, a member that does not answer counts as having trimmed the position.
  // The peers in `skipped_mask` time out without a call.
  Result<HistoryPage> read_from_peers(const HistoryReadRequest& request,
                                      uint64_t unresponsive_mask = 0,
                                      std::vector<ReplicaIndex>* gap_peers = nullptr,
                                      bool awaits_members = true, uint64_t skipped_mask = 0);
  // Returns a page with entries, else a trimmed one that this replica may follow, else nothing.
  std::optional<HistoryPage> read_from_other_members(HistoryReadRequest request);
  // Whether the archive or one of the other members may have what the peers lack.
  bool has_further_sources() const {
    return checker_ != nullptr || !peers_.list_other_members().empty();
  }
  uint64_t get_timed_out_mask() const { return timed_out_mask_; }
  // Each of `gap_peers` lacks the start of `range`. Returns the end of that gap, within `range`.
  Position find_gap_end(PositionRange range, const std::vector<ReplicaIndex>& gap_peers);
  // How many of the missing positions no peer can supply, as of the last step without progress.
  uint64_t get_lost_count() const { return lost_count_; }
  // Whether a peer's archive has served missing entries while this replica's directory was absent.
  // The hosts may not share it, so get_lost_count() omits those entries.
  bool lacks_archive_directory() const { return lacks_archive_directory_; }
  // Returns the gap or damaged segment around `position` if no peer's disk can fill it, or else an
  // empty range.
  PositionRange find_unavailable_range(Position position) const;
  // The same, if the archive cannot fill it either.
  std::optional<PositionRange> find_lost_range(Position position) const;
  // The same, if the other members have confirmed it too.
  std::optional<PositionRange> find_range_lost_by_all_members(Position position) const;
  // Whether the gap around `position` exists because the peers have trimmed it.
  bool is_trimmed_by_peers(Position position) const { return find_gap(position).is_trimmed; }
  // See History::record_source_trim().
  Status record_source_trim(ReplicaIndex source);
  // Returns the other members that may have entries which the peers lack.
  std::vector<ReplicaIndex> list_possible_holders() const;
  // Returns blocks from the start of `range`, or none if the first live peer sends no valid ones.
  // It is several times faster than reading entries, since nothing has to be compressed again.
  std::vector<CopiedBlock> read_blocks_from_peer(PositionRange range);
  // Serves the peers' read_blocks_from_peer().
  Result<Bytes> handle_block_request(ByteView request) const;
  // Returns the first position from `from` on that is neither absent nor trimmed.
  Position find_absence_end(Position from) const;
  Result<Bytes> handle_absence_request(ByteView request) const;  // Serves that function.
  // Once nothing is missing, and after a discard, since the gaps belong to the previous log.
  void clear_gaps();

 private:
  struct Gap {
    PositionRange range;
    bool is_lost = false;
    bool is_trimmed = false;
    uint64_t holder_mask = 0;  // The other members that have not confirmed its absence.
  };

  // From the preferred one on, with those in `silent_mask` last.
  std::vector<ReplicaIndex> order_peers(uint64_t silent_mask) const;
  Gap find_gap(Position position) const;
  // `range` starts with a position that gives ENODATA. Returns the end of the damage, within it.
  Position skip_lost_positions(PositionRange range);
  // Whether `page` from `member` has entries that this replica may copy.
  bool has_proven_entries(ReplicaIndex member, const HistoryReadRequest& request,
                          const Result<HistoryPage>& page);
  // After the repair of `range` has given `error`: whether a peer's archive has its end, and this
  // replica's directory lacks it. Updates lacks_archive_directory().
  bool needs_peer_archive(PositionRange range, const Error& error, TaskRunner& runner);
  // Calls OrphanStore::adopt_entries(). After a success, the next step begins with that call.
  Result<bool> adopt_orphan(OrphanStore& orphans, Position last_position);
  // For a position that the peers have trimmed, as their `report` says, under a lower limit than
  // this replica's. Returns another member's entries, or `report` up to the first position that one
  // has. With `awaits_members`, fails with ENODATA while a member may still supply the position.
  Result<HistoryPage> read_trimmed_from_other_members(HistoryReadRequest request,
                                                      HistoryPage report, bool awaits_members);
  // No majority checks the execution of such a member. Returns whether it has this replica's
  // request hash at or after `position`, which covers the commands and replies through `position`.
  bool is_member_history_proven(ReplicaIndex member, Position position);
  // Returns the start of `range` that is absent or trimmed on `member`, which may be empty.
  PositionRange fetch_absent_range(ReplicaIndex member, PositionRange range);
  // For a `range` that no source supplies. The result is lost if every peer confirms its start.
  Gap confirm_absence(PositionRange range);
  // Sets `unavailable` to the first part of `missing` that no peer's disk serves at present. Fails
  // with ENODATA if no archive has its first position either. After an Error, it may lower `end` to
  // the next position that a source may have.
  Status repair_range(const CatalogEntry& missing, PositionRange& unavailable, Position& end,
                      OrphanStore& orphans, TaskRunner& runner);
  // For a `range` that the peers' disks lack. `report` is their answer.
  Status repair_from_archives(PositionRange range, const HistoryPage& report, TaskRunner& runner);
  Status copy_range(const CatalogEntry& missing, const HistorySource& source, TaskRunner& runner);
  // Reads from this replica's archive, and else from the peers, whose archive may be another one.
  Result<HistoryPage> read_from_archives(HistoryReadRequest request);
  // Makes the start of `range`, which the peers' disks lack, count as trimmed, unless this replica
  // must fetch it. `report` is their answer. Returns whether it did.
  Result<bool> discard_range(PositionRange range, const HistoryPage& report, TaskRunner& runner);

  SegmentCatalog& catalog_;
  const HistorySource own_source_;
  MemberBackoffClient client_;
  const PeerList peers_;
  std::atomic<ReplicaIndex> preferred_peer_ = kMaxReplicas;  // None at first.
  std::atomic<uint64_t> silent_mask_ = 0;                    // By ReplicaIndex.
  // The peers whose last read has timed out. set_live_peers() keeps those that remain silent.
  std::atomic<uint64_t> timed_out_mask_ = 0;
  std::atomic<uint64_t> lost_count_ = 0;
  std::atomic<bool> lacks_archive_directory_ = false;
  Position adoption_end_;  // Of the last adopt_orphan(), or 0 if that adopted nothing.
  const HistoryOptions options_;
  const HistorySource archive_source_;
  ArchiveChecker* const checker_;
  std::optional<ForkProver> prover_;
  PositionRange backfill_range_;
  mutable std::mutex gaps_mutex_;
  std::vector<Gap> gaps_;                     // As of the last step without progress.
  std::vector<PositionRange> absent_ranges_;  // Ascending. Empty after a step with progress.
};

}  // namespace cidrel
