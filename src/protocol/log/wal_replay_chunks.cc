// How a replay follows the chunks from the checkpoint on. It accepts a chunk only if that continues
// the previous one and is readable, so the replica can execute every entry through `stored_`.

#include <algorithm>

#include "base/coverage.h"
#include "protocol/log/wal_replay.h"

namespace cidrel {

void WalReplay::apply(const IndexRecord& record) {
  const LogRange& range = record.range;
  if (range.last.index.value == 0) {
    if (base_.point != checkpoint_.point) move_base(checkpoint_);
    stored_ = checkpoint_;
    return chunks_.clear();
  }
  const auto references = decode_entry_references(payload_);
  if (!references || !range.contains_index(stored_.point.index + 1) ||
      range.last.index > base_.point.index + synced_.size()) {
    return;
  }
  WalSequence first_sequence = sequence_;
  for (const EntryReference& reference : *references) {
    const auto lost = lost_ranges_.upper_bound(reference.sequence);
    if (lost != lost_ranges_.end() && lost->second <= reference.sequence) return;
    first_sequence = std::min(first_sequence, reference.sequence);
  }
  LogPoint point = stored_.point;
  while (point.index < range.last.index) {
    point = extend_point(point, synced_[point.index - base_.point.index].key);
  }
  if (point == range.last) accept_chunk(range, first_sequence);
}

void WalReplay::apply(const PageRecord& record) {
  if (record.range.last.index <= stored_.point.index) return;
  const auto decompress_page = [&] { return LogPage::decode_record_body(record.range, payload_); };
  LogRange range = record.range;
  if (range.previous.index < stored_.point.index) {
    LogPage page = decompress_page();
    if (page.decode_entries()) page.drop_entries_through(stored_.point.index);
    range = page.range;
  }
  accepted_.erase(accepted_.begin(), accepted_.upper_bound(range.last.key));
  if (range.previous != stored_.point) return keep_detached_page(decompress_page());
  CIDREL_PROBE("protocol.replay_page");
  accept_chunk(range, sequence_);
  move_base(stored_);
  markers_.assign(1, {range.last.index, range.last.hash, range.last.index});
}

void WalReplay::keep_detached_page(const LogPage& page) {
  const LogPoint& last = page.range.last;
  SyncRecord marker{{page.range.previous.index + 1, {}}, last.hash, last.index};
  for (const LogPageEntry& entry : page.decode_entries().value_or(std::vector<LogPageEntry>())) {
    marker.range.keys.push_back(entry.point.key);
    detached_payloads_[entry.point.key.batch_id] = std::make_shared<const Bytes>(entry.payload);
  }
  apply(marker);
}

void WalReplay::accept_chunk(const LogRange& range, WalSequence first_sequence) {
  stored_ = {range.last, std::max(stored_.view, range.view)};
  chunks_.push_back({range.last.index, first_sequence, sequence_});
}

void WalReplay::move_base(const CheckpointPoint& base) {
  base_ = base;
  synced_.clear();
  staged_.clear();
  accepted_at_gaps_.clear();
}

}  // namespace cidrel
