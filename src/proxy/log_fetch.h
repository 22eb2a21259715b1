#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/peer_rpc.h"
#include "proxy/encoded_entries.h"
#include "proxy/resp_writer.h"
#include "state/command_table.h"

namespace cidrel {

// What determines a LOG.READ's reply, besides the log.
struct LogReadRange {
  Position from;
  uint32_t count = 0;
  bool has_time = false;
  RespFormat format;
  auto operator<=>(const LogReadRange&) const = default;
};

// Builds the RESP reply of one LOG.READ from one or more replicas' pages. It blocks, so it runs on
// a background thread.
class LogFetch {
 public:
  enum class Outcome {
    kComplete,  // get_entries() is ready.
    kLagging,   // The replica has not yet committed the last required entry.
    kLoading,   // The replica is downloading the entries from the archive.
    kTrimmed,
    kFailed,
  };

  // The reply has the entries of `range` through `tail` at least, unless they exceed `max_bytes`.
  LogFetch(const LogReadRange& range, Position tail, uint32_t max_bytes);

  // Adds the entries that `replica` has. After any outcome but kComplete it may be called again.
  Outcome fetch_page(PeerRpcClient& client, ReplicaIndex replica, const CommandTable& commands);

  const EncodedEntries& get_entries() const { return entries_; }
  uint32_t get_entry_count() const { return entry_count_; }
  // Whether the range cannot be read. Replicas trim independently, and one that cannot reach the
  // archive cannot tell, so each of `sources` must have denied it.
  bool is_denied_by(std::span<const ReplicaIndex> sources) const;
  // The oldest readable position among the replicas that answered kTrimmed.
  std::optional<Position> get_oldest_position() const { return oldest_position_; }
  // Why the archive cannot supply the range, or empty.
  const std::string& get_archive_failure() const { return archive_failure_; }
  // After kLoading: the oldest position on that replica's disk.
  Position get_first_local_position() const { return first_local_position_; }
  // The cause of the last kLagging, kLoading or kFailed.
  const std::string& get_failure() const { return failure_; }

 private:
  bool render_entries(ByteView entries, uint32_t entry_count, const CommandTable& commands);

  const LogReadRange range_;
  const Position required_position_;
  size_t remaining_bytes_;
  EncodedEntries entries_;
  uint32_t entry_count_ = 0;
  std::optional<Position> oldest_position_;
  Position first_local_position_;
  std::string archive_failure_;
  bool has_failed_ = false;
  std::set<ReplicaIndex> denying_sources_;
  std::string failure_ = "no replica is available";
};

}  // namespace cidrel
