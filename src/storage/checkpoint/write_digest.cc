#include "storage/checkpoint/write_digest.h"

#include <algorithm>

#include "base/logging.h"
#include "dedup/run.h"
#include "state/dedup_window.h"
#include "state/logged_write.h"
#include "state/reply.h"
#include "state/request_record.h"
#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

Result<uint64_t> count_recorded_positions(FileSystem& file_system, const std::string& directory,
                                          const Manifest& manifest, PositionRange range) {
  // With a window, the runs also have expired records, and a second one for each unpinned ID.
  if (!manifest.dedup_window.empty()) {
    CIDREL_ASSIGN_OR_RETURN(const WriteDigest digest,
                            hash_dedup_records(file_system, directory, manifest, range));
    return static_cast<uint64_t>(std::ranges::count(digest.is_included, true));
  }
  uint64_t record_count = 0;
  for (const CheckpointFile& file : manifest.dedup_files) {
    CIDREL_ASSIGN_OR_RETURN(const auto run, Run::open(file_system, directory, file));
    record_count += run->get_summary().record_count;
  }
  return record_count;
}

// Like hash_dedup_records(), and passes each term to `handle_term` once, in no particular order.
Result<WriteDigest> visit_write_terms(FileSystem& file_system, const std::string& directory,
                                      const Manifest& manifest, PositionRange range,
                                      const std::function<void(Position, Hash128)>& handle_term) {
  range.last = std::min(range.last, manifest.summary.position);
  std::vector<std::shared_ptr<const Run>> runs;
  Position oldest_position = range.last + 1;
  for (const CheckpointFile& file : manifest.dedup_files) {
    CIDREL_ASSIGN_OR_RETURN(auto run, Run::open(file_system, directory, file));
    if (run->get_summary().last_position < range.first ||
        run->get_summary().first_position > range.last)
      continue;
    oldest_position = std::min(oldest_position, run->get_summary().first_position);
    runs.push_back(std::move(run));
  }
  WriteDigest digest{.range = {std::max(range.first, oldest_position), range.last}};
  digest.is_included.resize(digest.range.get_count());
  AppendBuffer reply;
  for (const auto& run : runs) {
    for (RecordCursor cursor(run, kBulkChunkBytes);;) {
      CIDREL_ASSIGN_OR_RETURN(const bool has_record, cursor.advance());
      if (!has_record) break;
      const RequestRecord record = decode_index_record(cursor.get_entry().record);
      if (!digest.range.contains(record.position)) continue;
      const uint64_t offset = record.position - digest.range.first;
      if (digest.is_included[offset]) continue;  // Unpinning an ID inserts its record again.
      digest.is_included[offset] = true;
      reply.clear();
      ReplyWriter(reply).begin_array(record.position);
      reply.append(record.elements);
      const Hash128 term = hash_write(cursor.get_entry().key, record.fingerprint, reply.get_view());
      digest.hash = digest.hash + term;
      handle_term(record.position, term);
    }
  }
  return digest;
}

}  // namespace

Result<WriteDigest> hash_dedup_records(FileSystem& file_system, const std::string& directory,
                                       const Manifest& manifest, PositionRange range) {
  return visit_write_terms(file_system, directory, manifest, range, [](Position, Hash128) {});
}

Result<std::vector<Hash128>> derive_request_hashes(const CheckpointStore& store,
                                                   PositionRange range, const HashPoint& anchor) {
  CIDREL_ASSERT(range.get_count() > 0 && range.last <= anchor.position,
                "positions {} to {}, anchor at position {}", range.first, range.last,
                anchor.position);
  std::vector<Hash128> hashes;
  const CheckpointPin manifest = store.pin_published();
  if (!manifest) return hashes;
  std::vector<Hash128> terms(range.get_count());
  Hash128 hash = anchor.hash;
  CIDREL_ASSIGN_OR_RETURN(
      const WriteDigest digest,
      visit_write_terms(store.get_file_system(), store.get_directory(), *manifest,
                        {range.first + 1, anchor.position}, [&](Position position, Hash128 term) {
                          if (position > range.last) {
                            hash = hash - term;
                          } else {
                            terms[position - range.first] = term;
                          }
                        }));
  for (Position position = anchor.position; position >= range.first; position = position - 1) {
    if (position <= range.last) {
      hashes.push_back(hash);
      hash = hash - terms[position - range.first];
    }
    if (!digest.range.contains(position) || !digest.is_included[position - digest.range.first])
      break;
  }
  std::ranges::reverse(hashes);
  return hashes;
}

PositionRange get_unexpired_range(const Manifest& manifest) {
  const Position position = manifest.summary.position;
  const DedupWindow window =
      DedupWindow::decode_record(manifest.dedup_window).value_or(DedupWindow());
  return {window.get_threshold(position) + 1, position};
}

Status count_earlier_id_loss(FileSystem& file_system, const std::string& directory,
                             Manifest& manifest) {
  // Release 0.1.0 has the window only in the state files.
  const StateSummary& summary = manifest.summary;
  const bool lacks_window = manifest.dedup_window.empty() && (summary.dedup_window_commands != 0 ||
                                                              summary.dedup_floor != Position());
  if (!manifest.may_have_uncounted_id_loss || lacks_window) return {};
  if (manifest.id_loss_count == 0) {
    const PositionRange range = get_unexpired_range(manifest);
    const Result<uint64_t> count =
        count_recorded_positions(file_system, directory, manifest, range);
    if (!count) return indicates_damage(count.get_error()) ? Status() : count.get_error();
    if (*count < range.get_count()) {
      log_event(LogLevel::kWarning, "loss_accepted",
                "an earlier release has discarded {} request IDs of the positions {} to {}",
                range.get_count() - *count, range.first, range.last);
      manifest.id_loss_count = 1;
      manifest.id_loss_position = kUnknownIdLossPosition;
    }
  }
  manifest.may_have_uncounted_id_loss = false;
  return {};
}

Result<std::optional<Hash128>> find_write_hash(const CheckpointStore& store, Position position) {
  const CheckpointPin manifest = store.pin_published();
  if (!manifest) return std::optional<Hash128>();
  CIDREL_ASSIGN_OR_RETURN(const WriteDigest digest,
                          hash_dedup_records(store.get_file_system(), store.get_directory(),
                                             *manifest, {position, position}));
  return !digest.is_included.empty() && digest.is_included[0] ? std::optional(digest.hash)
                                                              : std::nullopt;
}

}  // namespace cidrel
