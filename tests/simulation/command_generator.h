#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"

namespace cidrel::simulation {

struct CommandMix {
  uint64_t account_count = 8;
  uint64_t max_payload_bytes = 64;
  double read_probability = 0.25;
  double log_read_probability = 0.05;  // Among the reads.
  double feed_option_probability = 0;  // Of BLOCK and of WITHTIME, among the reads of the log.
  double repeat_probability = 0.1;     // Of an earlier write, which may still be in flight.
  double conflict_probability = 0.02;  // Of a different write with an earlier ID.
  // Of a transaction, an expiry, or one operation by itself. Also of their reads, among the reads.
  double settlement_probability = 0;
  uint64_t account_padding_bytes = 0;  // It lengthens the replies of LEDGER.GETHOLD.
  bool has_ordered_ids = false;        // Most request IDs end with a UUIDv7.
};

// Draws RESP commands of every kind. Few accounts make each result depend on the order.
class CommandGenerator {
 public:
  CommandGenerator(Random& random, const CommandMix& mix) : random_(random), mix_(mix) {}

  Bytes draw_command();
  Bytes draw_hold_read();
  // From now on, uses only IDs and accounts that no earlier command has used.
  void change_namespace();

 private:
  Bytes draw_read();
  Bytes draw_log_read();
  Bytes draw_settlement_read();
  Bytes draw_settlement(const std::string& id);
  // The name without its prefix, and the arguments, of a write that may be in a transaction.
  std::vector<std::string> draw_operation();
  Bytes draw_write(const std::string& id);
  // Favors the newest of `count` items.
  size_t draw_recent_index(size_t count);
  std::string get_request_id(size_t index) const;
  std::string draw_hold_id();
  std::string draw_account();
  std::string draw_tick();
  // A REQUEST.GET or REQUEST.CANCEL, maybe with SINCE.
  Bytes draw_lookup(std::string_view name, const std::string& id);

  Random& random_;
  CommandMix mix_;
  std::string prefix_;
  std::vector<Bytes> writes_;  // Write `i` has the ID get_request_id(i).
  std::vector<std::string> hold_ids_;
};

}  // namespace cidrel::simulation
