#include "bench/request.h"

#include <cstring>

#include "base/random.h"

namespace cidrel::bench {
namespace {

using AccountText = std::array<char, 17>;

void write_hexadecimal(char* output, uint64_t value, int digit_count) {
  for (int index = digit_count - 1; index >= 0; --index, value >>= 4) {
    output[index] = "0123456789abcdef"[value & 15];
  }
}

AccountText format_account(uint32_t run_tag, uint32_t account) {
  AccountText text;
  write_hexadecimal(text.data(), run_tag, 8);
  text[8] = ':';
  write_hexadecimal(text.data() + 9, account, 8);
  return text;
}

template <size_t kSize>
ByteView get_view(const std::array<char, kSize>& text) {
  return {text.data(), kSize};
}

// Completes a command whose request has a tick. Returns the approximate size of the added words.
size_t add_tick_arguments(uint32_t tick, check::Command& command) {
  constexpr int64_t kDaySeconds = 86'400;
  constexpr int64_t kDailyLimit = 1'000'000'000'000;
  const ByteView source = command.source;
  const int64_t amount = command.amount;
  command.tick = tick;
  if (command.kind == CommandKind::kTransaction) {
    command.operations = {
        {.kind = CommandKind::kIncrement,
         .source = source,
         .amount = amount,
         .tick = tick / kDaySeconds,
         .limit = kDailyLimit},
        {.kind = CommandKind::kHold, .source = source, .amount = amount, .tick = tick}};
    return source.size() + 46;
  }
  // Each kind encodes only the fields that its syntax has.
  if (!is_write(command.kind) && command.kind != CommandKind::kGetRequest) command.key = source;
  command.is_forced = true;
  command.limit = amount;
  command.frozen = amount % 16 == 0 ? 1 : 0;
  if (amount % 1024 == 1) command.currency = "USD";
  command.count = 1 + amount % 100;
  command.operations = {{.source = source}};
  if (!command.destination.empty()) command.operations.push_back({.source = command.destination});
  return 0;
}

}  // namespace

UuidText format_uuid(Hash128 id) {
  constexpr uint64_t kVersion4 = 0x4000;
  constexpr uint64_t kVariant = 0x8000;
  UuidText text;
  text.fill('-');
  write_hexadecimal(&text[0], id.high >> 32, 8);
  write_hexadecimal(&text[9], id.high >> 16, 4);
  write_hexadecimal(&text[14], (id.high & 0x0fff) | kVersion4, 4);
  write_hexadecimal(&text[19], (id.low >> 50) | kVariant, 4);
  write_hexadecimal(&text[24], id.low, 12);
  return text;
}

void RequestEncoder::append_request(Bytes& output, const Request& request) {
  const UuidText id = format_uuid(request.id);
  const UuidText hold_id = format_uuid(request.hold_id);
  const AccountText account = format_account(request.run_tag, request.account);
  const AccountText destination = format_account(request.run_tag, request.destination);

  check::Command command{.kind = request.kind, .amount = request.amount};
  command.key = request.kind == CommandKind::kBalance ? get_view(account) : get_view(id);
  command.source = request.account == kNoAccount ? get_view(hold_id) : get_view(account);
  if (request.destination != kNoAccount) command.destination = get_view(destination);
  constexpr size_t kTypicalKeywordAndAmountBytes = 8;
  const size_t tick_bytes = request.tick != 0 ? add_tick_arguments(request.tick, command) : 0;
  const size_t unpadded_size = tick_bytes + get_command_name(request.kind).size() +
                               command.key.size() + command.source.size() +
                               command.destination.size() + kTypicalKeywordAndAmountBytes;
  if (request.kind == CommandKind::kAppend) {
    command.data = generate_padding(request, request.padded_size);
  } else if (is_write(request.kind) && request.padded_size > unpadded_size) {
    command.data = generate_padding(request, request.padded_size - unpadded_size);
  }
  const bool is_settlement = request.kind == CommandKind::kTransaction && request.tick == 0;
  const AccountText fee_account =
      is_settlement ? format_account(request.run_tag, request.destination + 1) : AccountText{};
  if (is_settlement) {
    constexpr int64_t kFeeDivisor = 50;
    command.operations = {
        {.kind = CommandKind::kAdjustHold, .source = command.source, .amount = command.amount},
        {.kind = CommandKind::kCapture,
         .source = command.source,
         .destination = command.destination,
         .amount = command.amount,
         .keeps_hold = true},
        {.kind = CommandKind::kTransfer,
         .source = command.destination,
         .destination = get_view(fee_account),
         .amount = 1 + command.amount / kFeeDivisor}};
  }
  append_canonical_command(output, command);
}

ByteView RequestEncoder::generate_padding(const Request& request, size_t size) {
  if (padding_.size() < size + sizeof(uint64_t)) padding_.resize(size + sizeof(uint64_t));
  Random random(request.id.low);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    uint64_t characters = random.draw_bits();
    if (!request.has_binary_padding)
      characters = (characters & 0x3f3f3f3f3f3f3f3f) + 0x3030303030303030;
    std::memcpy(&padding_[offset], &characters, sizeof(characters));
  }
  return {padding_.data(), size};
}

}  // namespace cidrel::bench
