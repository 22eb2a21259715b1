#include "storage/transfer/state_comparison.h"

#include <algorithm>
#include <functional>

#include "base/replica_names.h"

namespace cidrel {
namespace {

using HashRecord = StateHashLog::HashRecord;

// The newest records may be of speculative entries, which the log has since replaced.
constexpr size_t kMaxRecordCount = 65536;

}  // namespace

std::vector<HashRecord> list_newest_state_hashes(CheckpointStore& store, LogIndex last_index) {
  std::vector<HashRecord> records =
      StateHashLog::read_records(store.get_file_system(), get_parent_path(store.get_directory()));
  if (const CheckpointPin published = store.pin_published())
    records.push_back(StateHashLog::create_record(published->summary, published->key_fingerprint));
  std::erase_if(records, [&](const HashRecord& record) { return record.index > last_index; });
  std::ranges::stable_sort(records, std::greater<>(), &HashRecord::index);
  records.resize(std::min(records.size(), kMaxRecordCount));
  return records;
}

Status compare_member_state(const DownloadEnvironment& environment, ReplicaIndex member,
                            const Manifest& manifest) {
  const CheckpointPin published = environment.store.pin_published();
  // Such a checkpoint is never adopted. A later round reuses its files.
  if (published && manifest.get_index() < published->get_index()) return {};
  const std::vector<HashRecord> own_records =
      list_newest_state_hashes(environment.store, manifest.get_index());
  if (own_records.empty()) return {};
  CIDREL_ASSIGN_OR_RETURN(
      const Bytes reply, call_checkpoint_source(environment.peers, member,
                                                ReadStateHashesRequest{own_records.front().index}));
  auto records = decode_value<std::vector<HashRecord>>(reply);
  if (!records) return make_error("{} sent malformed state hashes", describe_replica(member));
  records->insert(records->begin(),
                  StateHashLog::create_record(manifest.summary, manifest.key_fingerprint));
  for (const HashRecord& record : *records) {
    for (const HashRecord& own : std::ranges::equal_range(own_records, record.index,
                                                          std::greater<>(), &HashRecord::index)) {
      if (own.log_checksum != record.log_checksum) continue;
      if (own.state_hash == record.state_hash) return {};
      return make_error("the state hash of {} at index {} differs from this replica's",
                        describe_replica(member), record.index);
    }
  }
  return make_error("{} has no record of its state hash at index {}, so its state is unproven",
                    describe_replica(member), own_records.front().index);
}

}  // namespace cidrel
