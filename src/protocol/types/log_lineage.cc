#include "protocol/types/log_lineage.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/hash.h"
#include "protocol/types/quorum.h"

namespace cidrel {

std::string format_log_id(LogId id) {
  return id == LogId{} ? "" : fmt::format("{:016x}", id.value);
}

LogId parse_log_id(std::string_view text) {
  LogId id;
  std::from_chars(text.data(), text.data() + text.size(), id.value, 16);
  return format_log_id(id) == text ? id : LogId{};
}

bool RenewalPoint::covers_log(const LogPoint& last) const {
  return last.key <= settled_key || last.hash == hash ||
         std::ranges::count(source_hashes, last.hash.low) > 0;
}

const RenewalPoint* LogLineage::find_renewal_point(LogId ancestor) const {
  const size_t offset = std::ranges::find(replaced_ids, ancestor) - replaced_ids.begin();
  if (offset == replaced_ids.size() || offset > earlier_renewals.size()) return nullptr;
  if (offset > 0) return &earlier_renewals[offset - 1];
  return renewal_point ? &*renewal_point : nullptr;
}

bool LogLineage::replaces_log(LogId other) const {
  return std::ranges::count(replaced_ids, other) > 0;
}

void LogLineage::add_replaced_log(LogId other) {
  if (other != LogId{} && !replaces_log(other) && replaced_ids.size() < kMaxReplacedLogs) {
    replaced_ids.push_back(other);
  }
}

LogId LogLineage::get_predecessor_id() const {
  return is_renewed && !replaced_ids.empty() ? replaced_ids.front() : LogId{};
}

bool LogLineage::is_past_renewal(View view, LogIndex commit_point) const {
  // The entries of an earlier epoch are compared by hash before any use.
  return renewal_point && get_epoch(view) == get_epoch(renewal_point->view) &&
         (view >= renewal_point->view || commit_point > renewal_point->index);
}

std::optional<LogLineage> decode_lineage(ByteView bytes) {
  LogLineage lineage;
  ByteReader reader(bytes);
  if (reader.read(lineage.id, lineage.origin_hash, lineage.replaced_ids, lineage.is_established) &&
      reader.get_remainder().empty()) {
    return lineage;
  }
  return decode_value<LogLineage>(bytes);
}

bool LogLineage::confirm_renewal_by_key(const OrderKey& last_key) {
  if (!renewal_point || last_key.view < renewal_point->view) return false;
  return !std::exchange(renewal_point->is_confirmed, true);
}

LogLineage renew_lineage(LogLineage lineage, uint64_t random_bits) {
  if (!lineage.is_renewal_pending()) {
    lineage.replaced_ids.insert(lineage.replaced_ids.begin(), lineage.id);
    if (lineage.replaced_ids.size() > kMaxReplacedLogs) lineage.replaced_ids.pop_back();
    std::vector<RenewalPoint>& points = lineage.earlier_renewals;
    if (lineage.renewal_point) points.insert(points.begin(), *lineage.renewal_point);
    // A heartbeat must fit in a datagram.
    if (points.size() == kMaxReplacedLogs / 2) points.pop_back();
    for (RenewalPoint& point : points) point.source_hashes.clear();
  }
  lineage.id = make_log_id(compute_checksum(encode_values(lineage.id, random_bits)));
  lineage.is_derived = false;
  lineage.is_renewed = true;
  lineage.renewal_point.reset();
  return lineage;
}

LogLineage derive_lineage(std::string_view cluster_id, uint64_t epoch) {
  const auto derive_id = [&] {
    return make_log_id(compute_checksum(encode_values(cluster_id, epoch)));
  };
  LogLineage lineage{.id = derive_id(), .is_established = epoch > 0, .is_derived = true};
  while (epoch-- > 0) lineage.add_replaced_log(derive_id());
  return lineage;
}

}  // namespace cidrel
