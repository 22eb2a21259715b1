#pragma once

#include <algorithm>
#include <vector>

#include "base/assert.h"
#include "state/state_machine.h"

namespace cidrel {

// Collects the mutations of a transaction's operations, which reach the state only by
// apply_mutations().
class StagedState final : public StateWriter {
 public:
  explicit StagedState(StateWriter& state) : state_(state) {}

  std::optional<ByteView> find(ByteView key) override {
    const auto found = std::ranges::find(keyed_, key, &Mutation::key);
    return found != keyed_.end() ? std::optional<ByteView>(found->value) : state_.find(key);
  }
  std::optional<ByteView> find_pinned(ByteView request_id) override {
    const auto found = std::ranges::find(pinned_, request_id, &Mutation::key);
    return found != pinned_.end() ? std::optional<ByteView>(found->value)
                                  : state_.find_pinned(request_id);
  }
  bool is_legacy_command() const override { return state_.is_legacy_command(); }
  void put(ByteView key, ByteView value) override { stage_mutation(keyed_, key, value); }
  void erase(ByteView key) override { stage_mutation(keyed_, key, std::nullopt); }
  void pin(ByteView) override { CIDREL_ASSERT(false, "an operation has no request ID to pin"); }
  void update_pinned(ByteView request_id, ByteView value) override {
    stage_mutation(pinned_, request_id, value);
  }
  void unpin(ByteView request_id) override { stage_mutation(pinned_, request_id, std::nullopt); }

  void apply_mutations() {
    for (const auto& [key, value] : keyed_) value ? state_.put(key, *value) : state_.erase(key);
    for (const auto& [request_id, value] : pinned_) {
      value ? state_.update_pinned(request_id, *value) : state_.unpin(request_id);
    }
  }

 private:
  struct Mutation {
    Bytes key;
    std::optional<Bytes> value;
  };

  static void stage_mutation(std::vector<Mutation>& mutations, ByteView key,
                             std::optional<ByteView> value) {
    const auto found = std::ranges::find(mutations, key, &Mutation::key);
    (found != mutations.end() ? *found : mutations.emplace_back(Mutation{Bytes(key)})).value =
        value;
  }

  StateWriter& state_;
  std::vector<Mutation> keyed_;
  std::vector<Mutation> pinned_;
};

}  // namespace cidrel
