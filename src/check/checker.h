#pragma once

#include <memory>
#include <span>

#include "check/history.h"
#include "check/log_entry.h"
#include "check/observation.h"

namespace cidrel::check {

// Verifies what clients saw against the log, real-time order, connection order and a ledger model,
// in O(n log n). It does no I/O and shares no code with the proxy or the ledger.
//
// For a whole history: add_attempt for every attempt, seal(kNever), add_log_entries for the log
// through its final tail, finish. In bounded memory: repeat the first three steps with increasing
// times, and end with seal(kNever) and the rest of the log.
class HistoryChecker {
 public:
  explicit HistoryChecker(const CheckOptions& options = {});
  ~HistoryChecker();

  // The attempts of one connection must be added in the order sent. Connections may interleave in
  // any way. Commands other than the writes and reads of the log and the ledger are ignored.
  void add_attempt(const Attempt& attempt);
  // The same for attempts that are already parsed. Leaves `attempts` empty.
  void add_attempts(ParsedAttempts& attempts);

  // Declares that every attempt sent before `time` has been added. Returns the last position that
  // add_log_entries now accepts.
  Position seal(MonotonicTime time);

  // `entries` is a concatenation of RESP arrays `[position, command, reply]` that continues the
  // log after get_tail(): a LOG.READ reply without its array header. Returns the entries past the
  // last sealed position, to be added later.
  ByteView add_log_entries(ByteView entries);
  // The same for entries that are already parsed.
  std::span<const ParsedEntry> add_log_entries(std::span<const ParsedEntry> entries);
  Position get_tail() const;
  const CheckReport& get_report() const;

  // Reports the replies that the log does not account for. No other call may follow.
  CheckReport finish();
  // Returns the findings so far, for a check that `error` has ended. Unlike finish(), it does not
  // take a reply beyond the added log entries for a lost write.
  CheckReport make_partial_report(const Error& error) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel::check
