#pragma once

#include <algorithm>
#include <memory_resource>
#include <vector>

#include "base/assert.h"
#include "state/record.h"
#include "state/state_machine.h"

namespace cidrel {

// Collects the mutations of a transaction's operations, which reach the state only by
// apply_mutations(). A transaction of a few operations allocates no memory.
class StagedState final : public StateWriter {
 public:
  explicit StagedState(StateWriter& state) : state_(state) { mutations_.reserve(8); }

  std::optional<ByteView> find(ByteView key) override {
    const StagedMutation* staged = find_mutation(KeySpace::kApplication, key);
    return staged != nullptr ? staged->value : state_.find(key);
  }
  std::optional<ByteView> find_pinned(ByteView request_id) override {
    const StagedMutation* staged = find_mutation(KeySpace::kPinned, request_id);
    return staged != nullptr ? staged->value : state_.find_pinned(request_id);
  }
  std::optional<ByteView> find_base_pinned(ByteView request_id) override {
    const StagedMutation* staged = find_mutation(KeySpace::kPinned, request_id);
    return staged != nullptr ? staged->value : state_.find_base_pinned(request_id);
  }
  std::optional<ByteView> find_auxiliary(ByteView key) override {
    const StagedMutation* staged = find_mutation(KeySpace::kAuxiliary, key);
    return staged != nullptr ? staged->value : state_.find_auxiliary(key);
  }
  std::optional<ByteView> find_ordered(const OrderedKey& key) override {
    const StagedMutation* staged = find_mutation(KeySpace::kOrdered, key.get_bytes());
    return staged != nullptr ? staged->value : state_.find_ordered(key);
  }
  std::vector<ByteView> list_ordered(uint64_t /*max_rank*/, size_t /*max_count*/) override {
    abort_on_broken_invariant(__FILE__, __LINE__, "no operation lists ordered values");
  }
  Position get_pin_position(ByteView request_id) override {
    return state_.get_pin_position(request_id);
  }
  Position get_position() const override { return state_.get_position(); }
  bool is_legacy_command() const override { return state_.is_legacy_command(); }

  void put(ByteView key, ByteView value) override {
    stage_mutation(KeySpace::kApplication, key, value);
  }
  void erase(ByteView key) override { stage_mutation(KeySpace::kApplication, key, std::nullopt); }
  void pin(ByteView value) override { own_pinned_value_ = copy_bytes(value); }
  void update_pinned(ByteView request_id, ByteView value) override {
    stage_mutation(KeySpace::kPinned, request_id, value);
  }
  void unpin(ByteView request_id) override {
    stage_mutation(KeySpace::kPinned, request_id, std::nullopt);
  }
  void set_auxiliary(ByteView key, std::optional<ByteView> value) override {
    stage_mutation(KeySpace::kAuxiliary, key, value);
  }
  void set_ordered(const OrderedKey& key, std::optional<ByteView> value) override {
    stage_mutation(KeySpace::kOrdered, key.get_bytes(), value);
  }

  void apply_mutations() {
    for (const auto& [space, key, value] : mutations_) {
      if (space == KeySpace::kApplication) {
        value ? state_.put(key, *value) : state_.erase(key);
      } else if (space == KeySpace::kPinned) {
        value ? state_.update_pinned(key, *value) : state_.unpin(key);
      } else if (space == KeySpace::kAuxiliary) {
        state_.set_auxiliary(key, value);
      } else {
        state_.set_ordered(decode_value<OrderedKey>(key).value(), value);
      }
    }
    if (own_pinned_value_) state_.pin_base(*own_pinned_value_);
  }

 private:
  struct StagedMutation {
    KeySpace space;
    ByteView key;
    std::optional<ByteView> value;
  };

  StagedMutation* find_mutation(KeySpace space, ByteView key) {
    const auto found = std::ranges::find_if(mutations_, [&](const StagedMutation& mutation) {
      return mutation.space == space && are_short_bytes_equal(mutation.key, key);
    });
    return found != mutations_.end() ? &*found : nullptr;
  }
  ByteView copy_bytes(ByteView bytes) {
    auto* data = static_cast<char*>(memory_.allocate(bytes.size(), 1));
    return {data, copy_short_bytes(bytes, data)};
  }
  void stage_mutation(KeySpace space, ByteView key, std::optional<ByteView> value) {
    if (value) value = copy_bytes(*value);
    if (StagedMutation* staged = find_mutation(space, key)) {
      staged->value = value;
    } else {
      mutations_.push_back({space, copy_bytes(key), value});
    }
  }

  StateWriter& state_;
  std::array<std::byte, 1024> inline_memory_;
  std::pmr::monotonic_buffer_resource memory_{inline_memory_.data(), inline_memory_.size()};
  std::pmr::vector<StagedMutation> mutations_{&memory_};
  std::optional<ByteView> own_pinned_value_;
};

}  // namespace cidrel
