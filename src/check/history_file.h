#pragma once

#include <fstream>
#include <memory>
#include <string>

#include "base/result.h"
#include "check/history.h"
#include "check/log_feeder.h"

// Recorded histories and saved logs. Both are sequences of RESP values, so that a client in any
// language can write them: see docs/benchmarking.md.

namespace cidrel::check {

class RecordingWriter {
 public:
  static Result<RecordingWriter> create_history(const std::string& path,
                                                const CheckOptions& options);
  static Result<RecordingWriter> create_log(const std::string& path);

  void write_attempt(const Attempt& attempt);
  void write_seal(MonotonicTime time);
  void write_log_entries(ByteView entries);
  // Returns the error of any earlier write.
  Status flush();

 private:
  explicit RecordingWriter(const std::string& path);

  std::string path_;
  std::ofstream file_;
  Bytes buffer_;
};

// A recording, mapped into memory.
class Recording {
 public:
  static Result<Recording> open_history(const std::string& path);
  static Result<Recording> open_log(const std::string& path);

  // For a history: the options in its header.
  const CheckOptions& get_options() const { return options_; }
  // For a history: accepts log entries that no attempt accounts for, whatever its header says.
  void allow_other_clients() { options_.allows_other_clients = true; }
  // For a history: checks it against `log`, which starts after `start_position`. The report is
  // partial if the history or the log could not be read to its end.
  CheckReport check_history(LogSource log) const;
  // For a log: returns a source of its entries. The recording must outlive it.
  LogSource get_log_source() const;

 private:
  static Result<Recording> open(const std::string& path, std::string_view format);
  Status feed_checker(HistoryChecker& checker, LogSource log) const;

  std::string path_;
  std::shared_ptr<const char> mapping_;
  ByteView records_;
  CheckOptions options_;
};

// Returns an error that lists the violations, if there are any or the check is incomplete.
Status convert_to_status(const CheckReport& report);

}  // namespace cidrel::check
