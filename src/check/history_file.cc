#include "check/history_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

#include "check/resp.h"

namespace cidrel::check {
namespace {

constexpr std::string_view kHistoryFormat = "cidrel-history";
constexpr std::string_view kLogFormat = "cidrel-log";
constexpr int64_t kFormatVersion = 1;
constexpr size_t kHeaderElementCount = 6;
constexpr int64_t kUnansweredElementCount = 3;
constexpr int64_t kAnsweredElementCount = 5;

Bytes encode_header(std::string_view format, const CheckOptions& options) {
  Bytes header;
  append_array_header(header, kHeaderElementCount);
  append_bulk_string(header, format);
  append_integer(header, kFormatVersion);
  for (const uint64_t value : {options.start_position.value, uint64_t{options.allows_other_clients},
                               options.dedup_retention_commands, options.id_window}) {
    append_integer(header, static_cast<int64_t>(value));
  }
  return header;
}

MonotonicTime read_time(RespReader& reader) {
  return MonotonicTime(Duration(reader.read_integer()));
}

std::optional<Attempt> read_attempt(RespReader& reader) {
  const int64_t element_count = reader.read_array_header();
  Attempt attempt;
  attempt.connection = reader.read_integer();
  attempt.send_time = read_time(reader);
  attempt.command = reader.read_value();
  if (element_count == kAnsweredElementCount) {
    attempt.receive_time = read_time(reader);
    attempt.reply = reader.read_value();
    if (attempt.receive_time < attempt.send_time) return std::nullopt;
  } else if (element_count != kUnansweredElementCount) {
    return std::nullopt;
  }
  return reader.is_ok() ? std::optional(attempt) : std::nullopt;
}

}  // namespace

RecordingWriter::RecordingWriter(const std::string& path)
    : path_(path), file_(path, std::ios::binary) {}

Result<RecordingWriter> RecordingWriter::create_history(const std::string& path,
                                                        const CheckOptions& options) {
  RecordingWriter writer(path);
  writer.file_ << encode_header(kHistoryFormat, options);
  CIDREL_RETURN_IF_ERROR(writer.flush());
  return writer;
}

Result<RecordingWriter> RecordingWriter::create_log(const std::string& path) {
  RecordingWriter writer(path);
  writer.file_ << encode_header(kLogFormat, {});
  CIDREL_RETURN_IF_ERROR(writer.flush());
  return writer;
}

void RecordingWriter::write_attempt(const Attempt& attempt) {
  buffer_.clear();
  append_array_header(buffer_,
                      attempt.reply.empty() ? kUnansweredElementCount : kAnsweredElementCount);
  append_integer(buffer_, static_cast<int64_t>(attempt.connection));
  append_integer(buffer_, attempt.send_time.time_since_epoch().count());
  buffer_.append(attempt.command);
  if (!attempt.reply.empty()) {
    append_integer(buffer_, attempt.receive_time.time_since_epoch().count());
    buffer_.append(attempt.reply);
  }
  file_ << buffer_;
}

void RecordingWriter::write_seal(MonotonicTime time) {
  buffer_.clear();
  append_integer(buffer_, time.time_since_epoch().count());
  file_ << buffer_;
}

void RecordingWriter::write_log_entries(ByteView entries) { file_ << entries; }

Status RecordingWriter::flush() {
  if (!file_ || !file_.flush()) return make_system_error(errno, "cannot write {}", path_);
  return {};
}

Result<Recording> Recording::open_history(const std::string& path) {
  return open(path, kHistoryFormat);
}

Result<Recording> Recording::open_log(const std::string& path) { return open(path, kLogFormat); }

Result<Recording> Recording::open(const std::string& path, std::string_view format) {
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error) return make_system_error(error.value(), "cannot read {}", path);
  if (size == 0) return make_error("{} is empty; expected a {} file", path, format);
  const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return make_system_error(errno, "cannot open {}", path);
  void* data = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  const int map_error = errno;
  ::close(file);
  if (data == MAP_FAILED) return make_system_error(map_error, "cannot map {}", path);

  Recording recording;
  recording.path_ = path;
  recording.mapping_ = {static_cast<const char*>(data),
                        [data, size](const char*) { ::munmap(data, size); }};
  RespReader reader({recording.mapping_.get(), size});
  reader.read_array_header();
  if (reader.read_bulk_string() != format) return make_error("{} is not a {} file", path, format);
  if (const int64_t version = reader.read_integer(); version != kFormatVersion) {
    return make_error("{} has format version {}; expected {}", path, version, kFormatVersion);
  }
  recording.options_ = {.start_position = {static_cast<uint64_t>(reader.read_integer())},
                        .allows_other_clients = reader.read_integer() != 0,
                        .dedup_retention_commands = static_cast<uint64_t>(reader.read_integer()),
                        .id_window = static_cast<uint64_t>(reader.read_integer())};
  if (!reader.is_ok()) return make_error("{} has a malformed header", path);
  recording.records_ = reader.get_remainder();
  return recording;
}

CheckReport Recording::check_history(LogSource log) const {
  HistoryChecker checker(options_);
  const Status status = feed_checker(checker, std::move(log));
  return status ? checker.finish() : checker.make_partial_report(status.get_error());
}

Status Recording::feed_checker(HistoryChecker& checker, LogSource log) const {
  LogFeeder<ByteView> feeder(checker, std::move(log));
  MonotonicTime sealed_time = MonotonicTime::min();
  RespReader reader(records_);
  while (!reader.get_remainder().empty()) {
    const ptrdiff_t offset = reader.get_remainder().data() - mapping_.get();
    if (reader.get_remainder().starts_with(':')) {
      sealed_time = std::max(sealed_time, read_time(reader));
      if (!reader.is_ok()) return make_error("{}: malformed seal at byte {}", path_, offset);
      CIDREL_RETURN_IF_ERROR(feeder.seal_and_feed(sealed_time));
      continue;
    }
    const std::optional<Attempt> attempt = read_attempt(reader);
    if (!attempt) return make_error("{}: malformed attempt at byte {}", path_, offset);
    if (attempt->send_time < sealed_time) {
      return make_error("{}: the attempt at byte {} was sent before the seal at {} ns", path_,
                        offset, sealed_time.time_since_epoch().count());
    }
    checker.add_attempt(*attempt);
  }
  return feeder.seal_and_feed(kNever);
}

LogSource Recording::get_log_source() const {
  return [entries = records_]() mutable { return std::exchange(entries, {}); };
}

Status convert_to_status(const CheckReport& report) {
  std::string findings = fmt::format("{} violations", report.violation_count);
  if (report.violation_count > 0) {
    findings += fmt::format(":\n  {}", fmt::join(report.violations, "\n  "));
  }
  if (!report.completion_status) {
    return make_error("{}\nthe check is incomplete: {} attempts against {} log entries have {}",
                      report.completion_status.get_error().message, report.attempt_count,
                      report.log_entry_count, findings);
  }
  if (report.violation_count == 0) return {};
  return make_error("the history has {}", findings);
}

}  // namespace cidrel::check
