#pragma once

#include <functional>

#include "base/result.h"
#include "check/checker.h"

namespace cidrel::check {

// Moves entries from a source into a checker, as far as its seals allow. `Entries` is an argument
// type of HistoryChecker::add_log_entries.
template <typename Entries>
class LogFeeder {
 public:
  // Returns the next entries of the log, which are valid until the next call. The result is empty
  // only if the log had no further entry when the call began.
  using Source = std::function<Result<Entries>()>;

  LogFeeder(HistoryChecker& checker, Source source)
      : checker_(checker), source_(std::move(source)) {}

  // Calls HistoryChecker::seal, then adds the log through the sealed position or its tail.
  Status seal_and_feed(MonotonicTime time) {
    const Position last = checker_.seal(time);
    while (checker_.get_tail() < last) {
      if (unconsumed_.empty()) {
        CIDREL_ASSIGN_OR_RETURN(unconsumed_, source_());
        if (unconsumed_.empty()) break;
      }
      unconsumed_ = checker_.add_log_entries(unconsumed_);
    }
    return {};
  }

 private:
  HistoryChecker& checker_;
  Source source_;
  Entries unconsumed_;
};

using LogSource = LogFeeder<ByteView>::Source;

}  // namespace cidrel::check
