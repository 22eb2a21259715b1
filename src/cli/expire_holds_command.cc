#include <algorithm>
#include <csignal>
#include <cstdio>
#include <set>
#include <thread>

#include "check/resp.h"
#include "cli/client_options.h"
#include "cli/proxy_survey.h"
#include "clock/software_clock.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

// The error number if the local wall clock must not be used.
constexpr int kWrongClockErrorNumber = ETIME;

// As Unix seconds, the ticks between these two are before September 2001. They are the present in
// units such as weeks, days, minutes or YYYYMMDD, so their holds may not be due.
constexpr uint64_t kMaxImmediateTick = 999;  // Clients use 0 or 1 to make a hold due at once.
constexpr uint64_t kMinUnixTick = 1'000'000'000;

// Unlike fmt::print(), it does not throw if the log is unwritable, which must not end the process.
void print_line(std::FILE* file, const std::string& line) {
  std::ignore = std::fputs((line + '\n').c_str(), file);
  std::ignore = std::fflush(file);
}

struct ExpiryArguments {
  bench::ClientOptions client;
  uint64_t holds_per_second = 120'000;
  bool exits_when_idle = false;
};

// Reads Unix seconds, and fails once the wall clock has jumped against the monotonic one.
class TickSource {
 public:
  Result<uint64_t> read_tick(Duration correction) {
    constexpr Duration kMaxJump = 2s;
    const Reading previous = std::exchange(reading_, Reading());
    const Duration forward_jump = reading_.get_min_offset() - previous.get_max_offset();
    const Duration backward_jump = previous.get_min_offset() - reading_.get_max_offset();
    if (std::max(forward_jump, backward_jump) <= kMaxJump)
      return static_cast<uint64_t>(std::max(reading_.wall_time + correction, 0ns) / 1s);
    return Error{
        fmt::format("the clock has jumped {} by {} s", forward_jump > kMaxJump ? "forward" : "back",
                    std::max(forward_jump, backward_jump) / 1s),
        kWrongClockErrorNumber};
  }

 private:
  // Two monotonic readings bracket the wall time, so a pause of the process is no jump.
  struct Reading {
    MonotonicTime start_time = read_monotonic_time();
    Duration wall_time = read_wall_time();
    MonotonicTime end_time = read_monotonic_time();

    Duration get_min_offset() const { return wall_time - end_time.time_since_epoch(); }
    Duration get_max_offset() const { return wall_time - start_time.time_since_epoch(); }
  };

  Reading reading_;
};

// Each round is one pipeline: it expires the holds that the last round listed, and lists the next.
class HoldExpirer {
 public:
  // With a retention limit, replicas keep the IDs of the holds that the last 131,072 writes have
  // closed in memory. With 64 for each write, that would be about 500 MiB.
  static constexpr size_t kHoldsPerCommand = 8;
  static constexpr size_t kMinHoldsPerRound = 64;
  static constexpr size_t kMaxHoldsPerRound = 1000;

  size_t get_due_count() const { return due_ids_.size(); }
  // False if a longer list may have due holds behind the skipped ones.
  bool is_idle() const { return due_ids_.empty() && !has_unlisted_holds_; }
  uint64_t get_released_count() const { return released_count_; }
  // True if the next round has writes, and no earlier write has been accepted.
  bool is_first_expiry_pending() const { return !due_ids_.empty() && !has_accepted_expiry_; }
  // Holds that stay due although LEDGER.EXPIRE has declined them, as after an extension has erased
  // their account. Rounds skip them until retry_stuck_holds().
  size_t get_stuck_count() const { return stuck_ids_.size(); }
  void retry_stuck_holds() { stuck_ids_.clear(); }
  // Listed holds with a tick between kMaxImmediateTick and kMinUnixTick. No round releases them.
  size_t get_invalid_tick_count() const { return invalid_tick_count_; }

  // After a failure, the next call repeats the same pipeline.
  Status run_round(bench::BlockingClient& client, Duration timeout, uint64_t tick,
                   size_t next_count) {
    if (pipeline_.empty()) encode_pipeline(tick, next_count);
    const size_t write_count = (due_ids_.size() + kHoldsPerCommand - 1) / kHoldsPerCommand;
    CIDREL_ASSIGN_OR_RETURN(const ByteView replies,
                            call_proxy(client, pipeline_, write_count + 3, timeout));
    pipeline_.clear();
    has_accepted_expiry_ |= write_count > 0;
    const std::vector<Bytes> expired_ids = std::exchange(due_ids_, {});

    check::RespReader reader(replies);
    const auto skip_position_and_status = [&] {
      reader.read_array_header();
      reader.read_integer();
      reader.read_bulk_string();
    };
    Bytes flags;
    for (size_t index = 0; index < write_count; ++index) {
      skip_position_and_status();
      flags += reader.read_bulk_string();
    }
    released_count_ += std::ranges::count(flags, '1');
    std::set<Bytes, std::less<>> declined_ids = std::exchange(stuck_ids_, {});
    for (size_t index = 0; index < std::min(flags.size(), expired_ids.size()); ++index) {
      if (flags[index] == '0') declined_ids.insert(expired_ids[index]);
    }
    const auto read_hold_ids = [&] {
      skip_position_and_status();
      std::vector<ByteView> ids;
      for (int64_t count = reader.read_array_header(); count > 0 && reader.is_ok(); --count)
        ids.push_back(reader.read_bulk_string());
      return ids;
    };
    const std::vector<ByteView> listed_ids = read_hold_ids();
    std::vector<ByteView> immediate_ids = read_hold_ids();
    std::vector<ByteView> low_tick_ids = read_hold_ids();
    std::ranges::sort(immediate_ids);
    std::ranges::sort(low_tick_ids);
    invalid_tick_count_ = 0;
    for (const ByteView id : listed_ids) {
      // Holds that were opened between the reads may have displaced `id` from a full list.
      const bool may_have_low_tick =
          low_tick_ids.size() == list_limit_ || std::ranges::binary_search(low_tick_ids, id);
      if (may_have_low_tick && !std::ranges::binary_search(immediate_ids, id)) {
        ++invalid_tick_count_;
      } else if (declined_ids.contains(id)) {
        stuck_ids_.emplace(id);
      } else {
        due_ids_.emplace_back(id);
      }
    }
    has_unlisted_holds_ = listed_ids.size() == list_limit_ && list_limit_ < kMaxHoldsPerRound;
    if (reader.is_ok()) return {};
    due_ids_.clear();
    return make_error("malformed replies of {} bytes", replies.size());
  }

 private:
  void encode_pipeline(uint64_t tick, size_t next_count) {
    const std::string tick_text = std::to_string(tick);
    for (size_t offset = 0; offset < due_ids_.size(); offset += kHoldsPerCommand) {
      const std::string request_id = fmt::format("{}:{}", request_id_prefix_, ++request_count_);
      std::vector<ByteView> words = {"LEDGER.EXPIRE", request_id, tick_text};
      words.insert(words.end(), &due_ids_[offset],
                   due_ids_.data() + std::min(offset + kHoldsPerCommand, due_ids_.size()));
      check::append_command(pipeline_, words);
    }
    list_limit_ = std::min(next_count + stuck_ids_.size() + invalid_tick_count_, kMaxHoldsPerRound);
    for (const uint64_t max_tick : {tick, kMaxImmediateTick, kMinUnixTick - 1}) {
      pipeline_ += check::encode_command(
          {"LEDGER.DUEHOLDS", std::to_string(max_tick), std::to_string(list_limit_)});
    }
  }

  const std::string request_id_prefix_ =
      fmt::format("expire:{:016x}{:016x}", generate_random_integer(), generate_random_integer());
  uint64_t request_count_ = 0;
  uint64_t released_count_ = 0;
  size_t list_limit_ = 0;  // The count of the last LEDGER.DUEHOLDS.
  size_t invalid_tick_count_ = 0;
  bool has_unlisted_holds_ = false;
  bool has_accepted_expiry_ = false;
  std::vector<Bytes> due_ids_;
  std::set<Bytes, std::less<>> stuck_ids_;
  Bytes pipeline_;  // Of the round that has yet to succeed, or empty.
};

// Runs rounds through the proxies of a ProxySurvey, which it repeats once all of them have failed.
class ExpirySession {
 public:
  explicit ExpirySession(const ExpiryArguments& arguments) : arguments_(arguments) {}

  const HoldExpirer& get_expirer() const { return expirer_; }
  const ProxySurvey& get_survey() const { return survey_; }
  bool has_reached_cluster() const { return !cluster_id_.empty(); }

  // An Error has kWrongClockErrorNumber, the number of survey_proxies(), or one that every proxy
  // of the survey has given.
  Status run_round(size_t next_count) {
    if (survey_.clients.empty() || read_monotonic_time() >= next_survey_time_)
      CIDREL_RETURN_IF_ERROR(repeat_survey());
    std::vector<Error> errors;
    for (; !survey_.clients.empty(); survey_.clients.erase(survey_.clients.begin())) {
      CIDREL_ASSIGN_OR_RETURN(const uint64_t tick, ticks_.read_tick(clock_correction_));
      const Status status = expirer_.run_round(survey_.clients.front(), timeout_, tick, next_count);
      if (status) {
        timeout_ = kFirstTimeout;
        return {};
      }
      errors.push_back(status.get_error());
    }
    timeout_ = std::min(2 * timeout_, kMaxTimeout);
    Error error = combine_errors(errors);
    // A proxy that is down now may accept the round later.
    if (error.error_number == kRefusalErrorNumber && errors.size() < survey_.listed_count &&
        !arguments_.exits_when_idle) {
      error.error_number = 0;
    }
    return error;
  }

 private:
  Status repeat_survey() {
    survey_ = {};
    CIDREL_ASSIGN_OR_RETURN(survey_, survey_proxies(arguments_.client, cluster_id_));
    const MonotonicTime now = read_monotonic_time();
    if (now >= next_survey_time_) expirer_.retry_stuck_holds();
    // A proxy that is silent now may have contradicted the clock, or would.
    const bool is_incomplete =
        !survey_.is_clock_confirmed() && survey_.clients.size() < survey_.listed_count;
    clock_correction_ = std::min(survey_.clock_correction, is_incomplete ? clock_correction_ : 0ns);
    const size_t contradiction_count = survey_.contradictions.size();
    const bool is_undecided =
        is_incomplete || (contradiction_count > 0 && !survey_.is_clock_confirmed());
    next_survey_time_ = now + (is_undecided ? kUndecidedSurveyInterval : kSurveyInterval);
    // Once the clock is confirmed, TickSource watches it, and a difference is the proxies' error.
    was_clock_confirmed_ |= survey_.is_clock_confirmed();
    const bool is_refuted = arguments_.exits_when_idle
                                ? contradiction_count >= survey_.count_agreeing_proxies()
                                : 2 * contradiction_count > survey_.listed_count;
    if (was_clock_confirmed_ || contradiction_count == 0 || !is_refuted) return {};
    return Error{survey_.describe_contradictions(), kWrongClockErrorNumber};
  }

  static constexpr Duration kSurveyInterval = 600s;
  // A proxy with a slow clock delays every expiry until a majority outvotes it.
  static constexpr Duration kUndecidedSurveyInterval = 5s;
  // A paused proxy is left after the first timeout. The others are for a slow cluster.
  static constexpr Duration kFirstTimeout = 2s;
  static constexpr Duration kMaxTimeout = 16s;

  const ExpiryArguments& arguments_;
  bool was_clock_confirmed_ = false;
  std::string cluster_id_;
  ProxySurvey survey_;
  Duration clock_correction_{};
  MonotonicTime next_survey_time_;
  Duration timeout_ = kFirstTimeout;
  TickSource ticks_;
  HoldExpirer expirer_;
};

// Decides which failed rounds end the process, and reports the others.
class FailurePolicy {
 public:
  explicit FailurePolicy(bool exits_when_idle) : exits_when_idle_(exits_when_idle) {}

  // Rounds without a due hold only read, so they do not show that the user's role allows an expiry.
  void record_success(bool is_first_expiry_pending) {
    is_refusal_fatal_ = is_first_expiry_pending;
    failure_start_time_ = kNever;
  }
  Status handle_failure(const Error& error, bool has_reached_cluster) {
    const MonotonicTime now = read_monotonic_time();
    failure_start_time_ = std::min(failure_start_time_, now);
    const int number = error.error_number;
    // Later refusals pass, as when a changed password reaches the proxies before its file.
    if (number == kWrongClockErrorNumber || number == EXDEV ||
        (number == kRefusalErrorNumber && is_refusal_fatal_) ||
        (exits_when_idle_ && (!has_reached_cluster || number == ENOSPC ||
                              now - failure_start_time_ > kMaxSingleRunOutage))) {
      return error;
    }
    print_warning(error.message);
    return {};
  }
  void print_warning(std::string_view message) {
    const MonotonicTime now = read_monotonic_time();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    print_line(stderr, fmt::format("warning: {}", message));
  }

 private:
  static constexpr Duration kMaxSingleRunOutage = 60s;
  static constexpr Duration kWarningInterval = 10s;

  bool exits_when_idle_;
  bool is_refusal_fatal_ = true;  // For the first login and the first expiry.
  MonotonicTime failure_start_time_ = kNever;
  MonotonicTime next_warning_time_;
};

Status expire_holds(const ExpiryArguments& arguments) {
  constexpr Duration kIdleDelay = 250ms;
  constexpr Duration kReportInterval = 5s;
  ExpirySession session(arguments);
  const HoldExpirer& expirer = session.get_expirer();
  FailurePolicy failures(arguments.exits_when_idle);
  const Duration time_per_hold = Duration(1s) / static_cast<int64_t>(arguments.holds_per_second);
  const size_t max_count = std::min(HoldExpirer::kMaxHoldsPerRound, arguments.holds_per_second);
  const size_t min_count = std::min(HoldExpirer::kMinHoldsPerRound, max_count);
  const Duration max_round_duration = time_per_hold * static_cast<int64_t>(max_count);
  // The rate allows the holds that have been listed so far by this time.
  MonotonicTime paced_time = read_monotonic_time();
  MonotonicTime report_time = paced_time;
  for (uint64_t reported_count = 0;;) {
    // A round delays the commands behind it, so it is the smallest that sustains the rate.
    const MonotonicTime now = read_monotonic_time();
    paced_time = std::clamp(paced_time, now - max_round_duration, now);
    const Status status =
        session.run_round(std::max<size_t>((now - paced_time) / time_per_hold, min_count));
    if (!status) {
      CIDREL_RETURN_IF_ERROR(
          failures.handle_failure(status.get_error(), session.has_reached_cluster()));
      std::this_thread::sleep_for(kIdleDelay);
      continue;
    }
    const bool is_idle = expirer.is_idle();
    failures.record_success(expirer.is_first_expiry_pending());
    if (!session.get_survey().contradictions.empty())
      failures.print_warning(session.get_survey().describe_contradictions());
    if (expirer.get_stuck_count() > 0) {
      failures.print_warning(fmt::format("LEDGER.EXPIRE does not release {} holds that are due",
                                         expirer.get_stuck_count()));
    }

    const bool is_finished = is_idle && arguments.exits_when_idle;
    if (is_finished || (expirer.get_released_count() > reported_count && now >= report_time)) {
      reported_count = expirer.get_released_count();
      report_time = now + kReportInterval;
      print_line(stdout, fmt::format("released {} holds in total", reported_count));
    }
    if (expirer.get_invalid_tick_count() > 0) {
      const Error error = make_error(
          "at least {} holds stay open, because an EXPIRESAT from {} to {} is not in Unix seconds; "
          "correct it with LEDGER.ADJUSTHOLD, or use LEDGER.EXPIRE with a tick in your unit",
          expirer.get_invalid_tick_count(), kMaxImmediateTick + 1, kMinUnixTick - 1);
      if (is_finished) return error;
      failures.print_warning(error.message);
    }
    if (is_finished) return {};
    paced_time = is_idle
                     ? read_monotonic_time() + kIdleDelay
                     : paced_time + time_per_hold * static_cast<int64_t>(expirer.get_due_count());
    std::this_thread::sleep_for(paced_time - read_monotonic_time());
  }
}

Status run_expiry(const ExpiryArguments& arguments) {
  constexpr int kWrongClockExitStatus = 3;
  // The process has no state, so it may end at any moment.
  for (const int signal : {SIGINT, SIGTERM})
    std::ignore = std::signal(signal, [](int) { std::_Exit(0); });
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // TcpStream requires it.
  Status status = expire_holds(arguments);
  if (status || status.get_error().error_number != kWrongClockErrorNumber) return status;
  print_line(stderr,
             fmt::format(
                 "error: {}; check it before restarting, because a fast clock releases holds early",
                 status.get_error().message));
  std::_Exit(kWrongClockExitStatus);
}

}  // namespace

void register_expire_holds_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand(
      "expire-holds", "Release the holds whose EXPIRESAT, in Unix seconds, has passed");
  auto arguments = std::make_shared<ExpiryArguments>();
  add_client_options(command, arguments->client);
  command.add_option("--rate", &arguments->holds_per_second, "The most holds to release per second")
      .restrict_to_range(1, 1e7);
  command.add_option("--once", &arguments->exits_when_idle, "Exit as soon as no hold is due");
  command.set_action([arguments] { return run_expiry(*arguments); });
}

}  // namespace cidrel
