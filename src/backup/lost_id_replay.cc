#include "backup/lost_id_replay.h"

#include <algorithm>
#include <set>

#include "dedup/run.h"
#include "disk/data_layout.h"
#include "state/request_record.h"

namespace cidrel {

bool depends_on_lost_key(const PreparedBatch& batch, const LostKeys& lost_keys,
                         const DedupOptions& options) {
  return std::ranges::any_of(batch.commands, [&](const PreparedCommand& command) {
    if (command.begin.requests == command.end.requests) return false;
    // A record with a colliding key defers a deferrable command, and with it the stream's later
    // ones.
    const size_t index = command.begin.requests;
    return (command.parsed.spec->is_write() || batch.is_deferrable[index] != 0) &&
           lost_keys.may_match_key(batch.request_keys[index], options.collision_prefix_bits);
  });
}

Status add_placeholder_records(FileSystem& file_system, Manifest manifest,
                               const LostKeys& lost_keys, const LogSuffix& suffix,
                               const RestoreTarget& target) {
  const CommandTable commands(target.state_machine);
  const KeyHasher hasher(target.request_id_key);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  std::set<DedupKey> keys;
  CIDREL_RETURN_IF_ERROR(suffix.visit_entries([&](const WalEntry& entry) {
    preparer.prepare_batch(entry.payload, batch);
    for (const DedupKey& key : batch.request_keys) {
      if (std::ranges::binary_search(lost_keys.prefixes, get_key_prefix(key, kMaxPrefixBits)))
        keys.insert(key);
    }
    return Status();
  }));
  if (keys.empty()) return {};

  const std::string directory = join_path(target.directory, kCheckpointDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(RunWriter writer,
                          RunWriter::create(file_system, directory, "dedup-placeholders",
                                            target.options.dedup.get_block_bytes(0)));
  // The true position may be lower. Under a window, a reuse of the ID may then count as a retry,
  // which no execution hash confirms.
  const Position position = lost_keys.positions.last;
  AppendBuffer buffer;
  const DedupRecord record = encode_index_record({.position = position}, position, buffer);
  for (const DedupKey& key : keys) CIDREL_RETURN_IF_ERROR(writer.append({key, record}));
  CIDREL_ASSIGN_OR_RETURN(const auto run, writer.finish(0));
  manifest.dedup_files.push_back(run->get_file());
  return write_manifest(file_system, directory, manifest);
}

}  // namespace cidrel
