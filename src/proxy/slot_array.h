#pragma once

#include <sanitizer/asan_interface.h>

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/assert.h"

namespace cidrel {

// Objects at small indexes, with stable addresses. An object's address follows from its index and a
// table that is small enough to stay in the cache, so a prefetch waits for no other cache miss.
template <typename T>
class SlotArray {
 public:
  SlotArray() = default;
  SlotArray(const SlotArray&) = delete;
  SlotArray& operator=(const SlotArray&) = delete;
  ~SlotArray() {
    visit_objects([](T& object) { std::destroy_at(&object); });
  }

  template <typename... Arguments>
  T& create_object(size_t index, Arguments&&... arguments) {
    CIDREL_ASSERT(find_object(index) == nullptr, "slot {} is occupied", index);
    while (chunks_.size() <= index / kChunkSlotCount) chunks_.emplace_back();
    Chunk& chunk = chunks_[index / kChunkSlotCount];
    if (!chunk.slots) chunk.slots = std::make_unique<Slots>();
    chunk.occupied_mask |= get_bit(index);
    ASAN_UNPOISON_MEMORY_REGION(&get_slot(index), sizeof(T));
    return *std::construct_at(&get_slot(index).object, std::forward<Arguments>(arguments)...);
  }

  void destroy_object(size_t index) {
    std::destroy_at(&get_object(index));
    ASAN_POISON_MEMORY_REGION(&get_slot(index), sizeof(T));
    chunks_[index / kChunkSlotCount].occupied_mask &= ~get_bit(index);
  }

  // Returns null if the slot is empty.
  T* find_object(size_t index) const {
    const bool is_occupied = index / kChunkSlotCount < chunks_.size() &&
                             (chunks_[index / kChunkSlotCount].occupied_mask & get_bit(index)) != 0;
    return is_occupied ? &get_slot(index).object : nullptr;
  }

  T& get_object(size_t index) const {
    T* object = find_object(index);
    CIDREL_ASSERT(object != nullptr, "slot {} is empty", index);
    return *object;
  }

  // Calls `visitor` for each object, in the order of the indexes.
  template <typename Visitor>
  void visit_objects(const Visitor& visitor) const {
    for (size_t index = 0; index < chunks_.size() * kChunkSlotCount; ++index) {
      if (T* object = find_object(index)) visitor(*object);
    }
  }

 private:
  static constexpr size_t kChunkSlotCount = 64;

  union Slot {
    Slot() {}   // NOLINT(modernize-use-equals-default): it must not construct `object`.
    ~Slot() {}  // NOLINT(modernize-use-equals-default)
    T object;
  };
  using Slots = std::array<Slot, kChunkSlotCount>;
  struct Chunk {
    std::unique_ptr<Slots> slots;
    uint64_t occupied_mask = 0;
  };

  static uint64_t get_bit(size_t index) { return uint64_t{1} << index % kChunkSlotCount; }
  Slot& get_slot(size_t index) const {
    return (*chunks_[index / kChunkSlotCount].slots)[index % kChunkSlotCount];
  }

  std::vector<Chunk> chunks_;
};

}  // namespace cidrel
