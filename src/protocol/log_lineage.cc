#include "protocol/log_lineage.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"

namespace cidrel {
namespace {

constexpr size_t kMaxReplacedLogs = 16;

}  // namespace

std::string format_log_id(LogId id) {
  return id == LogId{} ? "" : fmt::format("{:016x}", id.value);
}

LogId parse_log_id(std::string_view text) {
  LogId id;
  std::from_chars(text.data(), text.data() + text.size(), id.value, 16);
  return format_log_id(id) == text ? id : LogId{};
}

bool LogLineage::replaces_log(LogId other) const {
  return std::ranges::count(replaced_ids, other) > 0;
}

void LogLineage::add_replaced_log(LogId other) {
  if (other != LogId{} && !replaces_log(other) && replaced_ids.size() < kMaxReplacedLogs) {
    replaced_ids.push_back(other);
  }
}

LogLineage derive_lineage(std::string_view cluster_id, uint64_t epoch) {
  const auto derive_id = [&] {
    return make_log_id(compute_checksum(encode_values(cluster_id, epoch)));
  };
  LogLineage lineage{.id = derive_id(), .is_established = epoch > 0};
  while (epoch-- > 0) lineage.add_replaced_log(derive_id());
  return lineage;
}

}  // namespace cidrel
