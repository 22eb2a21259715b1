#include "protocol/log/gap_suffix.h"

#include "base/assert.h"

namespace cidrel {

GapSuffix::GapSuffix(WriteAheadLog& wal, RestoredGapSuffix restored)
    : writer_(wal), anchor_(restored.anchor), entries_(std::move(restored.entries)) {
  for (const KeyedBatch& entry : entries_) {
    memory_bytes_ += entry.batch->get_memory_bytes();
    first_sequence_ = std::min(first_sequence_, entry.first_sequence);
  }
  if (restored.is_abandoned) abandon_entries();
}

bool GapSuffix::continues(const LogPoint& point) const {
  if (point.index < anchor_->index || point.index > get_last_index()) return false;
  Hash128 hash = anchor_->hash;
  for (size_t offset = 0; offset < point.index - anchor_->index; ++offset) {
    hash = hash + compute_key_hash(entries_[offset].key);
  }
  return hash == point.hash;
}

Result<LogPage> GapSuffix::read_page(const LogPoint& point, uint64_t max_bytes) const {
  if (point.index >= get_last_index() || !continues(point))
    return make_error("no entry after a gap continues the log through index {}", point.index);
  LogPage page{{point, point, anchor_->view}};
  for (size_t offset = point.index - anchor_->index;
       offset < entries_.size() && page.entries.size() < max_bytes; ++offset) {
    page.append_entry(entries_[offset].key, *entries_[offset].batch->payload);
  }
  return page;
}

uint64_t GapSuffix::sum_write_counts(const std::function<uint64_t(ByteView)>& count_writes) {
  for (; counted_entry_count_ < entries_.size(); ++counted_entry_count_)
    write_count_ += count_writes(*entries_[counted_entry_count_].batch->payload);
  return write_count_;
}

WalSequence GapSuffix::append_entries(const GapAnchor& anchor, std::vector<KeyedBatch> entries) {
  CIDREL_ASSERT(anchor_.value_or(anchor) == anchor && !abandoned_anchor_ && !entries.empty(),
                "view {}, index {}", anchor.view, anchor.index);
  anchor_ = anchor;
  const size_t first_offset = entries_.size();
  for (KeyedBatch& entry : entries) {
    entry.batch->was_synced = true;
    memory_bytes_ += entry.batch->get_memory_bytes();
    entries_.push_back(std::move(entry));
  }
  return write_records(first_offset);
}

void GapSuffix::rewrite_records() {
  first_sequence_ = kNoSequence;
  write_records(0);
}

WalSequence GapSuffix::write_records(size_t first_offset) {
  constexpr size_t kMaxKeyCount = 4096;
  WalSequence sequence;
  for (size_t offset = first_offset; offset < entries_.size();) {
    GapSuffixRecord record{*anchor_, {anchor_->index + offset + 1, {}}};
    for (; offset < entries_.size() && record.range.keys.size() < kMaxKeyCount; ++offset) {
      const KeyedBatch& entry = entries_[offset];
      Batch& batch = *entry.batch;
      batch.payload_sequence = writer_.append(PayloadRecord{entry.key}, *batch.payload);
      first_sequence_ = std::min(first_sequence_, batch.payload_sequence);
      record.range.keys.push_back(entry.key);
    }
    sequence = writer_.append(record);
  }
  return sequence;
}

void GapSuffix::abandon_entries() {
  if (anchor_) abandoned_anchor_ = std::exchange(anchor_, std::nullopt);
}

void GapSuffix::clear() {
  if (!anchor_ && !abandoned_anchor_) return;
  anchor_ = abandoned_anchor_ = std::nullopt;
  entries_.clear();
  memory_bytes_ = counted_entry_count_ = write_count_ = 0;
  first_sequence_ = kNoSequence;
  writer_.append(GapSuffixRecord{});
}

}  // namespace cidrel
