#include "history/archive/archive_forks.h"

#include <algorithm>
#include <sstream>

namespace cidrel {
namespace {

std::string_view get_suffix(ForkKind kind) {
  if (kind == ForkKind::kAuditResult) return ".audit";
  if (kind == ForkKind::kOwnRange) return ".own";
  return kind == ForkKind::kAbsentRange ? ".absent" : ".fork";
}

PositionRange intersect_ranges(PositionRange first, PositionRange second) {
  return {std::max(first.first, second.first), std::min(first.last, second.last)};
}

// A path of forks from the searched log to the directory of `log_id`.
struct Branch {
  uint64_t log_id = 0;
  PositionRange range;
  bool is_guessed = false;  // The path has a guessed fork.
  Position audited_end{1};  // An audit result on the path covers the positions before it.
};

// Returns the audit result that replaces the most of the forks of `log_id`, or null.
const ArchiveFork* find_replacement(const ArchiveForks& forks, uint64_t log_id) {
  const ArchiveFork* replacement = nullptr;
  for (const ArchiveFork& fork : forks) {
    if (fork.kind != ForkKind::kAuditResult || fork.log_id != log_id || fork.parent_id == log_id)
      continue;
    if (replacement == nullptr || std::pair(fork.first_position, replacement->parent_id) >
                                      std::pair(replacement->first_position, fork.parent_id)) {
      replacement = &fork;
    }
  }
  return replacement;
}

// Each log precedes its parents, and the guessed branches are last.
std::vector<Branch> list_branches(const ArchiveForks& forks) {
  std::vector<Branch> branches;
  for (std::vector<Branch> stack{{get_log_id(forks), {{1}, kMaxPosition}}}; !stack.empty();) {
    const Branch branch = stack.back();
    stack.pop_back();
    const auto contains_branch = [&](const Branch& other) {
      return other.log_id == branch.log_id && other.range.contains(branch.range.first) &&
             other.range.contains(branch.range.last) && other.is_guessed == branch.is_guessed;
    };
    if (branch.range.get_count() == 0 || std::ranges::any_of(branches, contains_branch)) continue;
    branches.push_back(branch);
    const ArchiveFork* const replacement = find_replacement(forks, branch.log_id);
    Position audited_end = branch.audited_end;
    for (const ArchiveFork& fork : forks) {
      if (fork.log_id == branch.log_id && fork.kind == ForkKind::kAuditResult && !branch.is_guessed)
        audited_end = std::max(audited_end, fork.first_position);
    }
    for (const ArchiveFork& fork : forks) {
      if (fork.log_id != branch.log_id || fork.is_declaration()) continue;
      PositionRange range = fork.get_inherited_range();
      if (replacement != nullptr && &fork != replacement)
        range.first = std::max(range.first, replacement->first_position);
      stack.push_back({fork.parent_id, intersect_ranges(range, branch.range),
                       branch.is_guessed || fork.is_guessed(), audited_end});
    }
  }
  std::ranges::stable_partition(branches, [](const Branch& branch) { return !branch.is_guessed; });
  return branches;
}

// Returns the ranges by their first position. An ancestor's declaration applies to the positions
// that the log is proven to inherit from it.
std::vector<PositionRange> list_declared_ranges(const ArchiveForks& forks, ForkKind kind) {
  std::vector<PositionRange> ranges;
  for (const Branch& branch : list_branches(forks)) {
    for (const ArchiveFork& fork : forks) {
      if (branch.is_guessed || fork.log_id != branch.log_id || fork.kind != kind) continue;
      const PositionRange range = intersect_ranges(fork.get_inherited_range(), branch.range);
      if (range.get_count() > 0) ranges.push_back(range);
    }
  }
  std::ranges::sort(ranges, {}, &PositionRange::first);
  return ranges;
}

}  // namespace

std::optional<ArchiveFork> ArchiveFork::parse_name(const std::string& name) {
  ArchiveFork fork;
  for (const ForkKind kind :
       {ForkKind::kAuditResult, ForkKind::kOwnRange, ForkKind::kAbsentRange}) {
    if (name.ends_with(get_suffix(kind))) fork.kind = kind;
  }
  char separator = 0;
  std::istringstream stream(name);
  stream >> std::hex >> fork.log_id >> separator >> std::dec >> fork.first_position.value >>
      separator >> std::hex >> fork.parent_id >> separator;
  if (separator == '-') stream >> std::dec >> fork.first_inherited_position.emplace().value;
  const bool is_valid =
      fork.format_name() == name &&
      (fork.is_declaration() ? fork.parent_id == fork.log_id : fork.log_id != 0) &&
      PositionRange{{1}, kMaxPosition}.contains(fork.first_position);
  return is_valid ? std::optional(fork) : std::nullopt;
}

std::string ArchiveFork::format_name() const {
  const std::optional<Position>& first = first_inherited_position;
  return fmt::format("{:016x}-{:020}-{:016x}{}{}", log_id, first_position.value, parent_id,
                     first ? fmt::format("-{:020}", first->value) : "", get_suffix(kind));
}

std::vector<DirectoryRange> list_directory_ranges(const ArchiveForks& forks) {
  std::vector<DirectoryRange> ranges;
  for (const Branch& branch : list_branches(forks)) {
    if (!branch.is_guessed) {
      ranges.push_back({branch.log_id, branch.range});
      continue;
    }
    const PositionRange audited{{1}, branch.audited_end - 1};
    ranges.push_back({branch.log_id, intersect_ranges(branch.range, audited)});
    const PositionRange unaudited =
        intersect_ranges(branch.range, {branch.audited_end, kMaxPosition});
    for (const PositionRange& own : list_declared_ranges(forks, ForkKind::kOwnRange))
      ranges.push_back({branch.log_id, intersect_ranges(unaudited, own)});
    for (const PositionRange& range : subtract_absent_ranges(forks, unaudited))
      ranges.push_back({branch.log_id, range, /*is_unproven=*/true});
  }
  std::erase_if(ranges, [](const DirectoryRange& entry) { return entry.range.get_count() == 0; });
  std::ranges::stable_sort(ranges, {}, &DirectoryRange::is_unproven);
  return ranges;
}

PositionRange find_unaudited_range(const ArchiveForks& forks) {
  PositionRange range{kMaxPosition, {}};
  for (const Branch& branch : list_branches(forks)) {
    if (branch.is_guessed && branch.range.last >= branch.audited_end)
      range = {std::min(range.first, branch.audited_end), std::max(range.last, branch.range.last)};
  }
  return range;
}

std::vector<PositionRange> subtract_absent_ranges(const ArchiveForks& forks, PositionRange range) {
  std::vector<PositionRange> parts;
  for (const PositionRange& absent : list_declared_ranges(forks, ForkKind::kAbsentRange)) {
    const PositionRange part{range.first, std::min(range.last, absent.first - 1)};
    if (part.get_count() > 0) parts.push_back(part);
    range.first = std::max(range.first, absent.last + 1);
  }
  if (range.get_count() > 0) parts.push_back(range);
  return parts;
}

Position validate_dropped_position(const ArchiveForks& forks, Position dropped_position) {
  const auto may_be_origin = [&](const ArchiveFork& fork) {
    return fork.is_guessed() && fork.parent_id == 0 && dropped_position < fork.first_position;
  };
  return std::ranges::any_of(forks, may_be_origin) ? Position() : dropped_position;
}

// A fork from log 0 names the position at which its writer's archiving began. Replicas that have
// trimmed without an archive begin at different positions, and only the latest is certain.
Position find_recorded_dropped_position(const ArchiveForks& forks, Position last_position) {
  Position dropped_position;
  for (const Branch& branch : list_branches(forks)) {
    for (const ArchiveFork& fork : forks) {
      const Position first = fork.get_inherited_range().first;
      if (fork.kind == ForkKind::kFork && fork.log_id == branch.log_id && fork.parent_id == 0 &&
          branch.range.contains(first - 1) && first <= last_position) {
        dropped_position = std::max(dropped_position, first - 1);
      }
    }
  }
  return validate_dropped_position(forks, dropped_position);
}

}  // namespace cidrel
