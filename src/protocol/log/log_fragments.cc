#include "protocol/log/log_fragments.h"

#include "protocol/log/replica_log.h"

namespace cidrel {

bool LogFragments::contains(const LogPoint& point) const {
  if (point.index < base.index || point.index > get_last_index()) return false;
  Hash128 hash = base.hash;
  for (LogIndex index = base.index + 1; index <= point.index; ++index) {
    hash = hash + compute_key_hash(get_key(index));
  }
  return hash == point.hash;
}

SyncMarker LogFragments::find_verified_marker() const {
  SyncMarker verified{base.index, base.hash, base.index};
  LogPoint point = base;
  for (const SyncMarker& marker : markers) {
    while (point.index < marker.last_index) {
      if (point.index == get_last_index() || get_key(point.index + 1) <= point.key) return verified;
      point.key = get_key(++point.index);
      point.hash = point.hash + compute_key_hash(point.key);
    }
    if (point.hash == marker.last_hash) verified = marker;
  }
  return verified;
}

LogIndex LogFragments::find_readable_index() const {
  const LogIndex verified_index = find_verified_marker().last_index;
  LogIndex index = base.index;
  while (index < verified_index && payloads.contains(get_key(index + 1).batch_id)) ++index;
  return index;
}

}  // namespace cidrel
