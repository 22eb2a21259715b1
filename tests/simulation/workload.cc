#include "simulation/workload.h"

#include "check/resp.h"

namespace cidrel::simulation {
namespace {

// Reads a few more pages on the same connection, as a consumer does.
void continue_log_read(const Attempt& attempt, std::deque<Bytes>& commands) {
  check::RespReader reader(attempt.command);
  std::vector<ByteView> words(reader.read_array_header());
  for (ByteView& word : words) word = reader.read_bulk_string();
  if (words[0] != "LOG.READ") return;
  const int64_t count = std::stoll(Bytes(words[2]));
  const int64_t entry_count = check::RespReader(attempt.reply).read_array_header();
  if (entry_count == 0 || count == 1) return;
  const std::string next_from = std::to_string(std::stoll(Bytes(words[1])) + entry_count);
  const std::string next_count = std::to_string(count / 2);
  words[1] = next_from;
  words[2] = next_count;
  check::append_command(commands.emplace_back(), words);
}

}  // namespace

Workload::Workload(Cluster& cluster, const WorkloadOptions& options)
    : cluster_(cluster),
      world_(cluster.get_world()),
      options_(options),
      generator_(world_.get_random(), options.mix),
      clients_(options.client_count) {
  close_timed_out_connections();
}

void Workload::start() {
  is_running_ = true;
  for (Client& client : clients_) schedule_send(client, {});
}

void Workload::stop() {
  is_running_ = false;
  cluster_.require("the pending replies", [this] { return pending_count_ == 0; });
}

void Workload::change_namespace() {
  generator_.change_namespace();
  for (Client& client : clients_) client.retries.clear();
}

bool Workload::require_progress(uint64_t count, Duration timeout) {
  const uint64_t target = acknowledged_count_ + count;
  return cluster_.require(
      fmt::format("{} commits", count), [&] { return acknowledged_count_ >= target; }, timeout);
}

Duration Workload::measure_longest_gap(Duration duration) {
  longest_gap_ = {};
  last_acknowledgement_time_ = world_.get_time();
  world_.run_for(duration);
  return std::max(longest_gap_, world_.get_time() - last_acknowledgement_time_);
}

void Workload::schedule_send(Client& client, Duration delay) {
  if (std::exchange(client.is_send_scheduled, true)) return;
  Random& random = world_.get_random();
  delay += random.draw_exponential(options_.think_time);
  const Duration phase = (world_.get_elapsed_time() + delay) % options_.burst_period;
  if (phase > options_.burst_length) {
    delay += options_.burst_period - phase + random.draw_exponential(options_.think_time);
  }
  world_.get_scheduler().schedule_after(delay, [this, &client] {
    client.is_send_scheduled = false;
    if (is_running_) send_commands(client);
  });
}

void Workload::send_commands(Client& client) {
  if (client.connection && client.connection->pending_attempts.empty() &&
      (std::exchange(client.prefers_other_proxy, false) ||
       (client.proxy->get_host_mask() & allowed_proxies_) == 0)) {
    client.proxy->close_connection(*client.connection);
  }
  if (!client.connection || !client.connection->is_open) connect(client);
  if ((client.proxy->get_host_mask() & allowed_proxies_) == 0) return;
  if (!client.connection->is_open) return schedule_send(client, 1ms);
  Random& random = world_.get_random();
  uint64_t depth = random.draw_between(1, options_.max_pipeline_depth);
  if (options_.read_burst_probability > 0 && client.retries.empty() &&
      random.draw_chance(options_.read_burst_probability)) {
    depth = random.draw_log_uniform(10, 100);
    client.retries.assign(depth, generator_.draw_hold_read());
  }
  while (client.connection->pending_attempts.size() < depth) {
    if (client.retries.empty()) client.retries.push_back(generator_.draw_command());
    ++pending_count_;
    cluster_.send_command(*client.proxy, *client.connection, std::move(client.retries.front()));
    client.retries.pop_front();
  }
}

void Workload::connect(Client& client) {
  do {
    client.proxy = &world_.get_random().draw_element(cluster_.get_proxies());
  } while ((client.proxy->get_host_mask() & allowed_proxies_) == 0);
  client.connection = cluster_.open_connection(*client.proxy);
  client.connection->handle_finish = [this, &client](const Attempt& attempt) {
    handle_finish(client, attempt);
  };
}

void Workload::handle_finish(Client& client, const Attempt& attempt) {
  --pending_count_;
  const ByteView error_code = check::get_error_code(attempt.reply);
  if (error_code == "ERR" && cluster_.is_error_expected(attempt)) return schedule_send(client, {});
  if (error_code == "ERR" || error_code == "TRIMMED") {
    world_.report_violation("{} returned {}", check::describe_value(attempt.command),
                            attempt.reply);
  }
  if (attempt.reply.empty() ||
      (!error_code.empty() && error_code != "IDCONFLICT" && error_code != "FORGOTTEN")) {
    if (!world_.get_random().draw_chance(options_.abandon_probability)) {
      client.retries.push_back(attempt.command);
    }
    client.prefers_other_proxy = world_.get_random().draw_chance(0.5);
    return schedule_send(client, error_code.empty() ? 0ms : 1ms);
  }
  continue_log_read(attempt, client.retries);
  ++acknowledged_count_;
  longest_gap_ = std::max(longest_gap_, attempt.receive_time - last_acknowledgement_time_);
  last_acknowledgement_time_ = attempt.receive_time;
  if (acknowledgement_observer_) acknowledgement_observer_();
  schedule_send(client, {});
}

void Workload::close_timed_out_connections() {
  for (Client& client : clients_) {
    if (!client.connection || client.connection->pending_attempts.empty()) continue;
    const MonotonicTime send_time = client.connection->pending_attempts.front()->send_time;
    if (world_.get_time() - send_time > options_.client_timeout) {
      client.proxy->close_connection(*client.connection);
    }
  }
  world_.get_scheduler().schedule_after(options_.client_timeout / 4,
                                        [this] { close_timed_out_connections(); });
}

}  // namespace cidrel::simulation
