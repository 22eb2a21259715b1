#include "storage/write_digest.h"

#include <algorithm>

#include "dedup/run.h"
#include "state/logged_write.h"
#include "state/reply.h"
#include "state/request_record.h"
#include "storage/state_file.h"

namespace cidrel {

Result<WriteDigest> hash_dedup_records(FileSystem& file_system, const std::string& directory,
                                       const Manifest& manifest, PositionRange range) {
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
      digest.hash =
          digest.hash + hash_write(cursor.get_entry().key, record.fingerprint, reply.get_view());
    }
  }
  return digest;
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
