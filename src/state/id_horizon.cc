#include "state/id_horizon.h"

#include <array>

namespace cidrel {
namespace {

// All constants are part of the batch format.
constexpr int kIdTimeShift = 16;
// About 4 hours and 5 minutes. The lookup of an old ID reads each run that was written within that.
constexpr int64_t kMaxIdAge = 220;
constexpr int64_t kMaxIdLead = 5;

constexpr size_t kUuidLength = 36;
constexpr size_t kUlidLength = 26;
constexpr size_t kUlidTimeLength = 10;

constexpr uint8_t kInvalidDigit = 0xff;
using DigitValues = std::array<uint8_t, 256>;

// `digits` is upper-case, and the result accepts both cases.
constexpr DigitValues make_digit_values(std::string_view digits) {
  DigitValues values{};
  values.fill(kInvalidDigit);
  for (uint8_t value = 0; const char digit : digits) {
    values[static_cast<uint8_t>(digit)] = values[static_cast<uint8_t>(digit | 0x20)] = value++;
  }
  return values;
}

constexpr DigitValues kHexadecimalValues = make_digit_values("0123456789ABCDEF");
constexpr DigitValues kBase32Values = make_digit_values("0123456789ABCDEFGHJKMNPQRSTVWXYZ");

// Returns 0 for an invalid digit.
uint64_t parse_id_digits(ByteView digits, const DigitValues& values, int digit_bits) {
  uint64_t number = 0;
  for (const char digit : digits) {
    const uint8_t value = values[static_cast<uint8_t>(digit)];
    if (value == kInvalidDigit) return 0;
    number = number << digit_bits | value;
  }
  return number;
}

}  // namespace

IdTime parse_id_time(ByteView request_id) {
  if (request_id.size() < kUlidLength) return 0;
  const ByteView uuid = request_id.substr(request_id.size() - std::min(request_id.size(), kUuidLength));
  uint64_t time = 0;
  if (uuid.size() == kUuidLength && uuid[8] == '-' && uuid[13] == '-') {
    // The first group lacks the low 16 bits of the milliseconds.
    if (uuid[14] == '7') time = parse_id_digits(uuid.substr(0, 8), kHexadecimalValues, 4);
  } else {
    const ByteView digits = request_id.substr(request_id.size() - kUlidLength, kUlidTimeLength);
    time = parse_id_digits(digits, kBase32Values, 5) >> kIdTimeShift;
  }
  return time >> kIdTimeBits == 0 ? static_cast<IdTime>(time) : 0;
}

IdTime choose_record_time(IdTime id_time, int64_t wall_time_us) {
  const int64_t age = (wall_time_us / 1000 >> kIdTimeShift) - id_time;
  return age >= -kMaxIdLead && age <= kMaxIdAge ? id_time : 0;
}

}  // namespace cidrel
