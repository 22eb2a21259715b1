#include <algorithm>
#include <csignal>
#include <thread>

#include "bench/blocking_client.h"
#include "check/resp.h"
#include "cli/client_options.h"
#include "clock/software_clock.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

struct ExpiryArguments {
  bench::ClientOptions client;
  uint64_t holds_per_second = 120'000;
  bool exits_when_idle = false;
};

// Reads Unix seconds, and fails once the wall clock has jumped against the monotonic one.
class TickSource {
 public:
  Result<uint64_t> read_tick() {
    constexpr Duration kMaxJump = 2s;
    const Reading previous = std::exchange(reading_, Reading());
    const Duration forward_jump = reading_.get_min_offset() - previous.get_max_offset();
    const Duration backward_jump = previous.get_min_offset() - reading_.get_max_offset();
    if (std::max(forward_jump, backward_jump) <= kMaxJump)
      return static_cast<uint64_t>(reading_.wall_time / 1s);
    return make_error(
        "the clock has jumped {} by {} s; check it before restarting, because a fast clock "
        "releases holds early",
        forward_jump > kMaxJump ? "forward" : "back", std::max(forward_jump, backward_jump) / 1s);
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
  static constexpr size_t kHoldsPerCommand = 64;
  static constexpr size_t kMaxHoldsPerRound = 1000;

  explicit HoldExpirer(bench::Endpoints endpoints) : client_(std::move(endpoints)) {}

  size_t get_due_count() const { return due_ids_.size(); }
  uint64_t get_released_count() const { return released_count_; }

  // An Error with EAGAIN may pass.
  Status run_round(uint64_t tick, size_t next_count) {
    const std::string tick_text = std::to_string(tick);
    const std::vector<Bytes> ids = std::exchange(due_ids_, {});
    Bytes pipeline;
    size_t write_count = 0;
    for (size_t offset = 0; offset < ids.size(); offset += kHoldsPerCommand, ++write_count) {
      const std::string request_id = fmt::format("{}:{}", request_id_prefix_, ++request_count_);
      std::vector<ByteView> words = {"LEDGER.EXPIRE", request_id, tick_text};
      words.insert(words.end(), &ids[offset],
                   ids.data() + std::min(offset + kHoldsPerCommand, ids.size()));
      check::append_command(pipeline, words);
    }
    pipeline += check::encode_command({"LEDGER.DUEHOLDS", tick_text, std::to_string(next_count)});
    CIDREL_ASSIGN_OR_RETURN(const check::Attempt attempt, client_.call(pipeline, write_count + 1));

    check::RespReader reader(attempt.reply);
    const auto skip_position_and_status = [&] {
      reader.read_array_header();
      reader.read_integer();
      reader.read_bulk_string();
    };
    for (size_t index = 0; index < write_count; ++index) {
      skip_position_and_status();
      released_count_ += std::ranges::count(reader.read_bulk_string(), '1');
    }
    skip_position_and_status();
    for (int64_t count = reader.read_array_header(); count > 0 && reader.is_ok(); --count)
      due_ids_.emplace_back(reader.read_bulk_string());
    if (reader.is_ok()) return {};
    return make_error("malformed reply {}", check::describe_string(attempt.reply));
  }

 private:
  bench::BlockingClient client_;
  const std::string request_id_prefix_ =
      fmt::format("expire:{:016x}{:016x}", generate_random_integer(), generate_random_integer());
  uint64_t request_count_ = 0;
  uint64_t released_count_ = 0;
  std::vector<Bytes> due_ids_;
};

Status run_expiry(const ExpiryArguments& arguments) {
  constexpr Duration kIdleDelay = 250ms;
  constexpr Duration kReportInterval = 5s;
  // The process has no state, so it may end at any moment.
  for (const int signal : {SIGINT, SIGTERM})
    std::ignore = std::signal(signal, [](int) { std::_Exit(0); });
  CIDREL_ASSIGN_OR_RETURN(bench::Endpoints endpoints, bench::resolve_endpoints(arguments.client));
  HoldExpirer expirer(std::move(endpoints));
  TickSource ticks;
  const Duration time_per_hold = Duration(1s) / static_cast<int64_t>(arguments.holds_per_second);
  const Duration max_round_duration = time_per_hold * int64_t{HoldExpirer::kMaxHoldsPerRound};
  // The rate allows the holds that have been listed so far by this time.
  MonotonicTime paced_time = read_monotonic_time();
  MonotonicTime report_time = paced_time;
  for (uint64_t reported_count = 0;;) {
    CIDREL_ASSIGN_OR_RETURN(const uint64_t tick, ticks.read_tick());
    // A round delays the commands behind it, so it is the smallest that sustains the rate.
    const MonotonicTime now = read_monotonic_time();
    paced_time = std::clamp(paced_time, now - max_round_duration, now);
    Status status = expirer.run_round(
        tick, std::max<size_t>((now - paced_time) / time_per_hold, HoldExpirer::kHoldsPerCommand));
    if (!status && (status.get_error().error_number != EAGAIN || arguments.exits_when_idle))
      return status;
    if (!status) fmt::print(stderr, "warning: {}\n", status.get_error().message);

    const bool is_idle = expirer.get_due_count() == 0;
    const bool is_finished = is_idle && arguments.exits_when_idle;
    if (is_finished || (expirer.get_released_count() > reported_count && now >= report_time)) {
      reported_count = expirer.get_released_count();
      report_time = now + kReportInterval;
      fmt::print("released {} holds in total\n", reported_count);
      std::ignore = std::fflush(stdout);
    }
    if (is_finished) return {};
    paced_time = is_idle
                     ? read_monotonic_time() + kIdleDelay
                     : paced_time + time_per_hold * static_cast<int64_t>(expirer.get_due_count());
    std::this_thread::sleep_for(paced_time - read_monotonic_time());
  }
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
