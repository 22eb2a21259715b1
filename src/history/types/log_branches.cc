#include "history/types/log_branches.h"

#include <algorithm>

namespace cidrel {
namespace {

auto find_next_branch(const std::vector<LogBranch>& branches, Position position) {
  return std::ranges::upper_bound(branches, position, {}, &LogBranch::first_position);
}

}  // namespace

LogBranch LogBranches::find_branch(Position position) const {
  const auto next = find_next_branch(elements, position);
  return next == elements.begin() ? LogBranch() : next[-1];
}

LogBranches LogBranches::select_range(PositionRange range) const {
  auto first = find_next_branch(elements, std::min(range.first - 1, range.last));
  if (first != elements.begin()) --first;
  return {{first, find_next_branch(elements, range.last)}, commit_epoch};
}

void LogBranches::append_branches(const LogBranches& later) {
  commit_epoch = std::max(commit_epoch, later.commit_epoch);
  const Position last_start = elements.empty() ? Position() : elements.back().first_position;
  elements.insert(elements.end(), find_next_branch(later.elements, last_start),
                  later.elements.end());
  while (elements.size() > kMaxCount) {
    const auto oldest = std::ranges::adjacent_find(elements, {}, &LogBranch::log_tag);
    if (oldest == elements.end()) break;
    oldest->view_tag = 0;
    elements.erase(oldest + 1);
  }
}

std::optional<Position> LogBranches::find_conflict(const LogBranches& other,
                                                   PositionRange range) const {
  while (range.get_count() > 0) {
    const LogBranch left = find_branch(range.first);
    const LogBranch right = other.find_branch(range.first);
    if (left.log_tag != right.log_tag ||
        (left.view_tag != right.view_tag && left.view_tag != 0 && right.view_tag != 0)) {
      return range.first;
    }
    Position next_start = range.last + 1;
    for (const std::vector<LogBranch>* branches : {&elements, &other.elements}) {
      const auto next = find_next_branch(*branches, range.first);
      if (next != branches->end()) next_start = std::min(next_start, next->first_position);
    }
    if (next_start <= range.first) break;  // Only a malformed list or range gets here.
    range.first = next_start;
  }
  return std::nullopt;
}

Status LogBranches::check_range(const LogBranches& other, PositionRange range,
                                std::string_view name) const {
  const std::optional<Position> conflict = find_conflict(other, range);
  if (!conflict) return {};
  return Error{
      fmt::format("{} belongs to another log, which differs at position {}", name, *conflict),
      EBADMSG};
}

InheritedRanges select_inherited_ranges(InheritedRanges ranges, PositionRange positions) {
  for (InheritedRange& range : ranges) {
    range.positions = {std::max(range.positions.first, positions.first),
                       std::min(range.positions.last, positions.last)};
  }
  std::erase_if(ranges, [](const auto& range) { return range.positions.get_count() == 0; });
  return ranges;
}

}  // namespace cidrel
