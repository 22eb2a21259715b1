#pragma once

#include <array>
#include <span>

#include "proxy/connection.h"
#include "proxy/resp_writer.h"
#include "state/command_table.h"

namespace cidrel {

// The newest commands that took long in this proxy, for SLOWLOG.
class SlowLog {
 public:
  SlowLog(const CommandTable& commands, Duration threshold)
      : commands_(commands), threshold_(threshold) {}

  void set_wall_time(Duration wall_time) { wall_time_ = wall_time; }
  bool is_slow(Duration duration) const { return duration >= threshold_; }
  // `request` still holds its command. `commit_duration` is 0 if it was not submitted.
  void add_entry(const Request& request, Duration queue_duration, Duration commit_duration);
  // Answers SLOWLOG with the `words` after its name. An Error leaves `writer` unused.
  Status run_command(std::span<const ByteView> words, RespWriter& writer);

 private:
  struct Entry {
    Duration wall_time{};
    Duration queue_duration{};
    Duration commit_duration{};
    std::string_view command_name;
    Bytes request_id;
    std::string client_address;
    std::string client_name;
  };

  void write_entry(uint64_t id, RespWriter& writer) const;

  const CommandTable& commands_;
  const Duration threshold_;
  Duration wall_time_{};
  uint64_t next_id_ = 0;
  size_t entry_count_ = 0;
  // By ID modulo the size. The strings keep their memory, since a stall makes every command slow.
  std::vector<Entry> entries_{128};
};

}  // namespace cidrel
