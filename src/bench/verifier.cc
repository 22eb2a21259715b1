#include "bench/verifier.h"

#include "check/resp.h"
#include "os/threads.h"

namespace cidrel::bench {
namespace {

constexpr Duration kSealInterval = 50ms;
constexpr size_t kMaxQueuedBytes = size_t{12} << 30;
constexpr size_t kSampleSize = 500;
constexpr size_t kBacklogBytes = size_t{128} << 20;
constexpr uint64_t kFirstSampleConnection = uint64_t{1} << 62;

}  // namespace

Result<std::unique_ptr<Verifier>> Verifier::create(const Endpoints& endpoints,
                                                   VerifierOptions options) {
  auto client = std::make_unique<BlockingClient>(endpoints, kFirstSampleConnection);
  CIDREL_ASSIGN_OR_RETURN(options.check.start_position, fetch_tail(*client));
  auto verifier = std::make_unique<Verifier>(client->get_endpoints(), options.check);
  verifier->client_ = std::move(client);
  if (!options.history_path.empty()) {
    CIDREL_ASSIGN_OR_RETURN(verifier->history_writer_, check::RecordingWriter::create_history(
                                                           options.history_path, options.check));
  }
  if (!options.log_path.empty()) {
    CIDREL_ASSIGN_OR_RETURN(verifier->log_writer_,
                            check::RecordingWriter::create_log(options.log_path));
  }
  return verifier;
}

Verifier::Verifier(const Endpoints& endpoints, const check::CheckOptions& options)
    : options_(options),
      log_reader_(endpoints, options.start_position),
      checker_(options),
      feeder_(checker_, [this] { return read_log_entries(); }) {}

Verifier::~Verifier() {
  const std::lock_guard lock(mutex_);
  chunks_.clear();
}

Status Verifier::stop_checking() {
  thread_ = {};
  return status_;
}

void Verifier::start_checking() {
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    set_thread_name("cidrel-check");
    Status status = check_chunks(stop);
    log_reader_.wait_for_fetches();
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  });
}

void Verifier::add_record(const AttemptRecord& record, ByteView reply) {
  if (record.type != RecordType::kAttempt) return;
  append_record(open_records_, record, reply);
  if (!is_write(record.request.kind) || !reply.starts_with('*')) return;
  // Reservoir sampling.
  if (sample_.size() < kSampleSize) sample_.push_back({record.request, Bytes(reply)});
  const uint64_t index = random_.draw_below(++acknowledged_count_);
  if (acknowledged_count_ > kSampleSize && index < kSampleSize) {
    sample_[index] = {record.request, Bytes(reply)};
  }
}

Status Verifier::seal(MonotonicTime time) {
  constexpr size_t kMaxChunkBytes = size_t{16} << 20;
  if (time - last_seal_time_ < kSealInterval && open_records_.size() < kMaxChunkBytes) return {};
  enqueue_chunk(time);
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ > kMaxQueuedBytes) {
    return make_error("{} bytes of history await their check; use --check stream or a lower rate",
                      queued_bytes_.load());
  }
  return status_;
}

bool Verifier::is_backlogged() const { return queued_bytes_ > kBacklogBytes; }

void Verifier::enqueue_chunk(MonotonicTime seal_time) {
  last_seal_time_ = std::max(last_seal_time_, seal_time);
  Chunk chunk{{open_records_.begin(), open_records_.end()}, last_seal_time_};
  open_records_.clear();
  const std::lock_guard lock(mutex_);
  queued_bytes_ += chunk.records.size();
  chunks_.push_back(std::move(chunk));
  chunk_added_.notify_one();
}

check::CheckReport Verifier::finish() {
  start_checking();
  std::optional<std::string> violation;
  const Status sample_status = retry_sample(violation);
  enqueue_chunk(kNever);
  const Status status = stop_checking();
  check::CheckReport report = status ? checker_.finish() : abort_check(status.get_error());
  if (status) report.completion_status = sample_status;
  if (violation) {
    ++report.violation_count;
    report.violations.push_back(*std::move(violation));
  }
  return report;
}

check::CheckReport Verifier::abort_check(const Error& error) {
  std::ignore = stop_checking();  // `error` came first.
  return checker_.make_partial_report(error);
}

Status Verifier::retry_sample(std::optional<std::string>& violation) {
  RequestEncoder encoder;
  for (const AcknowledgedWrite& write : sample_) {
    Bytes command;
    encoder.append_request(command, write.request);
    CIDREL_ASSIGN_OR_RETURN(const check::Attempt attempt, client_->call(command));
    AttemptRecord record{.connection = attempt.connection,
                         .send_time = attempt.send_time,
                         .receive_time = attempt.receive_time,
                         .request = write.request};
    append_record(open_records_, record, attempt.reply);
    // With a dedup window, call() may have repeated a write that took effect anew.
    append_record(open_records_, record);
    // The checker may no longer remember the ID.
    if (options_.dedup_retention_commands == 0 && attempt.reply != write.reply) {
      violation = fmt::format("wrong reply: a retry of {} got {}; expected {}",
                              check::describe_value(command), check::describe_value(attempt.reply),
                              check::describe_value(write.reply));
      break;
    }
  }
  return {};
}

Status Verifier::check_chunks(const std::stop_token& stop) {
  std::array<check::ParsedAttempts, 2> buffers;
  std::future<Status> check = std::async(std::launch::deferred, [] { return Status(); });
  for (size_t index = 0;; ++index) {
    std::unique_lock lock(mutex_);
    chunk_added_.wait(lock, stop, [this] { return !chunks_.empty(); });
    if (chunks_.empty()) break;
    const Chunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    queued_bytes_ -= chunk.records.size();
    lock.unlock();
    check::ParsedAttempts& attempts = buffers[index % buffers.size()];
    CIDREL_RETURN_IF_ERROR(parse_chunk(chunk, attempts));
    CIDREL_RETURN_IF_ERROR(check.get());
    check = std::async(std::launch::async, &Verifier::check_attempts, this, std::ref(attempts),
                       chunk.seal_time);
  }
  return check.get();
}

Status Verifier::parse_chunk(const Chunk& chunk, check::ParsedAttempts& attempts) {
  Bytes command;
  visit_records({chunk.records.data(), chunk.records.size()},
                [&](const AttemptRecord& record, ByteView reply) {
                  command.clear();
                  encoder_.append_request(command, record.request);
                  const check::Attempt attempt{record.connection, record.send_time,
                                               record.receive_time, command, reply};
                  attempts.add_attempt(attempt);
                  if (history_writer_) history_writer_->write_attempt(attempt);
                });
  if (!history_writer_) return {};
  history_writer_->write_seal(chunk.seal_time);
  return history_writer_->flush();
}

Status Verifier::check_attempts(check::ParsedAttempts& attempts, MonotonicTime seal_time) {
  checker_.add_attempts(attempts);
  Status status = feeder_.seal_and_feed(seal_time);
  publish_findings();
  if (status) checked_time_ = seal_time;
  return status;
}

// Prints each violation at once, since the process may be killed before its final report.
void Verifier::publish_findings() {
  const check::CheckReport& report = checker_.get_report();
  for (size_t index = violation_count_; index < report.violations.size(); ++index) {
    fmt::print(stderr, "violation: {}\n", report.violations[index]);
  }
  violation_count_ = report.violation_count;
  checked_entry_count_ = report.log_entry_count;
}

Result<std::span<const check::ParsedEntry>> Verifier::read_log_entries() {
  publish_findings();  // The read blocks while the cluster is unavailable.
  CIDREL_ASSIGN_OR_RETURN(const ParallelLogReader::Page* page, log_reader_.read_page());
  if (log_writer_) {
    log_writer_->write_log_entries(page->encoding);
    CIDREL_RETURN_IF_ERROR(log_writer_->flush());
  }
  return std::span(page->entries);
}

}  // namespace cidrel::bench
