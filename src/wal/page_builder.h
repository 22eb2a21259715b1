#pragma once

#include <vector>

#include "base/result.h"
#include "protocol/log/wal_records.h"

namespace cidrel {

// An IndexRecord or a PageRecord, as it is stored.
struct ChunkRecord {
  WalSequence sequence;
  Bytes bytes;
};

// Joins chunks with the records that they refer to, into one LogPage. It is given the chunk with
// the first entry, and then the log's records from get_first_needed_sequence() on.
class PageBuilder final : public WalReplayHandler {
 public:
  PageBuilder(const ChunkRecord& first_chunk, LogIndex first_index, LogIndex last_index,
              size_t max_bytes);

  WalSequence get_first_needed_sequence() const { return needed_sequences_.front(); }
  bool has_entries() const { return page_.has_value(); }
  // Chunks follow their payloads by the commit latency. True once the page's payloads are buffered,
  // while the records before the first chunk are still to come.
  bool can_skip_to_first_chunk() const;
  // True while the buffer is full and the first chunk's next payload has not come for a long run
  // of records, none of which is kept.
  bool can_skip_to_next_payload() const;
  // Requires can_skip_to_next_payload(). Returns the sequence from which records are needed again.
  WalSequence skip_to_next_payload();
  bool is_finished() const { return is_finished_; }
  // Returns nothing if the first chunk or one of its records is damaged or missing.
  std::optional<LogPage> take_page() { return std::move(page_); }

  void handle_record(WalSequence sequence, ByteView record) override;
  void handle_gap() override {}

 private:
  struct BufferedPayload {
    WalSequence sequence;
    OrderKey key;
    size_t offset = 0;  // In `payload_bytes_`.
    size_t size = 0;
  };

  void buffer_payload(WalSequence sequence, const OrderKey& key, ByteView payload);
  void add_referenced_entries(const LogRange& range, const std::vector<EntryReference>& references);
  void add_page(const LogRange& range, ByteView frame);
  void add_entries(const LogRange& range, const std::vector<LogPageEntry>& entries);

  const WalSequence first_chunk_sequence_;
  const LogIndex first_index_;
  const LogIndex last_index_;
  const size_t max_bytes_;
  LogRange first_range_;
  std::vector<EntryReference> first_references_;
  std::vector<WalSequence> needed_sequences_;  // Of `first_references_`, sorted.
  std::vector<BufferedPayload> payloads_;
  Bytes payload_bytes_;
  size_t first_chunk_end_offset_ = 0;  // In `payload_bytes_`.
  size_t dropped_bytes_ = 0;           // Since the last buffered payload or skip.
  WalSequence last_sequence_;
  std::optional<LogPage> page_;
  bool is_finished_ = false;
};

}  // namespace cidrel
