#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/types.h"
#include "dedup/id_periods.h"
#include "disk/block_file.h"

namespace cidrel {

// A keyed hash of a request ID. Performance, but not correctness, needs it to be uniform.
using DedupKey = Hash128;

inline uint64_t get_key_prefix(const DedupKey& key, uint32_t bit_count) {
  return key.low >> (64 - bit_count);
}

// What is remembered of a request. `reply` is not owned.
struct DedupRecord {
  Position position;
  uint64_t fingerprint = 0;  // Of the command.
  ByteView reply;            // Stored as is, so its size counts once per request ID.
  IdTime id_time = 0;        // Unless it is 0, each lookup of the key supplies the same time.
  bool operator==(const DedupRecord&) const = default;
};

struct OwnedDedupRecord {
  Position position;
  uint64_t fingerprint = 0;
  Bytes reply;
  IdTime id_time = 0;

  DedupRecord get_view() const { return {position, fingerprint, reply, id_time}; }
};

inline OwnedDedupRecord copy_record(const DedupRecord& record) {
  return {record.position, record.fingerprint, Bytes(record.reply), record.id_time};
}

// What a prefetch has learned about its keys.
struct PrefetchOutcome {
  // Not 0 if no key matched a filter. That holds until the index's generation changes.
  uint64_t miss_generation = 0;
};

// A key whose records through `known_position` need no search.
struct VerifiedKey {
  size_t key_index = 0;
  Position known_position;
  Position superseded_position;  // Of the newest of those records, or 0.
};

// Returns null if `keys`, which is sorted, lacks `key_index`.
inline const VerifiedKey* find_verified_key(std::span<const VerifiedKey> keys, size_t key_index) {
  const auto key = std::ranges::lower_bound(keys, key_index, {}, &VerifiedKey::key_index);
  return key != keys.end() && key->key_index == key_index ? &*key : nullptr;
}

// Which keys of a batch may be deferred. See DedupIndex::find_collision().
struct DeferralRule {
  std::span<const uint8_t> is_deferrable;  // By key. Empty if no key is.
  Position threshold;                      // Only the records after it count.
  bool needs_records = false;  // Whether to read the records of deferred keys in the background.
  Position floor;              // The caller ignores the records through it.
  std::span<const VerifiedKey> verified_keys;  // None is deferrable.
  std::span<const IdTime> id_times;            // By key. Empty if no key has a time.
};

enum class Collision : uint8_t {
  kNone,
  kResolved,  // find() has the exact answer.
  kPending,   // find() may lack the key's record, which has not been read.
};

// An immutable block file in the index's directory. The name carries no meaning.
struct DedupFile {
  std::string name;
  BlockFileDigest digest;
  CIDREL_FIELDS(name, digest)
  bool operator==(const DedupFile&) const = default;
};

}  // namespace cidrel
