#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/types/log_lineage.h"

namespace cidrel {

// A ViewChangeLog with this many fits in one datagram of the default size.
inline constexpr size_t kMaxViewStarts = 32;

// The process that installed `view` as its leader, and the end of the view's first log.
struct ViewStart {
  View view;
  uint64_t boot_nonce = 0;
  LogIndex last_index;
  View last_key_view;  // Of the entry at `last_index`.
  CIDREL_FIELDS(view, boot_nonce, last_index, last_key_view)
};

// Describes the entries of a log that have keys of one view. An empty field is unknown.
struct ViewExtent {
  std::optional<uint64_t> boot_nonce;  // Of the leader that ordered them.
  std::optional<LogIndex> last_index;  // 0 if the log has no such entry.
  CIDREL_FIELDS(boot_nonce, last_index)
};

// The newest views that a log descends from. It outlives the trimming of their entries. Each
// element is valid by itself, so a missing one can make an extent unknown, but never wrong.
struct ViewHistory {
  LogId log_id;
  std::vector<ViewStart> starts;  // By ascending view.
  CIDREL_FIELDS(log_id, starts)

  std::optional<View> get_last_view() const {
    return starts.empty() ? std::nullopt : std::optional(starts.back().view);
  }

  void add_start(const ViewStart& start) {
    // `start.last_key_view` already shows that the log has no entry of these views.
    std::erase_if(starts, [&](const ViewStart& earlier) {
      return earlier.view > start.last_key_view || earlier.view >= start.view;
    });
    if (starts.size() >= kMaxViewStarts) starts.erase(starts.begin());
    starts.push_back(start);
  }

  ViewExtent find_extent(View view) const {
    const auto next =
        std::ranges::find_if(starts, [&](const ViewStart& start) { return start.view > view; });
    ViewExtent extent;
    if (next == starts.end() || next->last_key_view > view) return extent;
    extent.last_index = next->last_key_view == view ? next->last_index : LogIndex{};
    if (next != starts.begin() && std::prev(next)->view == view)
      extent.boot_nonce = std::prev(next)->boot_nonce;
    return extent;
  }
};

}  // namespace cidrel
