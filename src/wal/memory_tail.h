#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "disk/file_system.h"

namespace cidrel {

// For Durability::kMemory: a ring in shared memory with a copy of the unflushed records. The
// process may be killed between any two instructions.
class MemoryTail {
 public:
  // `token` is odd. Every record through `flushed_sequence` is on disk.
  static Result<MemoryTail> create(FileSystem& file_system, const std::string& name, size_t size,
                                   uint64_t token, WalSequence flushed_sequence);

  // Appends the records that follow `last_sequence` to `records`. Returns false if durable
  // records may be lost: the tail is missing or has another token, or the disk is behind it.
  static Result<bool> restore(FileSystem& file_system, const std::string& name, uint64_t token,
                              WalSequence last_sequence, std::vector<Bytes>& records);

  // Copies the unflushed part of the tail `name`, if there is one, to get_saved_name().
  static Status save_copy(FileSystem& file_system, const std::string& name);
  static std::string get_saved_name(const std::string& name, uint64_t token);

  // A record that does not fit is skipped. It and later ones are durable once it has been flushed.
  void append(WalSequence sequence, ByteView header, ByteView body);
  // Lets a flush of the records appended so far free their space.
  void mark_flush_start();
  void handle_flush(WalSequence flushed_sequence);

  WalSequence get_durable_sequence() const { return durable_sequence_; }

 private:
  struct Header;
  struct FlushMark {
    WalSequence sequence;
    uint64_t offset = 0;
  };

  explicit MemoryTail(std::unique_ptr<SharedMemory> memory);
  void write_ring(uint64_t& offset, ByteView bytes);
  Bytes read_ring(uint64_t& offset, size_t size) const;

  std::unique_ptr<SharedMemory> memory_;
  Header* header_;
  std::span<char> ring_;
  WalSequence last_sequence_;
  WalSequence last_skipped_sequence_;
  WalSequence durable_sequence_;
  std::deque<FlushMark> flush_marks_;
};

}  // namespace cidrel
