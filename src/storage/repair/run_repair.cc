#include "storage/repair/run_repair.h"

#include <algorithm>
#include <map>

#include "dedup/run.h"
#include "history/history_tools.h"
#include "state/logged_write.h"
#include "state/request_record.h"
#include "storage/checkpoint/state_file.h"
#include "storage/transfer/peer_run_records.h"

namespace cidrel {
namespace {

// The history is read once for each such part of the lost bytes, which bounds the memory.
constexpr uint64_t kMaxBytesPerPass = uint64_t{64} << 20;
constexpr uint64_t kPrefixCount = uint64_t{1} << 32;

// The keys whose first 32 bits are in [first, last].
struct PrefixRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

// Whether the entries of `positions` yield all of their records.
bool is_history_sufficient(const HistorySource& history, const Manifest& manifest,
                           PositionRange positions) {
  // With a window, unpinning an ID adds a record that only execution can yield.
  if (manifest.summary.dedup_window_commands != 0 || !manifest.dedup_window.empty()) return false;
  // Entries of an earlier release name no log. A replay from position 1 compares their hash.
  return manifest.branches.find_branch(positions.first).log_tag != 0 ||
         !read_next_entries(history, {{1}, {1}});
}

// Merges the records of the history and of the peers into those of a run's intact blocks, in key
// order.
class RunRepairer {
 public:
  RunRepairer(const RunRepairEnvironment& environment, const HistorySource& history,
              const Manifest& manifest, PositionRange positions, RunWriter& writer,
              std::optional<ReplicaIndex> unproven_source)
      : preparer_(environment.commands, environment.hasher),
        client_(environment.client),
        peers_(unproven_source ? std::vector{*unproven_source} : environment.peers.list_peers()),
        allows_unproven_(unproven_source.has_value()),
        history_(history),
        checkpoint_position_(manifest.summary.position),
        dedup_floor_(manifest.summary.dedup_floor),
        id_loss_count_(manifest.id_loss_count),
        periods_(manifest.id_periods),
        positions_(positions),
        is_history_sufficient_(is_history_sufficient(history, manifest, positions)),
        writer_(writer) {}

  bool has_all_records() const { return has_all_records_; }
  bool may_have_discarded_ids() const { return id_loss_count_ > 0 && has_history_records_; }

  // `ranges` are ascending. The records of the previous call have been written.
  Status load_records(std::span<const PrefixRange> ranges) {
    records_.clear();
    written_count_ = 0;
    CIDREL_ASSIGN_OR_RETURN(const bool has_read_all_positions, load_history_records(ranges));
    if (!has_read_all_positions || !is_history_sufficient_) {
      for (const auto& [first, last] : ranges) {
        has_all_records_ &= fetch_run_records(
            client_, peers_,
            {checkpoint_position_, positions_, static_cast<uint32_t>(first),
             static_cast<uint32_t>(std::min(last, kPrefixCount - 1)), dedup_floor_, id_loss_count_},
            records_, allows_unproven_);
      }
    }
    std::ranges::sort(records_, precedes_in_run, &RunRecord::get_view);
    return {};
  }

  // Writes the loaded records that precede `next`, or all of them, and then `next`.
  Status write_records(const std::optional<KeyedRecord>& next) {
    for (; written_count_ < records_.size(); ++written_count_) {
      const KeyedRecord record = records_[written_count_].get_view();
      if (next && !precedes_in_run(record, *next)) break;
      CIDREL_RETURN_IF_ERROR(writer_.append(record));
    }
    return next ? writer_.append(*next) : Status();
  }

 private:
  // Returns whether it has read every position.
  Result<bool> load_history_records(std::span<const PrefixRange> ranges) {
    PositionRange positions = positions_;
    Result<HistoryPage> page = history_({positions.first, 1});
    if (!page && page.get_error().error_number == kUnavailableObjectError)
      page = history_({.from = positions.first, .max_count = 1, .is_archive_allowed = false});
    if (page && page->is_trimmed) positions.first = page->oldest_position;
    const Status status =
        visit_history(history_, positions, [&](Position position, const HistoryEntry& entry) {
          return add_history_record(ranges, position, entry);
        });
    if (!status && status.get_error().error_number == ECANCELED) return status.get_error();
    return status.is_ok() && positions == positions_;
  }

  Status add_history_record(std::span<const PrefixRange> ranges, Position position,
                            const HistoryEntry& entry) {
    CIDREL_RETURN_IF_ERROR(prepare_logged_write(preparer_, position, entry.command, batch_));
    const uint64_t prefix = get_key_prefix(batch_.request_keys[0], 32);
    const auto range = std::ranges::lower_bound(ranges, prefix, {}, &PrefixRange::last);
    if (range == ranges.end() || range->first > prefix) return {};

    ByteReader reply(entry.reply);
    reply.read_raw(sizeof(ReplyShape));
    reply.read_varint();
    const DedupRecord record = encode_index_record(
        {position, batch_.fingerprints[0], reply.get_remainder()}, position, buffer_);
    records_.push_back({batch_.request_keys[0], position, record.fingerprint, Bytes(record.reply),
                        periods_.stores_time_at(position) ? batch_.id_times[0] : 0});
    has_history_records_ = true;
    return {};
  }

  BatchPreparer preparer_;
  PeerRpcClient& client_;
  std::vector<ReplicaIndex> peers_;
  const bool allows_unproven_;
  const HistorySource& history_;
  const Position checkpoint_position_;
  const Position dedup_floor_;
  const uint32_t id_loss_count_;
  const IdPeriods& periods_;
  const PositionRange positions_;
  const bool is_history_sufficient_;
  RunWriter& writer_;
  PreparedBatch batch_;
  AppendBuffer buffer_;
  std::vector<RunRecord> records_;
  size_t written_count_ = 0;  // Of `records_`.
  bool has_all_records_ = true;
  bool has_history_records_ = false;
};

struct RunPlacement {
  PositionRange positions;
  uint32_t tier = 0;
};

// For a run without readable metadata: the smallest range with all unexpired positions that no
// readable run of `manifest` is known to have, and the tier of the run that is closest in size.
RunPlacement infer_placement(FileSystem& file_system, const std::string& directory,
                             const Manifest& manifest, uint64_t file_bytes) {
  std::pair<uint64_t, uint32_t> closest{UINT64_MAX, 0};  // The ratio of the sizes, and the tier.
  std::vector<PositionRange> covered;
  // Of the largest run of ordered records and the largest of outliers, by the period's end.
  std::map<Position, std::array<uint64_t, 2>> split_counts;
  for (const CheckpointFile& file : manifest.dedup_files) {
    if (const RunResult run = Run::open(file_system, directory, file)) {
      const RunSummary& summary = (*run)->get_summary();
      const PositionRange range{summary.first_position, summary.last_position};
      // A run that was rebuilt into another tier leaves a hole in the merge of its neighbors.
      if (summary.record_count == range.get_count()) covered.push_back(range);
      if (summary.is_split(manifest.id_periods)) {
        uint64_t& count =
            split_counts[manifest.id_periods.find_period(range.last)->end]
                        [summary.selection.kind == RunSelection::Kind::kOrdered ? 0 : 1];
        count = std::max(count, summary.record_count);
      }
      const auto [smaller, larger] = std::minmax(file_bytes, file.digest.size);
      closest = std::min(closest, {larger / (smaller + 1), (*run)->get_summary().tier});
    }
  }
  for (Position previous_end; const IdPeriod& period : manifest.id_periods.get_periods()) {
    const PositionRange range{std::exchange(previous_end, period.end) + 1, period.end};
    const auto [ordered_count, outlier_count] = split_counts[period.end];
    if (manifest.dedup_window.empty() && ordered_count + outlier_count == range.get_count())
      covered.push_back(range);
  }
  std::ranges::sort(covered, {}, &PositionRange::first);
  PositionRange uncovered{manifest.summary.dedup_floor + 1, manifest.summary.position};
  for (const PositionRange& range : covered) {
    if (range.contains(uncovered.first)) uncovered.first = range.last + 1;
  }
  std::ranges::reverse(covered);
  for (const PositionRange& range : covered) {
    if (range.contains(uncovered.last)) uncovered.last = range.first - 1;
  }
  return {uncovered, closest.second};
}

Status repair_blocks(const Run& run, RunRepairer& repairer, std::vector<PrefixRange>& lost_ranges) {
  const BlockIndex& blocks = run.get_summary().record_blocks;
  std::vector<bool> is_lost(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    const Result<Bytes> payload = run.read_block(blocks[index]);
    if (payload) continue;
    if (!indicates_damage(payload.get_error())) return payload.get_error();
    is_lost[index] = true;
    lost_ranges.push_back({blocks[index].first_prefix, index + 1 < blocks.size()
                                                           ? blocks[index + 1].first_prefix
                                                           : UINT32_MAX});
  }
  if (!lost_ranges.empty()) CIDREL_RETURN_IF_ERROR(repairer.load_records(lost_ranges));

  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_lost[index]) continue;
    CIDREL_ASSIGN_OR_RETURN(const Bytes payload, run.read_block(blocks[index]));
    ByteReader block(payload);
    for (KeyedRecord entry; !block.get_remainder().empty() && decode_record(block, entry);) {
      CIDREL_RETURN_IF_ERROR(repairer.write_records(entry));
    }
  }
  return repairer.write_records(std::nullopt);
}

Status rebuild_all_blocks(uint64_t file_bytes, RunRepairer& repairer) {
  const uint64_t step = kPrefixCount / (file_bytes / kMaxBytesPerPass + 1) + 1;
  for (uint64_t first = 0; first < kPrefixCount; first += step) {
    const PrefixRange range{first, first + step - 1};
    CIDREL_RETURN_IF_ERROR(repairer.load_records({&range, 1}));
    CIDREL_RETURN_IF_ERROR(repairer.write_records(std::nullopt));
  }
  return {};
}

// Returns the prefixes, of kMaxPrefixBits bits, of the keys of `run` in `range`.
Result<std::vector<uint64_t>> read_prefixes(const Run& run, PrefixRange range) {
  constexpr uint32_t kShift = kMaxPrefixBits - 32;
  PrefixCursor cursor(run, range.first << kShift);
  for (std::vector<uint64_t> prefixes;;) {
    CIDREL_ASSIGN_OR_RETURN(const auto part, cursor.read_below((range.last + 1) << kShift));
    if (part.empty()) return prefixes;
    prefixes.insert(prefixes.end(), part.begin(), part.end());
  }
}

// `ranges` are those of the unreadable record blocks of `damaged`.
LostKeys find_lost_keys(const Manifest& manifest, const Run& damaged, const Run& repaired,
                        std::span<const PrefixRange> ranges) {
  // With a window, the recovered record of a key may be older than the lost one.
  const bool has_window =
      manifest.summary.dedup_window_commands != 0 || !manifest.dedup_window.empty();
  LostKeys keys;
  for (const PrefixRange& range : ranges) {
    const auto original = read_prefixes(damaged, range);
    auto recovered = read_prefixes(repaired, range);
    if (!original || !recovered) return {.may_include_any_key = true};
    // A given-up ID that the history supplies again also changes the execution.
    if (manifest.id_loss_count > 0)
      std::ranges::set_difference(*recovered, *original, std::back_inserter(keys.prefixes));
    if (has_window) recovered->clear();
    std::ranges::set_difference(*original, *recovered, std::back_inserter(keys.prefixes));
  }
  std::ranges::sort(keys.prefixes);
  return keys;
}

}  // namespace

bool LostKeys::may_match_key(const DedupKey& key, uint32_t bit_count) const {
  return may_include_any_key ||
         std::ranges::binary_search(
             prefixes, get_key_prefix(key, bit_count), {},
             [&](uint64_t prefix) { return prefix >> (kMaxPrefixBits - bit_count); });
}

std::string LostKeys::describe_loss() const {
  return fmt::format("some request IDs of the positions {} to {} are lost", positions.first,
                     positions.last);
}

void LostKeys::add_keys(const LostKeys& other) {
  if (other.is_empty()) return;
  positions = {std::min(positions.first, other.positions.first),
               std::max(positions.last, other.positions.last)};
  may_include_any_key |= other.may_include_any_key;
  const auto middle = prefixes.insert(prefixes.end(), other.prefixes.begin(), other.prefixes.end());
  std::ranges::inplace_merge(prefixes, middle);
}

Result<RepairedRun> repair_run(const RunRepairEnvironment& environment,
                               const HistorySource& history, const std::string& directory,
                               const Manifest& manifest, const CheckpointFile& damaged,
                               std::optional<ReplicaIndex> unproven_source) {
  CheckpointStore& store = environment.store;
  const RunResult run = Run::open(store.get_file_system(), directory, damaged);
  if (!run && !indicates_damage(run.get_error())) return run.get_error();
  const RunSummary* summary = run ? &(*run)->get_summary() : nullptr;
  const auto [positions, tier] =
      run ? RunPlacement{{summary->first_position, summary->last_position}, summary->tier}
          : infer_placement(store.get_file_system(), directory, manifest, damaged.digest.size);

  CIDREL_ASSIGN_OR_RETURN(RunWriter writer,
                          RunWriter::create(store.get_file_system(), store.get_directory(),
                                            store.generate_file_name("dedup-salvaged"),
                                            environment.dedup_options.get_block_bytes(tier)));
  writer.select_records(run ? summary->selection : RunSelection(),
                        std::make_shared<const IdPeriods>(manifest.id_periods));
  RunRepairer repairer(environment, history, manifest, positions, writer, unproven_source);
  std::vector<PrefixRange> lost_ranges;
  CIDREL_RETURN_IF_ERROR(run ? repair_blocks(**run, repairer, lost_ranges)
                             : rebuild_all_blocks(damaged.digest.size, repairer));
  CIDREL_ASSIGN_OR_RETURN(const auto output, writer.finish(tier));
  const bool may_have_regained_ids =
      repairer.may_have_discarded_ids() &&
      (!run || output->get_summary().record_count != summary->record_count);
  if (output->get_file().digest == damaged.digest ||
      (repairer.has_all_records() && !may_have_regained_ids))
    return RepairedRun{output->get_file()};
  LostKeys lost_keys = run ? find_lost_keys(manifest, **run, *output, lost_ranges)
                           : LostKeys{.may_include_any_key = true};
  lost_keys.positions = positions;
  return RepairedRun{output->get_file(), std::move(lost_keys)};
}

}  // namespace cidrel
