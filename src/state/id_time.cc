#include "state/id_time.h"

#include <array>

namespace cidrel {
namespace {

constexpr int kIgnoredTimeBits = 16;
constexpr size_t kUuidLength = 36;
constexpr size_t kUuidTimeLength = 8;  // The first group lacks the ignored bits.
constexpr size_t kCompactUuidLength = 32;
constexpr size_t kUlidLength = 26;
constexpr size_t kUlidTimeLength = 10;

constexpr uint8_t kInvalidDigit = 0xff;
using DigitValues = std::array<uint8_t, 256>;

// `digits` is upper-case, and the result accepts both cases.
constexpr DigitValues make_digit_values(std::string_view digits) {
  DigitValues values{};
  values.fill(kInvalidDigit);
  for (uint8_t value = 0; const char digit : digits)
    values[static_cast<uint8_t>(digit)] = values[static_cast<uint8_t>(digit | 0x20)] = value++;
  return values;
}

constexpr DigitValues kHexadecimalValues = make_digit_values("0123456789ABCDEF");
constexpr DigitValues kBase32Values = make_digit_values("0123456789ABCDEFGHJKMNPQRSTVWXYZ");

// Returns 0 for an invalid digit.
uint64_t parse_time_digits(ByteView digits, const DigitValues& values, int digit_bits) {
  uint64_t number = 0;
  for (const char digit : digits) {
    const uint8_t value = values[static_cast<uint8_t>(digit)];
    if (value == kInvalidDigit) return 0;
    number = number << digit_bits | value;
  }
  return number;
}

IdTime parse_uuid_time(ByteView uuid, char version) {
  if (version != '7') return 0;
  return static_cast<IdTime>(
      parse_time_digits(uuid.substr(0, kUuidTimeLength), kHexadecimalValues, 4));
}

}  // namespace

IdTime parse_id_time(ByteView request_id) {
  if (request_id.size() < kUlidLength) return 0;
  if (request_id.size() >= kUuidLength) {
    const ByteView uuid = request_id.substr(request_id.size() - kUuidLength);
    if (uuid[8] == '-' && uuid[13] == '-') return parse_uuid_time(uuid, uuid[14]);
  }
  // With a prefix, the form without hyphens could be taken for a ULID.
  if (request_id.size() == kCompactUuidLength) {
    if (const IdTime time = parse_uuid_time(request_id, request_id[12])) return time;
  }
  const ByteView digits = request_id.substr(request_id.size() - kUlidLength, kUlidTimeLength);
  const uint64_t time = parse_time_digits(digits, kBase32Values, 5) >> kIgnoredTimeBits;
  return time <= UINT32_MAX ? static_cast<IdTime>(time) : 0;
}

}  // namespace cidrel
