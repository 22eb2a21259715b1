#pragma once

#include <atomic>
#include <mutex>

#include "base/peer_order.h"
#include "base/peer_rpc.h"
#include "history/object_store/object_store.h"

namespace cidrel {

inline constexpr std::string_view kArchiveMarkerMethod = "history.archive_marker";

// A replica's view of the archive's store. An unmounted directory looks like a new one, so a
// missing prefix is an Error unless a majority confirms that the archive is new. Each replica
// records in `marker_path`, on its own disk, that it or a peer has seen an object there.
class GuardedStore final : public ObjectStore {
 public:
  GuardedStore(std::shared_ptr<ObjectStore> store, FileSystem& file_system, std::string marker_path,
               PeerRpcClient& client, PeerList peers);

  std::string get_location() const override { return store_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override;
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override;
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override;
  Status check_prefix(const std::string& prefix) override;

  void register_methods(RpcRegistry& registry);

 private:
  bool has_marker();
  void write_marker();
  // Fails unless a majority has the marker afterwards.
  Status replicate_marker();

  const std::shared_ptr<ObjectStore> store_;
  FileSystem& file_system_;
  const std::string marker_path_;
  PeerRpcClient& client_;
  const PeerList peers_;
  std::mutex marker_mutex_;
  std::atomic<bool> has_marker_ = false;
  // This store has created the prefix, and no majority is known to have recorded that.
  std::atomic<bool> is_marker_unreplicated_ = false;
};

}  // namespace cidrel
