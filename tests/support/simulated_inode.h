#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/random.h"

namespace cidrel::simulation {

// The content of one simulated file, with an undo log of the changes since its last sync.
class SimulatedInode {
 public:
  explicit SimulatedInode(Bytes content = {}, uint64_t number = 0)
      : content_(std::move(content)), number_(number) {}

  uint64_t get_number() const { return number_; }
  const Bytes& get_content() const { return content_; }

  // A durable write survives a power loss, and does not make earlier writes durable.
  void write(uint64_t offset, ByteView data, bool is_durable);
  void resize(uint64_t size);
  // Reads of this byte fail until it is written.
  void set_unreadable_offset(uint64_t offset) { unreadable_offset_ = offset; }
  bool has_unreadable_byte(uint64_t offset, uint64_t size) const {
    return unreadable_offset_ >= offset && unreadable_offset_ - offset < size;
  }
  void sync() { changes_.clear(); }

  // Leaves each sector, and the size, at one of its versions since the last sync. From the newest
  // version backward, each is chosen with `keep_probability`.
  void drop_unsynced_changes(Random& random, double keep_probability);

 private:
  struct Change {
    uint64_t offset;
    uint64_t length;
    Bytes old_bytes;  // Shorter than `length` where the file ended.
    uint64_t old_size;
    bool is_durable;
  };

  void record_change(uint64_t offset, uint64_t length, bool is_durable);

  Bytes content_;
  uint64_t number_;
  uint64_t unreadable_offset_ = UINT64_MAX;
  std::vector<Change> changes_;
};

}  // namespace cidrel::simulation
