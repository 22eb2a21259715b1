#include "history/object_store/guarded_store.h"

#include "base/coverage.h"

namespace cidrel {

GuardedStore::GuardedStore(std::shared_ptr<ObjectStore> store, FileSystem& file_system,
                           std::string marker_path, PeerRpcClient& client, PeerList peers)
    : store_(std::move(store)),
      file_system_(file_system),
      marker_path_(std::move(marker_path)),
      client_(client),
      peers_(std::move(peers)) {}

Status GuardedStore::put_object(const std::string& key, ByteView content, TaskRunner* runner) {
  const std::string root = key.substr(0, key.find('/'));
  if (!store_->check_prefix(root)) {
    CIDREL_RETURN_IF_ERROR(check_prefix(root));
    is_marker_unreplicated_ = true;
  }
  CIDREL_RETURN_IF_ERROR(store_->put_object(key, content, runner));
  write_marker();
  return is_marker_unreplicated_ ? replicate_marker() : Status();
}

// Any majority that later confirms a new archive then includes a replica that knows better.
Status GuardedStore::replicate_marker() {
  const std::vector<ReplicaIndex> peers = peers_.list_peers();
  size_t answer_count = 0;
  for (const ReplicaIndex peer : peers)
    answer_count += client_.call(peer, kArchiveMarkerMethod, get_location()).is_ok();
  if (2 * answer_count < peers.size()) {
    return make_error("only {} of {} peers have recorded the new archive {}", answer_count,
                      peers.size(), get_location());
  }
  is_marker_unreplicated_ = false;
  return {};
}

Result<ObjectPart> GuardedStore::get_object(const std::string& key, ByteRange range,
                                            TaskRunner* runner) {
  return store_->get_object(key, range, runner);
}

Result<std::vector<std::string>> GuardedStore::list_keys(const std::string& prefix,
                                                         const std::string& start_after,
                                                         size_t max_count, TaskRunner* runner) {
  auto keys = store_->list_keys(prefix, start_after, max_count, runner);
  if (const std::string root = prefix.substr(0, prefix.find('/'));
      keys && keys->empty() && !store_->check_prefix(root)) {
    CIDREL_RETURN_IF_ERROR(check_prefix(root));
    // The directory may have appeared during the check.
    if (store_->check_prefix(root))
      keys = store_->list_keys(prefix, start_after, max_count, runner);
  }
  if (keys && !keys->empty()) write_marker();
  return keys;
}

Status GuardedStore::check_prefix(const std::string& prefix) {
  const Status status = store_->check_prefix(prefix);
  if (status) return {};
  bool is_used = has_marker();
  size_t answer_count = 0;
  const std::vector<ReplicaIndex> peers = peers_.list_peers();
  for (auto peer = peers.begin(); peer != peers.end() && !is_used; ++peer) {
    const Result<Bytes> location = client_.call(*peer, kArchiveMarkerMethod, {});
    answer_count += location.is_ok();
    is_used = location && *location == get_location();
    if (is_used) write_marker();
  }
  // A peer may have created the directory since the first check.
  if (store_->check_prefix(prefix)) return {};
  if (is_used) {
    CIDREL_PROBE("history.archive_unmounted");
    return make_error(
        "{}; mount log.archive_dir, or create that directory and name it in log.abandoned_archive "
        "to give up the archived entries",
        status.get_error().message);
  }
  if (2 * answer_count >= peers.size()) return {};
  return make_error("{}, and only {} of {} peers confirm that the archive is new",
                    status.get_error().message, answer_count, peers.size());
}

void GuardedStore::register_methods(RpcRegistry& registry) {
  registry.register_method(kArchiveMarkerMethod,
                           [this](ByteView created_location) -> Result<Bytes> {
                             if (created_location == get_location()) write_marker();
                             return has_marker() ? get_location() : Bytes();
                           });
}

bool GuardedStore::has_marker() {
  if (has_marker_) return true;
  const Result<Bytes> content = read_whole_file(file_system_, marker_path_);
  if (content && *content == get_location()) has_marker_ = true;
  return has_marker_;
}

void GuardedStore::write_marker() {
  if (has_marker()) return;
  const std::scoped_lock lock(marker_mutex_);
  // A full disk must not stop trimming. The next request tries again.
  has_marker_ = replace_file_atomically(file_system_, marker_path_, get_location()).is_ok();
}

}  // namespace cidrel
