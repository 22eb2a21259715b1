#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/random.h"
#include "bench/attempt_record.h"
#include "bench/parallel_log_reader.h"
#include "check/history_file.h"

namespace cidrel::bench {

struct VerifierOptions {
  check::CheckOptions check;  // `start_position` is read from the cluster.
  std::string history_path;   // Optional.
  std::string log_path;       // Optional.
};

// Checks the attempts of a run against the cluster's log, on threads of its own: one parses a
// chunk of attempts while another checks the previous chunk, and others read the log. While they
// are stopped it only queues the attempts, so that a check need not disturb a measurement.
class Verifier {
 public:
  static Result<std::unique_ptr<Verifier>> create(const Endpoints& endpoints,
                                                  VerifierOptions options);
  Verifier(const Endpoints& endpoints, const check::CheckOptions& options);
  ~Verifier();

  void start_checking();
  // Checks what is queued, and ends the threads, so that the process can fork safely.
  Status stop_checking();
  void add_record(const AttemptRecord& record, ByteView reply);
  // Every attempt sent before `time` has been added. Returns an error once the check has failed.
  Status seal(MonotonicTime time);
  // Retries a sample of the acknowledged writes, then completes the check.
  check::CheckReport finish();
  // Ends the check of a run that failed with `error`, and returns the findings so far.
  check::CheckReport abort_check(const Error& error);

  // Every attempt sent before this time has been checked against the log.
  MonotonicTime get_checked_time() const { return checked_time_; }
  uint64_t get_checked_entry_count() const { return checked_entry_count_; }
  uint64_t get_violation_count() const { return violation_count_; }
  // True if more than a few seconds of work are queued.
  bool is_backlogged() const;
  Position get_start_position() const { return options_.start_position; }
  size_t get_sample_size() const { return sample_.size(); }

 private:
  struct Chunk {
    HugePageVector<char> records;  // Huge pages take far fewer page faults.
    MonotonicTime seal_time;
  };
  struct AcknowledgedWrite {
    Request request;
    Bytes reply;
  };

  void enqueue_chunk(MonotonicTime seal_time);
  Status retry_sample(std::optional<std::string>& violation);
  Status check_chunks(const std::stop_token& stop);
  Status parse_chunk(const Chunk& chunk, check::ParsedAttempts& attempts);
  Status check_attempts(check::ParsedAttempts& attempts, MonotonicTime seal_time);
  void publish_findings();
  Result<std::span<const check::ParsedEntry>> read_log_entries();

  // The caller's thread.
  const check::CheckOptions options_;
  std::unique_ptr<BlockingClient> client_;
  Bytes open_records_;
  MonotonicTime last_seal_time_;
  std::vector<AcknowledgedWrite> sample_;
  uint64_t acknowledged_count_ = 0;
  Random random_{0};

  std::mutex mutex_;
  std::condition_variable_any chunk_added_;
  std::deque<Chunk> chunks_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<MonotonicTime> checked_time_;
  std::atomic<uint64_t> checked_entry_count_ = 0;
  std::atomic<uint64_t> violation_count_ = 0;
  Status status_;

  // The parsing thread.
  RequestEncoder encoder_;
  std::optional<check::RecordingWriter> history_writer_;

  // The checking thread.
  ParallelLogReader log_reader_;
  check::HistoryChecker checker_;
  check::LogFeeder<std::span<const check::ParsedEntry>> feeder_;
  std::optional<check::RecordingWriter> log_writer_;

  std::jthread thread_;
};

}  // namespace cidrel::bench
