#pragma once

#include <string_view>

namespace cidrel {

// The children of a data directory. A backup has only the first two.
inline constexpr std::string_view kCheckpointDirectoryName = "checkpoint";
inline constexpr std::string_view kHistoryDirectoryName = "history";
inline constexpr std::string_view kAbandonedDirectoryName = "abandoned";
inline constexpr std::string_view kFilterDirectoryName = "filters";
inline constexpr std::string_view kStagingDirectoryName = "staging";
inline constexpr std::string_view kWalDirectoryName = "wal";

}  // namespace cidrel
