#include "support/simulated_inode.h"

#include <algorithm>

#include "disk/file_system.h"

namespace cidrel::simulation {

void SimulatedInode::record_change(uint64_t offset, uint64_t length, bool is_durable) {
  if (is_durable && changes_.empty()) return;
  Bytes old_bytes = offset < content_.size() ? content_.substr(offset, length) : Bytes();
  changes_.push_back({offset, length, std::move(old_bytes), content_.size(), is_durable});
}

void SimulatedInode::write(uint64_t offset, ByteView data, bool is_durable) {
  if (data.empty()) return;
  if (has_unreadable_byte(offset, data.size())) unreadable_offset_ = UINT64_MAX;
  record_change(offset, data.size(), is_durable);
  if (offset + data.size() > content_.size()) content_.resize(offset + data.size());
  data.copy(content_.data() + offset, data.size());
}

void SimulatedInode::resize(uint64_t size) {
  record_change(size, content_.size() - std::min<uint64_t>(size, content_.size()), false);
  content_.resize(size);
}

void SimulatedInode::drop_unsynced_changes(Random& random, double keep_probability) {
  if (changes_.empty()) return;
  uint64_t size = content_.size();
  uint64_t minimum_size = 0;
  bool is_size_chosen = false;
  for (const Change& change : changes_) {
    content_.resize(std::max<uint64_t>(content_.size(), change.old_size));
  }
  std::vector<bool> is_sector_chosen(content_.size() / kSectorBytes + 1);

  for (auto change = changes_.rbegin(); change != changes_.rend(); ++change) {
    const uint64_t end = change->offset + change->length;
    if (change->is_durable && !is_size_chosen) minimum_size = std::max(minimum_size, end);
    is_size_chosen = is_size_chosen || random.draw_chance(keep_probability);
    if (!is_size_chosen) size = change->old_size;

    change->old_bytes.resize(change->length);
    for (uint64_t offset = change->offset; offset < end;) {
      const uint64_t sector = offset / kSectorBytes;
      const uint64_t length = std::min(end, (sector + 1) * kSectorBytes) - offset;
      if (change->is_durable || random.draw_chance(keep_probability)) {
        is_sector_chosen[sector] = true;
      }
      if (!is_sector_chosen[sector]) {
        change->old_bytes.copy(content_.data() + offset, length, offset - change->offset);
      }
      offset += length;
    }
  }
  content_.resize(std::max(size, minimum_size));
  changes_.clear();
}

}  // namespace cidrel::simulation
