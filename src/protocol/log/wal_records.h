#pragma once

#include <variant>
#include <vector>

#include "protocol/log/log_page.h"
#include "protocol/log/write_ahead_log.h"
#include "protocol/types/disk_state.h"
#include "protocol/types/gap_anchor.h"
#include "protocol/types/quorum.h"
#include "protocol/types/tagged_variant.h"
#include "protocol/types/view_history.h"

// The records that the protocol stores in the write-ahead log.

namespace cidrel {

inline constexpr uint8_t kWalRecordVersion = 1;

// Everything durable about a replica besides its log. The newest record holds.
struct Metadata {
  View view;
  View last_normal_view;
  DiskState disk_state = DiskState::kIncomplete;
  IncarnationVector incarnations;
  PerReplica<DiskMark> peer_marks{};
  // The log may have been released up to here, so an older checkpoint means a loss.
  LogIndex checkpoint_index;
  CIDREL_FIELDS(view, last_normal_view, disk_state, incarnations, peer_marks, checkpoint_index)

  // Of the last normal view; see Quorums::is_fast_quorum(). It is the last byte of the record's
  // payload, and 0 in a record of release 0.1.0, which has no payload.
  uint8_t designated_quorum = 0;

  // Whether the disk is not known to lack anything that the replica has voted for or acknowledged.
  bool is_complete() const { return disk_state != DiskState::kIncomplete; }
  bool is_newly_formatted() const { return disk_state == DiskState::kNewlyFormatted; }
  bool is_resumed_copy() const { return disk_state == DiskState::kResumedCopy; }
};
// Release 0.3.0 stored DiskState::kResumedCopy as this bit of the designated quorum.
inline constexpr uint8_t kResumedCopyBit = 1 << kMaxReplicas;

// The body is the payload. A record of release 0.1.0 has only the batch ID of the key.
struct PayloadRecord {
  OrderKey key;
  CIDREL_FIELDS(key.batch_id)
};

// The batch entered the early buffer. The body is its payload, unless an earlier record has it.
struct AcceptRecord {
  OrderKey key;
  bool has_payload = false;
  CIDREL_FIELDS(key, has_payload)
};

// Consecutive entries, whose payloads are in earlier records.
struct KeyRange {
  LogIndex first_index;
  std::vector<OrderKey> keys;
  CIDREL_FIELDS(first_index, keys)
};

// The sync marker: the synced prefix now ends with these entries.
struct SyncRecord {
  KeyRange range;
  Hash128 last_hash;
  LogIndex commit_point;
  CIDREL_FIELDS(range, last_hash, commit_point)
};

// Part of a new view's log. It has no effect until an InstallRecord follows.
struct StageRecord {
  KeyRange range;
  CIDREL_FIELDS(range)
};

// Atomically replaces the log from `first_index` with the staged entries, and the metadata.
struct InstallRecord {
  LogIndex first_index;
  LogIndex last_index;
  Hash128 last_hash;
  Metadata metadata;
  CIDREL_FIELDS(first_index, last_index, last_hash, metadata)
};

// The two following records are the chunks, by which StoredLog finds committed entries.

// The body refers to the entries. An empty range says that the earlier chunks are discarded.
struct IndexRecord {
  LogRange range;
  CIDREL_FIELDS(range)
};

// The body is LogPage::frame. The range's end becomes the base of the log, as a checkpoint would.
struct PageRecord {
  LogRange range;
  CIDREL_FIELDS(range)
};

// A Metadata record, with the same payload, that also replaces the view history.
struct ViewHistoryRecord {
  Metadata metadata;
  ViewHistory view_history;
  CIDREL_FIELDS(metadata, view_history)
};

// The last record of a confirmed replica that stops while it reaches exactly f complete peers; see
// Registration. It holds until a record without `named_peers` follows, and nothing is released
// before then.
struct ShutdownRecord {
  ReplicaMask named_peers = 0;
  PerReplica<uint64_t> tokens{};  // See PeerTokens.
  CIDREL_FIELDS(named_peers, tokens)
};

// Extends the GapSuffix, or repeats a part of it. Without keys, it ends the suffix.
struct GapSuffixRecord {
  GapAnchor anchor;
  KeyRange range;
  CIDREL_FIELDS(anchor, range)
};

// The order of the alternatives is part of the disk format.
using WalRecord =
    std::variant<Metadata, PayloadRecord, AcceptRecord, SyncRecord, StageRecord, InstallRecord,
                 IndexRecord, PageRecord, ViewHistoryRecord, ShutdownRecord, GapSuffixRecord>;

// Names an entry by the record with its payload, usually in one byte.
struct EntryReference {
  WalSequence sequence;
  std::optional<OrderKey> key;  // Unless that record has it.
};

// Replaces the content of `output`.
class EntryReferenceWriter {
 public:
  explicit EntryReferenceWriter(Bytes& output) : output_(output) { output.clear(); }
  void add_reference(const EntryReference& reference);

 private:
  Bytes& output_;
  WalSequence previous_;
};

std::optional<std::vector<EntryReference>> decode_entry_references(ByteView body);

struct DecodedWalRecord {
  WalRecord record;
  ByteView body;

  // Returns null unless the body is a payload.
  const OrderKey* find_payload_key() const {
    if (const auto* payload = std::get_if<PayloadRecord>(&record)) return &payload->key;
    const auto* accept = std::get_if<AcceptRecord>(&record);
    return accept && accept->has_payload ? &accept->key : nullptr;
  }
};

// Returns nothing for an unknown format or a malformed record.
std::optional<DecodedWalRecord> decode_wal_record(ByteView bytes);
// Returns nothing, quickly, unless `bytes` is the start of a chunk.
std::optional<LogRange> decode_chunk_range(ByteView bytes);

// Encodes and appends records through one reused buffer.
class WalRecordWriter {
 public:
  explicit WalRecordWriter(WriteAheadLog& wal) : wal_(wal) {}

  template <typename T>
  WalSequence append(const T& record, ByteView body = {}) {
    return wal_.append(encode_tagged<WalRecord>(kWalRecordVersion, record, buffer_), body);
  }
  // These are written for every batch, and have a shorter encoding.
  WalSequence append(const PayloadRecord& record, ByteView body);
  WalSequence append(const AcceptRecord& record, ByteView body);
  WalSequence append(const SyncRecord& record);

 private:
  WriteAheadLog& wal_;
  Bytes buffer_;
};

}  // namespace cidrel
