#include "wal/page_builder.h"

#include <algorithm>

namespace cidrel {
namespace {

// Beyond this, only the payloads of the first chunk are buffered.
constexpr size_t kMaxBufferedBytes = size_t{8} << 20;
// The largest chunk, which a page includes whole or not at all.
constexpr size_t kChunkBytes = size_t{256} << 10;
// A search for a record reads less than this.
constexpr size_t kMaxDroppedBytes = size_t{1} << 20;

}  // namespace

PageBuilder::PageBuilder(const ChunkRecord& first_chunk, LogIndex first_index, LogIndex last_index,
                         size_t max_bytes)
    : first_chunk_sequence_(first_chunk.sequence),
      first_index_(first_index),
      last_index_(last_index),
      max_bytes_(max_bytes) {
  const DecodedWalRecord decoded =
      decode_wal_record(first_chunk.bytes).value_or(DecodedWalRecord{});
  if (const auto* record = std::get_if<PageRecord>(&decoded.record)) {
    add_page(record->range, decoded.body);
    needed_sequences_.push_back(first_chunk_sequence_ + 1);
  } else if (const auto* index = std::get_if<IndexRecord>(&decoded.record)) {
    first_range_ = index->range;
    first_references_ = decode_entry_references(decoded.body).value_or(first_references_);
    for (const auto& reference : first_references_) needed_sequences_.push_back(reference.sequence);
    std::ranges::sort(needed_sequences_);
  }
  is_finished_ |= needed_sequences_.empty();
}

bool PageBuilder::can_skip_to_first_chunk() const {
  return page_ && !is_finished_ && last_sequence_ < first_chunk_sequence_ &&
         payload_bytes_.size() - first_chunk_end_offset_ + page_->entries.size() >
             max_bytes_ + kChunkBytes;
}

bool PageBuilder::can_skip_to_next_payload() const {
  return !page_ && !is_finished_ && dropped_bytes_ > kMaxDroppedBytes &&
         last_sequence_ < needed_sequences_.back();
}

WalSequence PageBuilder::skip_to_next_payload() {
  dropped_bytes_ = 0;
  return *std::ranges::upper_bound(needed_sequences_, last_sequence_);
}

void PageBuilder::handle_record(WalSequence sequence, ByteView record) {
  if (is_finished_ || sequence <= last_sequence_) return;
  last_sequence_ = sequence;
  const std::optional<DecodedWalRecord> decoded = decode_wal_record(record);
  if (!decoded) return;
  if (const OrderKey* key = decoded->find_payload_key()) {
    buffer_payload(sequence, *key, decoded->body);
  }
  if (!page_) {
    if (sequence >= needed_sequences_.back()) {
      first_chunk_end_offset_ = payload_bytes_.size();
      add_referenced_entries(first_range_, first_references_);
    }
    return;
  }
  const std::optional<LogRange> range = decode_chunk_range(record);
  if (!range || sequence <= first_chunk_sequence_) return;
  is_finished_ = range->previous != page_->range.last ||
                 get_epoch(range->view) != get_epoch(page_->range.view);
  if (is_finished_) return;
  if (std::holds_alternative<PageRecord>(decoded->record)) return add_page(*range, decoded->body);
  const auto references = decode_entry_references(decoded->body);
  is_finished_ = !references;
  if (references) add_referenced_entries(*range, *references);
}

void PageBuilder::add_page(const LogRange& range, ByteView frame) {
  const LogPage page = LogPage::decode_record_body(range, frame);
  const auto entries = page.decode_entries();
  is_finished_ = !entries;
  if (entries) add_entries(range, *entries);
}

void PageBuilder::buffer_payload(WalSequence sequence, const OrderKey& key, ByteView payload) {
  if (payload_bytes_.size() > kMaxBufferedBytes &&
      !std::ranges::binary_search(needed_sequences_, sequence)) {
    dropped_bytes_ += payload.size();
    return;
  }
  dropped_bytes_ = 0;
  payloads_.push_back({sequence, key, payload_bytes_.size(), payload.size()});
  payload_bytes_ += payload;
}

void PageBuilder::add_referenced_entries(const LogRange& range,
                                         const std::vector<EntryReference>& references) {
  std::vector<LogPageEntry> entries;
  entries.reserve(references.size());
  LogPoint point = range.previous;
  for (const EntryReference& reference : references) {
    const auto found =
        std::ranges::lower_bound(payloads_, reference.sequence, {}, &BufferedPayload::sequence);
    if (found == payloads_.end()) break;
    const OrderKey key = reference.key.value_or(found->key);
    if (found->sequence != reference.sequence || found->key.batch_id != key.batch_id) break;
    point = extend_point(point, key);
    entries.push_back({point, ByteView(payload_bytes_).substr(found->offset, found->size)});
  }
  is_finished_ = point != range.last;
  if (!is_finished_) add_entries(range, entries);
}

void PageBuilder::add_entries(const LogRange& range, const std::vector<LogPageEntry>& entries) {
  if (!page_) page_ = LogPage{{range.previous, range.previous, range.view}, {}};
  page_->range.view = std::max(page_->range.view, range.view);
  for (const LogPageEntry& entry : entries) {
    if (entry.point.index < first_index_) {
      page_->range.previous = page_->range.last = entry.point;
      continue;
    }
    page_->append_entry(entry.point.key, entry.payload);
    is_finished_ = entry.point.index >= last_index_ || page_->entries.size() >= max_bytes_;
    if (is_finished_) return;
  }
}

}  // namespace cidrel
