#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/log_point.h"

namespace cidrel {

// What a SyncRecord or an InstallRecord says about the whole log before it.
struct SyncMarker {
  LogIndex last_index;
  Hash128 last_hash;
  LogIndex commit_point;
};

// The intact parts of a damaged write-ahead log. Keys from any source may fill its holes, since
// only those count that give a marker's hash, and a batch ID always names the same payload.
struct LogFragments {
  LogPoint base;
  std::vector<OrderKey> keys;           // Of the synced entries after `base`. A lost one is zero.
  std::vector<SyncMarker> markers;      // Ascending, and after `base`.
  std::vector<OrderKey> unsynced_keys;  // They follow `keys`.
  std::map<BatchId, SharedBytes> payloads;

  LogIndex get_last_index() const { return base.index + keys.size(); }
  const OrderKey& get_key(LogIndex index) const { return keys[index - base.index - 1]; }

  // Whether `point` is `base` or the end of a prefix of the keys.
  bool contains(const LogPoint& point) const;
  // Returns the newest marker whose hash the keys give, or one for `base`.
  SyncMarker find_verified_marker() const;
  // Returns the end of the verified entries that have their payloads.
  LogIndex find_readable_index() const;
};

}  // namespace cidrel
