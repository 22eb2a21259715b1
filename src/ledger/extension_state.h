#pragma once

#include "base/assert.h"
#include "state/state_machine.h"

namespace cidrel {

// Precedes each pinned value of an extension. No hold has an amount of 0.
inline constexpr ByteView kExtensionPinPrefix{"\0\0\0\0\0\0\0\0", sizeof(uint64_t)};

// The state as the commands of a ledger extension see it: without holds and counters, and without
// the prefix of their own pinned values. `Interface` is StateReader or StateWriter.
template <typename Interface>
class ExtensionReader : public Interface {
 public:
  explicit ExtensionReader(Interface& state) : state_(state) {}

  std::optional<ByteView> find(ByteView key) override { return state_.find(key); }
  std::optional<ByteView> find_pinned(ByteView request_id) override {
    const std::optional<ByteView> value = state_.find_pinned(request_id);
    if (!value || !value->starts_with(kExtensionPinPrefix)) return std::nullopt;
    return value->substr(kExtensionPinPrefix.size());
  }
  Position get_pin_position(ByteView request_id) override {
    return state_.get_pin_position(request_id);
  }
  std::optional<ByteView> find_auxiliary(ByteView /*key*/) override { return std::nullopt; }
  std::optional<ByteView> find_ordered(const OrderedKey& /*key*/) override { return std::nullopt; }
  std::vector<ByteView> list_ordered(uint64_t /*max_rank*/, size_t /*max_count*/) override {
    return {};
  }
  bool is_legacy_command() const override { return state_.is_legacy_command(); }

 protected:
  Interface& get_state() const { return state_; }

 private:
  Interface& state_;
};

class ExtensionWriter final : public ExtensionReader<StateWriter> {
 public:
  using ExtensionReader::ExtensionReader;

  void put(ByteView key, ByteView value) override { get_state().put(key, value); }
  void erase(ByteView key) override { get_state().erase(key); }
  void pin(ByteView value) override { get_state().pin(add_prefix(value)); }
  void update_pinned(ByteView request_id, ByteView value) override {
    const Bytes prefixed_value = add_prefix(value);
    if (find_pinned(request_id)) get_state().update_pinned(request_id, prefixed_value);
  }
  void unpin(ByteView request_id) override {
    if (find_pinned(request_id)) get_state().unpin(request_id);
  }
  void set_auxiliary(ByteView /*key*/, std::optional<ByteView> /*value*/) override {
    CIDREL_ASSERT(false, "an extension set an auxiliary value, but those belong to the ledger");
  }
  void set_ordered(const OrderedKey& /*key*/, std::optional<ByteView> /*value*/) override {
    CIDREL_ASSERT(false, "an extension set an ordered value, but those belong to the ledger");
  }
  Position get_position() const override { return get_state().get_position(); }

 private:
  static Bytes add_prefix(ByteView value) { return Bytes(kExtensionPinPrefix).append(value); }
};

}  // namespace cidrel
