#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <optional>

#include "ledger/ledger.h"

// The stored forms of accounts, holds and counters. State hashes cover these bytes, so a log of
// execution version 1 must keep producing the short forms.

namespace cidrel::ledger {

__extension__ using Int128 = __int128;

// A keyed value under its name. The short form is the first two fields, and the long form all that
// precede `is_signed`.
//
// Invariant: |balance| and held are at most 2^63-1, and held is the sum of the open holds.
struct Account {
  static constexpr size_t kMaxCurrencyBytes = 8;
  static constexpr size_t kShortFormBytes = 16;
  static constexpr size_t kLongFormBytes = 35;
  static constexpr char kLongFormTag = 1;

  uint64_t balance = 0;  // In two's complement.
  uint64_t held = 0;
  uint64_t overdraft = 0;
  std::array<char, kMaxCurrencyBytes> currency{};
  uint8_t currency_size = 0;
  uint8_t frozen = 0;
  char tag = kLongFormTag;
  // Whether it has the long form, or a command of execution version 2 is changing it. Any other
  // account keeps the unsigned arithmetic and the form of version 1. That matters only where a
  // command of release 0.2.0 has taken an extension's pinned value for a hold.
  bool is_signed = false;

  static Account decode_record(ByteView value) {
    Account account;
    account.is_signed = value.size() == kLongFormBytes && value.back() == kLongFormTag;
    copy_short_bytes(value.substr(0, account.is_signed ? kLongFormBytes : kShortFormBytes),
                     reinterpret_cast<char*>(&account));
    return account;
  }
  // Returns nothing if the account equals one that was never used. It points into the object.
  std::optional<ByteView> encode_record() const {
    const bool is_long = is_signed && (overdraft != 0 || currency_size != 0 || frozen != 0 ||
                                       get_unheld_balance() < 0);
    if (!is_long && balance == 0) return std::nullopt;
    return ByteView(reinterpret_cast<const char*>(this),
                    is_long ? kLongFormBytes : kShortFormBytes);
  }

  int64_t get_balance() const { return static_cast<int64_t>(balance); }
  int64_t get_held() const { return static_cast<int64_t>(held); }
  ByteView get_currency() const {
    return {currency.data(), std::min<size_t>(currency_size, kMaxCurrencyBytes)};
  }
  Int128 get_unheld_balance() const {
    return is_signed ? Int128{get_balance()} - held : Int128{balance - held};
  }

  bool can_spend(uint64_t amount) const { return get_unheld_balance() + overdraft >= amount; }
  // These three check for overflow.
  bool can_receive(uint64_t amount) const { return kMaxInteger - balance >= amount; }
  bool can_subtract(uint64_t amount) const { return !is_signed || kMaxInteger + balance >= amount; }
  bool can_hold(uint64_t amount) const { return !is_signed || kMaxInteger - held >= amount; }
};
static_assert(offsetof(Account, is_signed) == Account::kLongFormBytes);

// A pinned value of the write that opened it: the amount, then the account's name. If it has a
// tick, the amount has kTickBit, and its due key precedes the name. The ordered value of that key,
// which is the tick and the write's position, is the hold's ID.
//
// The object owns its bytes, so it survives mutations.
class Hold {
 public:
  static constexpr uint8_t kAccountNameOffset = sizeof(uint64_t);
  static constexpr uint64_t kTickBit = uint64_t{1} << 63;
  using Buffer =
      std::array<char, kAccountNameOffset + sizeof(OrderedKey) + Ledger::kMaxAccountNameBytes>;

  Hold(uint64_t held_amount, ByteView account_name)
      : amount(held_amount), account_name_size_(account_name.size()) {
    copy_short_bytes(account_name, account_name_.data());
  }

  static bool has_tick_bit(ByteView value) {
    return value.size() > kAccountNameOffset + sizeof(OrderedKey) &&
           (value[kAccountNameOffset - 1] & 0x80) != 0;
  }
  // Returns nothing if `value` has the size of no hold. An extension's pinned value may have
  // kTickBit too, so that counts only if `is_due_key` accepts the key.
  static std::optional<Hold> decode_record(ByteView value, const auto& is_due_key) {
    ByteReader reader(value);
    uint64_t stored_amount = 0;
    if (!reader.read(stored_amount)) return std::nullopt;
    ByteView name = reader.get_remainder();
    OrderedKey key;
    const bool has_tick = has_tick_bit(value) && reader.read(key) && is_due_key(key);
    if (has_tick) name = reader.get_remainder();
    if (name.size() > Ledger::kMaxAccountNameBytes) return std::nullopt;
    std::optional<Hold> hold(std::in_place, has_tick ? stored_amount - kTickBit : stored_amount,
                             name);
    if (has_tick) hold->due_key = key;
    return hold;
  }
  // The result points into `buffer`.
  ByteView encode_record(Buffer& buffer) const {
    const uint64_t stored_amount = due_key ? amount | kTickBit : amount;
    std::memcpy(buffer.data(), &stored_amount, sizeof(stored_amount));
    char* end = buffer.data() + kAccountNameOffset;
    if (due_key) end = copy_short_bytes(due_key->get_bytes(), end);
    return {buffer.data(), copy_short_bytes(get_account_name(), end)};
  }

  ByteView get_account_name() const { return {account_name_.data(), account_name_size_}; }
  // Before cluster version 3, nothing marks the values of an extension that overrides
  // apply_write(). So a value counts as a hold only if it keeps the invariant of its account, which
  // every real hold does.
  bool is_covered_by(const Account& account) const { return amount != 0 && amount <= account.held; }

  uint64_t amount;
  std::optional<OrderedKey> due_key;

 private:
  size_t account_name_size_;
  std::array<char, Ledger::kMaxAccountNameBytes> account_name_;
};

// An auxiliary value under its name: kTag, then both fields as varints.
struct Counter {
  static constexpr char kTag = 1;

  uint64_t window = 0;
  uint64_t total = 0;

  static Counter decode_record(ByteView value) {
    ByteReader reader(value.substr(sizeof(kTag)));
    return {reader.read_varint(), reader.read_varint()};
  }
  Bytes encode_record() const {
    Bytes value{kTag};
    ByteWriter writer(value);
    writer.write_varint(window);
    writer.write_varint(total);
    return value;
  }
};

inline Account load_account(StateReader& state, ByteView name) {
  const std::optional<ByteView> value = state.find(name);
  return value ? Account::decode_record(*value) : Account();
}

inline Counter load_counter(StateReader& state, ByteView name) {
  const std::optional<ByteView> value = state.find_auxiliary(name);
  return value ? Counter::decode_record(*value) : Counter();
}

}  // namespace cidrel::ledger
