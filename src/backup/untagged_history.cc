#include "backup/untagged_history.h"

#include <algorithm>

#include "dedup/run.h"
#include "history/history_tools.h"
#include "state/logged_write.h"
#include "state/reply.h"
#include "state/request_record.h"
#include "storage/state_file.h"

namespace cidrel {
namespace {

// The sum of hash_write() over some positions of `range`.
struct WriteDigest {
  PositionRange range;
  Hash128 hash;
  std::vector<bool> is_included;  // By offset in `range`. Empty if every position is included.
};

// Sums the writes from `first_position` on that have a record in a run of `manifest`. A record is
// absent if it has expired, or if a merge has dropped it for a reuse of its request ID.
Result<WriteDigest> hash_dedup_records(FileSystem& file_system, const std::string& directory,
                                       const Manifest& manifest, Position first_position) {
  std::vector<std::shared_ptr<const Run>> runs;
  Position oldest_position = manifest.summary.position + 1;
  for (const CheckpointFile& file : manifest.dedup_files) {
    CIDREL_ASSIGN_OR_RETURN(auto run, Run::open(file_system, directory, file));
    if (run->get_summary().last_position < first_position) continue;
    oldest_position = std::min(oldest_position, run->get_summary().first_position);
    runs.push_back(std::move(run));
  }
  WriteDigest digest{
      .range = {std::max(first_position, oldest_position), manifest.summary.position}};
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
      digest.hash =
          digest.hash + hash_write(cursor.get_entry().key, record.fingerprint, reply.get_view());
    }
  }
  return digest;
}

}  // namespace

Status check_untagged_history(FileSystem& file_system, const std::string& checkpoint_directory,
                              const Manifest& manifest, const HistorySource& history,
                              Position first_position, const StateMachine& state_machine,
                              const KeyHasher& hasher) {
  if (manifest.branches.find_branch(first_position).log_tag != 0) return {};
  WriteDigest expected{.range = {{1}, manifest.summary.position},
                       .hash = manifest.summary.request_hash};
  if (first_position > Position{1}) {
    CIDREL_ASSIGN_OR_RETURN(
        expected, hash_dedup_records(file_system, checkpoint_directory, manifest, first_position));
  }
  const CommandTable commands(state_machine);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  Hash128 actual_hash;
  const auto add_entry = [&](Position position, const HistoryEntry& entry) -> Status {
    if (!expected.is_included.empty() && !expected.is_included[position - expected.range.first])
      return {};
    CIDREL_RETURN_IF_ERROR(prepare_logged_write(preparer, position, entry.command, batch));
    actual_hash =
        actual_hash + hash_write(batch.request_keys[0], batch.fingerprints[0], entry.reply);
    return {};
  };
  CIDREL_RETURN_IF_ERROR(visit_history(history, expected.range, add_entry));
  if (actual_hash == expected.hash) return {};
  return make_error(
      "the history belongs to another log than {}: their writes differ within positions {} to {}",
      checkpoint_directory, expected.range.first, expected.range.last);
}

}  // namespace cidrel
