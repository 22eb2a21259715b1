#include "history/jobs/history_repair.h"

#include <algorithm>

#include "base/call_cancellation.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "history/jobs/orphan_store.h"
#include "protocol/types/command_compression.h"

namespace cidrel {
namespace {

// A reply has about this many times HistoryOptions::block_bytes, from any number of segments.
constexpr uint64_t kBlocksPerReply = 16;
constexpr int kRetryIntervalsAfterMemberTimeout = 30;

struct BlockRequest {
  uint32_t version = 1;
  Position first;
  Position last;
  CIDREL_FIELDS(version, first, last)
};

bool has_entries(const Result<HistoryPage>& page) { return page && page->entry_count > 0; }

bool is_lost(const Result<HistoryPage>& page) {
  return !page && page.get_error().error_number == ENODATA;
}

bool reports_damage(const Result<HistoryPage>& page) {
  return is_lost(page) || (!page && indicates_absent_entry(page.get_error()));
}

// Whether a replica with `options` keeps no more than one with `retention_bytes`.
bool is_within_limit(const HistoryOptions& options, uint64_t retention_bytes) {
  return options.retention_bytes > 0 && options.retention_bytes <= retention_bytes;
}

// Returns the request hash through `position`. `source` may lack the entries on both sides of it.
std::optional<Hash128> read_stored_hash(const HistorySource& source, Position position) {
  for (const auto& [from, max_count] :
       {std::pair(position, 1U), std::pair(position + 1, 1U), std::pair(position + 1, 0U)}) {
    const Result<HistoryPage> page = source(
        {.from = from, .max_count = max_count, .is_archive_allowed = false, .needs_hashes = true});
    if (page && !page->request_hashes.empty()) return page->request_hashes[position + 1 - from];
  }
  return std::nullopt;
}

// The result's `end` is 0 unless `report` is trimmed.
DeferredTrim parse_trim_report(const Result<HistoryPage>& report) {
  if (!report || !report->is_trimmed) return {};
  return {std::min(report->oldest_position, report->dropped_position + 1), report->retention_bytes};
}

Error make_lost_error(Position position) {
  return {fmt::format("no replica has an intact copy of position {}", position), ENODATA};
}

}  // namespace

Position find_range_end(PositionRange range, const std::function<bool(Position)>& predicate) {
  // An exponential search, and then a binary one.
  Position last = range.first;
  uint64_t step = 1;
  for (; last + step <= range.last && predicate(last + step); step *= 2) last = last + step;
  for (step /= 2; step > 0; step /= 2) {
    if (last + step <= range.last && predicate(last + step)) last = last + step;
  }
  return last + 1;
}

HistoryRepair::HistoryRepair(SegmentCatalog& catalog, HistorySource own_source,
                             PeerRpcClient& client, PeerList peers, const HistoryOptions& options,
                             HistorySource archive_source, ArchiveChecker* checker,
                             std::optional<ForkProver> prover)
    : catalog_(catalog),
      own_source_(std::move(own_source)),
      client_(client, catalog.get_file_system().get_io_scheduler(),
              kRetryIntervalsAfterMemberTimeout * options.retry_interval),
      peers_(std::move(peers)),
      options_(options),
      archive_source_(std::move(archive_source)),
      checker_(checker),
      prover_(std::move(prover)) {}

Result<bool> HistoryRepair::run_step(Position backfill_end, Position durable_position,
                                     TaskRunner& runner, OrphanStore& orphans) {
  Result<bool> result = catalog_.check_next_trailers();
  if (!result || *result) return result;
  // Asking the peers again before each orphan would take the timeouts of an unreachable one.
  if (adoption_end_ != Position()) {
    if (const Result<bool> has_adopted =
            adopt_orphan(orphans, std::min(adoption_end_, durable_position));
        has_adopted && *has_adopted)
      return true;
  }
  Position from = std::max(catalog_.get_summary().first_position, backfill_end + 1);
  uint64_t lost_count = 0;
  std::vector<Gap> gaps;
  std::vector<PositionRange> absent_ranges;
  // A range that no source has must not hold up the ranges after it.
  while (const auto missing = catalog_.find_missing(from, durable_position)) {
    PositionRange unavailable;
    Position end = missing->range.last + 1;
    Status repaired = repair_range(*missing, unavailable, end, orphans, runner);
    // A trim may pass a lost range, or one before a range that is given up, and delete its orphan.
    if (!repaired) {
      const Result<bool> has_adopted = adopt_orphan(orphans, missing->range.last);
      if (!has_adopted) repaired = has_adopted.get_error();
      if (has_adopted && *has_adopted) repaired = {};
      if (has_adopted && !*has_adopted) absent_ranges.push_back(missing->range);
    }
    if (repaired) {
      const std::scoped_lock lock(gaps_mutex_);
      std::erase_if(gaps_,
                    [&](const Gap& gap) { return gap.range.contains(missing->range.first); });
      // The hashes of the new segment may prove an orphan.
      absent_ranges_.clear();
      return true;
    }
    result = repaired.get_error();
    if (!runner.pause_for({})) break;
    Gap gap = repaired.get_error().error_number == ENODATA ? confirm_absence(unavailable)
                                                           : Gap{unavailable};
    // A damaged segment is only replaced as a whole.
    if (missing->is_damaged && gap.range.get_count() > 0) gap.range = missing->range;
    if (missing->is_damaged || !needs_peer_archive(gap.range, repaired.get_error(), runner))
      lost_count += gap.range.get_count();
    if (repaired.get_error().error_number == ENODATA && !missing->is_damaged &&
        checker_ == nullptr && gap.range.get_count() > 0) {
      const DeferredTrim trim = parse_trim_report(read_from_peers(
          {.from = gap.range.first, .max_count = 1, .is_archive_allowed = false},
          /*unresponsive_mask=*/0, /*gap_peers=*/nullptr, /*awaits_members=*/false));
      gap.is_trimmed = trim.end > gap.range.last;
      const Status recorded =
          gap.range.contains(catalog_.get_first_position())
              ? catalog_.set_deferred_trim(
                    {std::min(trim.end, gap.range.last + 1), trim.retention_bytes})
              : Status();
      // Without the record, this replica is not ready, so its peers cannot be removed.
      if (!recorded) {
        result = recorded.get_error();
        lost_count -= gap.range.get_count();
      }
    }
    from = gap.range.get_count() > 0 ? gap.range.last + 1 : end;
    gaps.push_back(gap);
  }
  lost_count_ = lost_count;
  const std::scoped_lock lock(gaps_mutex_);
  gaps_ = std::move(gaps);
  absent_ranges_ = std::move(absent_ranges);
  return result;
}

bool HistoryRepair::needs_peer_archive(PositionRange range, const Error& error,
                                       TaskRunner& runner) {
  if (checker_ == nullptr || range.get_count() == 0) return false;
  if (error.error_number == ENODATA) {
    lacks_archive_directory_ = false;
    return false;
  }
  // A later timeout of that peer must not make this replica ready.
  if (lacks_archive_directory_) return true;
  const auto is_served_by_peer = [&] {
    return has_entries(read_from_peers({range.last, 1}, timed_out_mask_));
  };
  if (checker_->check_directory())
    return checker_->is_missing_from_directory(range.last, runner) && is_served_by_peer();
  lacks_archive_directory_ = is_served_by_peer();
  return lacks_archive_directory_;
}

Result<bool> HistoryRepair::adopt_orphan(OrphanStore& orphans, Position last_position) {
  Result<bool> has_adopted = orphans.adopt_entries(last_position);
  adoption_end_ = has_adopted && *has_adopted ? last_position : Position();
  return has_adopted;
}

Status HistoryRepair::record_source_trim(ReplicaIndex source) {
  if (checker_ != nullptr) return {};
  return catalog_.set_deferred_trim(parse_trim_report(read_history_from_replica(
      client_, source, {.from = {1}, .max_count = 1, .is_archive_allowed = false})));
}

void HistoryRepair::clear_gaps() {
  adoption_end_ = {};
  lost_count_ = 0;
  lacks_archive_directory_ = false;
  const std::scoped_lock lock(gaps_mutex_);
  gaps_.clear();
  absent_ranges_.clear();
}

// A failed read proves nothing: the peer may have the entry in its write-ahead log or in an orphan.
PositionRange HistoryRepair::fetch_absent_range(ReplicaIndex member, PositionRange range) {
  const Result<Bytes> reply =
      client_.call(member, kHistoryAbsenceMethod, encode_values(range.first));
  const auto end = reply ? decode_value<Position>(*reply) : std::nullopt;
  if (!end || *end <= range.first) return {};
  return {range.first, std::min(range.last, *end - 1)};
}

HistoryRepair::Gap HistoryRepair::confirm_absence(PositionRange range) {
  if (range.get_count() == 0) return {};
  Gap gap{range, /*is_lost=*/true};
  for (const ReplicaIndex peer : peers_.list_peers()) {
    gap.range = fetch_absent_range(peer, gap.range);
    if (gap.range.get_count() > 0) continue;
    gap = {range};
    break;
  }
  for (const ReplicaIndex member : peers_.list_other_members()) {
    const PositionRange absent = fetch_absent_range(member, gap.range);
    if (absent.get_count() > 0) {
      gap.range = absent;
    } else {
      gap.holder_mask |= uint64_t{1} << member;
    }
  }
  return gap;
}

Result<Bytes> HistoryRepair::handle_absence_request(ByteView request) const {
  const auto from = decode_value<Position>(request);
  if (!from) return make_error("malformed {} request", kHistoryAbsenceMethod);
  return encode_values(find_absence_end(*from));
}

Position HistoryRepair::find_absence_end(Position from) const {
  Position end = std::max(from, catalog_.get_first_position());
  const std::scoped_lock lock(gaps_mutex_);
  for (const PositionRange& range : absent_ranges_) {
    if (!range.contains(end)) continue;
    // The running step may have filled a part of the range.
    const auto missing = catalog_.find_missing(end, range.last);
    if (missing && missing->range.contains(end)) end = missing->range.last + 1;
  }
  return end;
}

HistoryRepair::Gap HistoryRepair::find_gap(Position position) const {
  if (!catalog_.find_missing(position, position)) return {};
  const std::scoped_lock lock(gaps_mutex_);
  const auto found =
      std::ranges::find_if(gaps_, [&](const Gap& gap) { return gap.range.contains(position); });
  return found == gaps_.end() ? Gap() : *found;
}

PositionRange HistoryRepair::find_unavailable_range(Position position) const {
  return find_gap(position).range;
}

std::optional<PositionRange> HistoryRepair::find_lost_range(Position position) const {
  const Gap gap = find_gap(position);
  return gap.is_lost ? std::optional(gap.range) : std::nullopt;
}

std::optional<PositionRange> HistoryRepair::find_range_lost_by_all_members(
    Position position) const {
  const Gap gap = find_gap(position);
  return gap.is_lost && gap.holder_mask == 0 ? std::optional(gap.range) : std::nullopt;
}

std::vector<ReplicaIndex> HistoryRepair::list_possible_holders() const {
  std::vector<ReplicaIndex> members = peers_.list_other_members();
  uint64_t holder_mask = 0;
  const std::scoped_lock lock(gaps_mutex_);
  for (const Gap& gap : gaps_) holder_mask |= gap.holder_mask;
  std::erase_if(members, [&](ReplicaIndex member) { return (holder_mask >> member & 1) == 0; });
  return members;
}

Position HistoryRepair::skip_lost_positions(PositionRange range) {
  // Each probe would otherwise wait for the same peer's timeout.
  return find_range_end(range, [this](Position position) {
    return is_lost(read_from_peers({.from = position, .max_count = 1, .is_archive_allowed = false},
                                   /*unresponsive_mask=*/0, /*gap_peers=*/nullptr,
                                   /*awaits_members=*/true, /*skipped_mask=*/timed_out_mask_));
  });
}

Position HistoryRepair::find_gap_end(PositionRange range,
                                     const std::vector<ReplicaIndex>& gap_peers) {
  return find_range_end(range, [&](Position position) {
    bool is_damaged = false;
    for (const ReplicaIndex peer : gap_peers) {
      const Result<HistoryPage> page = read_history_from_replica(
          client_, peer, {.from = position, .max_count = 1, .is_archive_allowed = false});
      if (page ? page->entry_count > 0 : !reports_damage(page)) return false;
      is_damaged |= !page;
    }
    return is_damaged;
  });
}

Status HistoryRepair::repair_range(const CatalogEntry& missing, PositionRange& unavailable,
                                   Position& end, OrphanStore& orphans, TaskRunner& runner) {
  std::vector<ReplicaIndex> gap_peers;
  const auto read_from_disks = [&](HistoryReadRequest request) {
    request.is_archive_allowed = false;
    if (missing.is_damaged) {
      auto page = own_source_(request);
      if (has_entries(page)) return page;
    }
    // Each step of a backfill could otherwise wait for the same peer's timeout.
    return read_from_peers(request, missing.is_damaged ? 0 : timed_out_mask_.load(), &gap_peers);
  };
  if (missing.is_damaged) {
    const auto source = [&](const HistoryReadRequest& request) {
      Result<HistoryPage> page = read_from_disks(request);
      if (has_entries(page)) return page;
      const bool is_absent = page || is_lost(page);
      if (checker_ != nullptr) page = read_from_archives(request);
      if (has_entries(page)) return page;
      if (is_absent) unavailable = missing.range;
      return page ? make_lost_error(request.from) : page;
    };
    Status copied = copy_range(missing, source, runner);
    if (copied || unavailable.get_count() == 0 || !prover_) return copied;
    CIDREL_ASSIGN_OR_RETURN(const bool has_new_fork, prover_->extend_forks(missing.range, &runner));
    return has_new_fork ? Status() : copied;
  }

  Result<HistoryPage> report = read_from_disks({missing.range.first, 1});
  if (has_entries(report)) {
    CIDREL_RETURN_IF_ERROR(copy_range(missing, read_from_disks, runner));
    if (const auto rest = catalog_.find_missing(missing.range.first, missing.range.last))
      backfill_range_ = rest->range;
    return {};
  }
  if (is_lost(report)) {
    end = skip_lost_positions(missing.range);
  } else if (!gap_peers.empty()) {
    // A peer that lacks the first position may have later ones, even if another has trimmed those.
    end = find_gap_end(missing.range, gap_peers);
  }
  // Only a report of loss needs the answer of every peer.
  const bool lacks_answer = !report && !is_lost(report);
  if (lacks_answer && (gap_peers.empty() || checker_ == nullptr)) return report.get_error();
  if (report) end = std::min(end, report->oldest_position);
  unavailable = {missing.range.first, std::clamp(end - 1, missing.range.first, missing.range.last)};
  const HistoryPage page = report ? *report : HistoryPage();
  // Such a replica would report archived entries as trimmed, so it must not become ready.
  if (checker_ == nullptr && page.is_trimmed && unavailable.last > page.dropped_position &&
      options_.archive.abandoned_location.empty()) {
    return make_error(
        "the peers have archived position {}, but this replica has no archive; add theirs to its "
        "configuration, or name it in log.abandoned_archive",
        std::exchange(unavailable, {}).last);
  }
  // The peers' lower limit must not delete the last copy of an entry that no archive has.
  if (page.is_trimmed && !is_within_limit(options_, page.retention_bytes) &&
      (checker_ == nullptr || unavailable.first <= page.dropped_position) &&
      orphans.find_first_position() <= unavailable.last) {
    CIDREL_ASSIGN_OR_RETURN(const bool has_adopted, adopt_orphan(orphans, unavailable.last));
    if (has_adopted) return {};
    if (unavailable.last < missing.range.last) {
      return make_error("only the missing position {} can prove the orphans before it",
                        unavailable.last + 1);
    }
  }
  // What precedes the archive needs no store, so that this replica records it before it is ready.
  if (const CatalogSummary summary = catalog_.get_summary();
      checker_ != nullptr && unavailable.first <= page.dropped_position &&
      unavailable.first == summary.first_position &&
      unavailable.first == summary.dropped_position + 1 && !checker_->is_inheritance_pending()) {
    return catalog_.trim_before(std::min(unavailable.last, page.dropped_position) + 1,
                                /*max_spare_bytes=*/0, page.dropped_position);
  }
  // A listing justifies no deletion of an orphan. Once adopted, its trim compares the objects.
  if (checker_ != nullptr) {
    if (const Result<bool> has_adopted = adopt_orphan(orphans, unavailable.last);
        has_adopted && *has_adopted)
      return {};
  }
  // During an outage of this replica's archive, the peers' may still serve the range.
  const Result<bool> extended = prover_ ? prover_->extend_forks(unavailable, &runner) : false;
  Status repaired = repair_from_archives(unavailable, page, runner);
  if (!repaired && lacks_answer) {
    unavailable = {};
    return report.get_error();
  }
  return repaired || extended ? repaired : extended.get_error();
}

Status HistoryRepair::repair_from_archives(PositionRange range, const HistoryPage& report,
                                           TaskRunner& runner) {
  // A backfill stops at the peers' retention limit; otherwise it would copy the whole archive.
  CIDREL_ASSIGN_OR_RETURN(bool is_discarded, discard_range(range, report, runner));
  if (is_discarded) return {};
  if (checker_ == nullptr) return make_lost_error(range.first);
  CIDREL_ASSIGN_OR_RETURN(HistoryPage archived, read_from_archives({range.first, 1}));
  if (archived.entry_count > 0)
    return copy_range({{range}}, std::bind_front(&HistoryRepair::read_from_archives, this), runner);
  // These entries have expired, or precede the archive.
  archived.dropped_position = archived.oldest_position - 1;
  CIDREL_ASSIGN_OR_RETURN(is_discarded, discard_range(range, archived, runner));
  return is_discarded ? Status() : make_lost_error(range.first);
}

Status HistoryRepair::copy_range(const CatalogEntry& missing, const HistorySource& source,
                                 TaskRunner& runner) {
  const HistorySource paced_source = [&](const HistoryReadRequest& request) {
    Result<HistoryPage> page = source(request);
    if (page) page->branches.commit_epoch = catalog_.get_branches(missing.range).commit_epoch;
    if (page && !runner.pause_for(Duration(page->entries.size() * 1'000'000'000 /
                                           options_.backfill_bytes_per_second))) {
      page = make_system_error(ECANCELED, "the repair was interrupted by shutdown");
    }
    return page;
  };
  const SegmentCopyOptions copy_options{
      options_.block_bytes,
      missing.is_damaged ? std::nullopt : std::optional(options_.segment_bytes), /*name_suffix=*/{},
      catalog_.get_untagged_handler()};
  CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment,
                          copy_to_segment(paced_source, missing.range, catalog_.get_file_system(),
                                          catalog_.get_directory(), copy_options));
  if (missing.is_damaged) {
    CIDREL_PROBE("history.segment_repaired");
    log_event(LogLevel::kInfo, "history_repaired", "repaired {}", catalog_.get_path(missing.range));
  } else {
    CIDREL_PROBE("history.segment_backfilled");
  }
  return catalog_.add_segment(segment);
}

Result<HistoryPage> HistoryRepair::read_from_archives(HistoryReadRequest request) {
  request.is_archive_allowed = true;
  Result<HistoryPage> own_page = archive_source_(request);
  if (has_entries(own_page)) return own_page;
  Result<HistoryPage> page = read_from_peers(request);
  // During an outage of this replica's archive, no entry is known to be absent.
  const bool is_final = own_page || indicates_unreadable_entry(own_page.get_error());
  return has_entries(page) || is_final ? page : own_page;
}

Result<bool> HistoryRepair::discard_range(PositionRange range, const HistoryPage& report,
                                          TaskRunner& runner) {
  // The segments before `range` are deleted with it, and may be the last copy. So this replica's
  // own limit must be at most that of the peers, which have trimmed later entries than those.
  const bool is_within_peer_limit =
      report.is_trimmed && is_within_limit(options_, report.retention_bytes);
  if (range.first != catalog_.get_summary().first_position && !is_within_peer_limit) return false;
  Position end = report.is_trimmed ? range.last + 1 : range.first;
  std::optional<Position> dropped_position;
  if (checker_ != nullptr) {
    dropped_position = report.dropped_position;
    CIDREL_ASSIGN_OR_RETURN(end, checker_->find_archived_end(range, *dropped_position, runner));
  }
  if (end == range.first) return false;
  for (auto segment = catalog_.find_at_or_after(Position{1});
       checker_ != nullptr && segment && segment->range.last < range.first;
       segment = catalog_.find_at_or_after(segment->range.last + 1)) {
    const Status prepared = checker_->prepare_trim(segment->range, runner);
    // Unless its objects have expired, an unlinked segment needs a comparison, which cannot read it
    // until `range` has been copied from the archive.
    if (!prepared && segment->is_unlinked) return false;
    CIDREL_RETURN_IF_ERROR(prepared);
  }
  CIDREL_PROBE("history.backfill_trimmed");
  CIDREL_RETURN_IF_ERROR(catalog_.trim_before(end, /*max_spare_bytes=*/0, dropped_position));
  return true;
}

Result<Bytes> HistoryRepair::handle_block_request(ByteView request) const {
  const auto decoded = decode_value<BlockRequest>(request);
  if (!decoded || decoded->version != BlockRequest().version) {
    return make_error("malformed {} request, or not of version {}", kHistoryBlocksMethod,
                      BlockRequest().version);
  }
  PositionRange range{decoded->first, decoded->last};
  std::vector<CopiedBlock> reply;
  const size_t max_bytes = kBlocksPerReply * options_.block_bytes;
  for (size_t byte_count = 0; byte_count < max_bytes && range.get_count() > 0;) {
    auto blocks = catalog_.read_blocks(range, max_bytes - byte_count);
    if (!blocks && reply.empty()) return blocks.get_error();
    if (!blocks || blocks->empty()) break;
    for (CopiedBlock& block : *blocks) {
      range.first = range.first + block.entry_count;
      byte_count += block.content.size();
      reply.push_back(std::move(block));
    }
  }
  // The receiver would compress them anyway, and this replica's link is the limit.
  for (CopiedBlock& block : reply) {
    if (block.raw_bytes) continue;
    block.raw_bytes = static_cast<uint32_t>(block.content.size());
    compress_commands(std::exchange(block.content, {}), block.content);
  }
  return encode_values(reply);
}

void HistoryRepair::prefer_peer(ReplicaIndex peer) { preferred_peer_ = peer; }

void HistoryRepair::set_live_peers(const std::vector<ReplicaIndex>& peers) {
  uint64_t live_mask = 0;
  for (const ReplicaIndex peer : peers) live_mask |= uint64_t{1} << peer;
  const uint64_t silent_mask = peers.empty() ? 0 : ~live_mask;
  timed_out_mask_ &= silent_mask_.exchange(silent_mask) & silent_mask;
}

std::vector<ReplicaIndex> HistoryRepair::order_peers(uint64_t silent_mask) const {
  std::vector<ReplicaIndex> peers = peers_.list_peers();
  std::ranges::rotate(peers, std::ranges::find(peers, preferred_peer_.load()));
  std::ranges::stable_partition(peers,
                                [=](ReplicaIndex peer) { return (silent_mask >> peer & 1) == 0; });
  return peers;
}

std::vector<CopiedBlock> HistoryRepair::read_blocks_from_peer(PositionRange range) {
  if (peers_.is_empty()) return {};
  const ReplicaIndex peer = order_peers(silent_mask_).front();
  const CallCancellation cancellation([&] {
    const uint64_t silent_mask = silent_mask_;
    return (silent_mask >> peer & 1) != 0 && order_peers(silent_mask).front() != peer;
  });
  const Result<Bytes> reply =
      client_.call(peer, kHistoryBlocksMethod,
                   encode_values(BlockRequest{.first = range.first, .last = range.last}));
  auto blocks = reply ? decode_value<std::vector<CopiedBlock>>(*reply) : std::nullopt;
  if (!blocks || blocks->empty()) return {};
  for (const CopiedBlock& block : *blocks) {
    if (block.entry_count == 0 || block.entry_count > range.get_count()) return {};
    range.first = range.first + block.entry_count;
  }
  CIDREL_PROBE("history.blocks_copied");
  return *std::move(blocks);
}

bool HistoryRepair::is_member_history_proven(ReplicaIndex member, Position position) {
  std::optional<HashPoint> anchor = catalog_.find_anchor(position);
  if (const auto segment = catalog_.find_at_or_after(position);
      segment && segment->last_hash && (!anchor || segment->range.last < anchor->position)) {
    anchor = HashPoint{segment->range.last, *segment->last_hash};
  }
  // A state transfer stages the entries, and its checkpoint's hash checks them afterwards.
  if (!anchor) return true;
  const HistorySource source = [&](const HistoryReadRequest& request) {
    return read_history_from_replica(client_, member, request);
  };
  if (const auto hash = read_stored_hash(source, anchor->position)) return *hash == anchor->hash;
  const HistoryReadRequest end_request{kMaxPosition, 1};
  const Result<HistoryPage> end = source(end_request);
  const Result<HistoryPage> own_end = own_source_(end_request);
  if (!end || !own_end) return false;
  const Position last = std::min(end->last_position, own_end->last_position);
  if (last < position) return false;
  const std::optional<Hash128> hash = read_stored_hash(source, last);
  return hash && hash == read_stored_hash(own_source_, last);
}

bool HistoryRepair::has_proven_entries(ReplicaIndex member, const HistoryReadRequest& request,
                                       const Result<HistoryPage>& page) {
  // A member has copied, and not executed, the entries that an earlier release left unhashed.
  return has_entries(page) &&
         (page->request_hashes.empty() ||
          is_member_history_proven(member, request.from + page->entry_count - 1));
}

Result<HistoryPage> HistoryRepair::read_trimmed_from_other_members(HistoryReadRequest request,
                                                                   HistoryPage report,
                                                                   bool awaits_members) {
  request.needs_hashes = true;
  bool has_all_answers = true;
  for (const ReplicaIndex member : peers_.list_other_members()) {
    if ((silent_mask_ >> member & 1) != 0) {
      has_all_answers = false;
      continue;
    }
    Result<HistoryPage> page = read_history_from_replica(client_, member, request);
    if (has_proven_entries(member, request, page)) return page;
    if (page && page->is_trimmed) {
      report.oldest_position = std::min(report.oldest_position, page->oldest_position);
    } else if (reports_damage(page)) {
      report.oldest_position = find_gap_end({request.from, report.oldest_position - 1}, {member});
      // It may have yet to adopt the entry from an orphan.
      has_all_answers &= fetch_absent_range(member, {request.from, request.from}).get_count() > 0;
    } else {
      has_all_answers = false;
    }
  }
  // Peers without a limit have trimmed only what a restore or an earlier limit has left out.
  if (has_all_answers || !awaits_members || report.retention_bytes == 0 || checker_ != nullptr)
    return report;
  return make_lost_error(request.from);
}

std::optional<HistoryPage> HistoryRepair::read_from_other_members(HistoryReadRequest request) {
  request.needs_hashes = true;
  std::optional<HistoryPage> trimmed;
  for (const ReplicaIndex member : peers_.list_other_members()) {
    if ((silent_mask_ >> member & 1) != 0) continue;
    Result<HistoryPage> page = read_history_from_replica(client_, member, request);
    if (has_proven_entries(member, request, page)) return *std::move(page);
    // A member's smaller limit must not turn the peers' loss into a trim.
    if (page && page->is_trimmed &&
        (page->retention_bytes == 0 || is_within_limit(options_, page->retention_bytes)) &&
        (!trimmed || page->oldest_position < trimmed->oldest_position)) {
      trimmed = *std::move(page);
    }
  }
  return trimmed;
}

Result<HistoryPage> HistoryRepair::read_from_peers(const HistoryReadRequest& request,
                                                   uint64_t unresponsive_mask,
                                                   std::vector<ReplicaIndex>* gap_peers,
                                                   bool awaits_members, uint64_t skipped_mask) {
  Result<HistoryPage> failure = make_error("no peer has position {}", request.from);
  std::vector<Position> oldest_positions;
  Position dropped_position;
  uint64_t retention_bytes = UINT64_MAX;
  size_t damaged_count = 0;
  size_t lagging_count = 0;
  std::vector<ReplicaIndex> lacking_peers;
  std::vector<ReplicaIndex> untrimmed_peers;  // They have answered.
  const uint64_t silent_mask = silent_mask_ | unresponsive_mask;
  const std::vector<ReplicaIndex> peers = order_peers(silent_mask);
  for (const ReplicaIndex peer : peers) {
    const bool is_silent = (silent_mask >> peer & 1) != 0;
    if (is_silent && !oldest_positions.empty() && is_within_limit(options_, retention_bytes)) break;
    // Otherwise each gap of a state transfer would take another timeout.
    if ((((silent_mask_ & timed_out_mask_) | skipped_mask) >> peer & 1) != 0) {
      failure = make_system_error(ETIMEDOUT, "{} does not answer", describe_replica(peer));
      continue;
    }
    auto page = read_history_from_replica(client_, peer, request);
    if (!page && page.get_error().error_number == ETIMEDOUT) {
      timed_out_mask_ |= uint64_t{1} << peer;
    } else {
      timed_out_mask_ &= ~(uint64_t{1} << peer);
    }
    if (page && page->entry_count > 0) {
      if (peer != peers.front()) prefer_peer(peer);
      return page;
    }
    if (page || reports_damage(page)) lacking_peers.push_back(peer);
    if (page ? !page->is_trimmed : reports_damage(page)) untrimmed_peers.push_back(peer);
    if (!page) {
      damaged_count += reports_damage(page);
      // The peer has yet to join this log.
      lagging_count += page.get_error().error_number == ESTALE;
      failure = std::move(page);
    } else if (page->is_trimmed) {
      oldest_positions.push_back(page->oldest_position);
      dropped_position = std::max(dropped_position, page->dropped_position);
      retention_bytes = std::min(retention_bytes, page->retention_bytes);
    } else {
      ++lagging_count;
    }
  }
  const size_t trimmed_count = oldest_positions.size();
  const bool has_all_answers = damaged_count + lagging_count + trimmed_count == peers.size();
  const bool has_majority = 2 * (lacking_peers.size() + 1) > peers.size() + 1;
  const bool is_lacking = has_all_answers || !lacking_peers.empty();
  if (gap_peers != nullptr && damaged_count > 0 && (has_all_answers || has_majority))
    *gap_peers = std::move(lacking_peers);
  if (trimmed_count > 0 &&
      (options_.retention_bytes > 0 || 2 * trimmed_count >= peers.size() || has_all_answers)) {
    HistoryPage report{.is_trimmed = true,
                       .oldest_position = std::ranges::min(oldest_positions),
                       .dropped_position = dropped_position,
                       .retention_bytes = retention_bytes};
    const bool is_archived = checker_ != nullptr && request.from > dropped_position;
    if (is_archived || is_within_limit(options_, retention_bytes)) return report;
    Result<HistoryPage> page = read_trimmed_from_other_members(request, report, awaits_members);
    if (!page || !page->is_trimmed || !awaits_members || retention_bytes == 0 ||
        checker_ != nullptr)
      return page;
    // A peer may have a higher limit too, and be down or have yet to adopt its orphans.
    const auto confirms_absence = [&](ReplicaIndex peer) {
      return fetch_absent_range(peer, {request.from, request.from}).get_count() > 0;
    };
    if (trimmed_count + untrimmed_peers.size() == peers.size() &&
        std::ranges::all_of(untrimmed_peers, confirms_absence)) {
      return page;
    }
    return make_lost_error(request.from);
  }
  const bool is_lost_on_peers = peers.empty() || (damaged_count > 0 && has_all_answers);
  if (auto page = is_lacking ? read_from_other_members(request) : std::nullopt;
      page && (page->entry_count > 0 || is_lost_on_peers)) {
    return *std::move(page);
  }
  return is_lost_on_peers ? make_lost_error(request.from) : failure;
}

}  // namespace cidrel
