#include <unistd.h>

#include <cstdio>
#include <thread>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/text_table.h"
#include "clock/software_clock.h"
#include "node/json_text.h"

namespace cidrel {
namespace {

using Json = nlohmann::json;

struct StatusArguments {
  std::string config_path;
  bool is_json = false;
  bool is_watching = false;
  uint64_t interval_ms = 1000;
};

struct Sample {
  MonotonicTime time;
  size_t replica_count = 0;    // They come first.
  std::vector<Json> statuses;  // Replicas, then proxies.
};

std::string format_field(const Json& status, const char* key) {
  const auto field = status.find(key);
  if (field == status.end()) return "-";
  return field->is_string() ? field->get<std::string>() : field->dump();
}

// Returns the growth per second of a node's counter, or "-" across a restart or an outage.
std::string format_rate(const Sample& previous, const Sample& current, size_t index,
                        const char* key) {
  if (index >= previous.statuses.size()) return "-";
  const Json& before = previous.statuses[index];
  const Json& after = current.statuses[index];
  if (!before.contains(key) || !after.contains(key) || before["pid"] != after["pid"]) return "-";
  const std::chrono::duration<double> interval = current.time - previous.time;
  return fmt::format("{:.0f}",
                     (after[key].get<double>() - before[key].get<double>()) / interval.count());
}

struct Column {
  const char* heading;
  const char* key;
  const char* rate_heading = nullptr;  // Set for a counter, whose rate --watch shows.
};

std::string format_nodes(const std::vector<Column>& columns, size_t begin, size_t end,
                         const Sample& current, const std::optional<Sample>& previous) {
  TextTable table(1 + end - begin);
  for (const Column& column : columns) {
    const bool has_rate = previous && column.rate_heading != nullptr;
    table[0].emplace_back(column.heading);
    if (has_rate) table[0].emplace_back(column.rate_heading);
    for (size_t index = begin; index < end; ++index) {
      std::vector<std::string>& row = table[1 + index - begin];
      row.push_back(format_field(current.statuses[index], column.key));
      if (has_rate) row.push_back(format_rate(*previous, current, index, column.key));
    }
  }
  table[0].emplace_back("HEALTH");
  for (size_t index = begin; index < end; ++index) {
    const Json& status = current.statuses[index];
    std::string health =
        is_node_ready(status)
            ? "ready"
            : fmt::format("{}: {}", is_node_reachable(status) ? "not ready" : "unreachable",
                          get_node_reason(status));
    if (is_node_ready(status) && !get_node_reason(status).empty())
      health += "; " + get_node_reason(status);
    for (const char* key : {"state_transfer", "space_warning", "space_shortage"}) {
      if (status.contains(key)) health += "; " + format_field(status, key);
    }
    if (status.contains("unlisted_address")) {
      health += "; not in this file, at " + format_field(status, "unlisted_address");
    }
    table[1 + index - begin].push_back(std::move(health));
  }
  return format_text_table(table);
}

// One node that disagrees is reported by all of its peers, so only each node's first is shown.
std::string format_mismatches(const Sample& sample) {
  std::string text;
  for (const Json& status : sample.statuses) {
    const auto mismatches = status.value("mismatches", std::vector<std::string>());
    if (!mismatches.empty()) text += fmt::format("mismatch: {}\n", mismatches.front());
  }
  return text.empty() ? text : '\n' + text;
}

std::string format_cluster(const Sample& current, const std::optional<Sample>& previous) {
  const std::vector<Column> replica_columns = {{"REPLICA", "name"},
                                               {"ZONE", "zone"},
                                               {"PID", "pid"},
                                               {"ROLE", "role"},
                                               {"STATE", "state"},
                                               {"VIEW", "view"},
                                               {"POSITION", "commit_position", "WRITES/S"},
                                               {"LAG", "lag_commands"}};
  const std::vector<Column> proxy_columns = {{"PROXY", "name"},
                                             {"ZONE", "zone"},
                                             {"PID", "pid"},
                                             {"CLIENT ADDRESS", "client_address"},
                                             {"FAST", "fast_commits", "FAST/S"},
                                             {"SLOW", "slow_commits", "SLOW/S"}};
  const size_t replica_count = current.replica_count;
  return format_nodes(replica_columns, 0, replica_count, current, previous) + '\n' +
         format_nodes(proxy_columns, replica_count, current.statuses.size(), current, previous) +
         format_mismatches(current);
}

Status show_status(const StatusArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  std::optional<Sample> previous;
  while (true) {
    Sample current{.time = read_monotonic_time()};
    std::vector<SurveyedNode> nodes = survey_cluster(*client, config, kStatusTimeout);
    std::ranges::stable_partition(nodes, &NodeConfig::is_replica, &SurveyedNode::config);
    for (SurveyedNode& node : nodes) {
      current.replica_count += node.config.is_replica();
      current.statuses.push_back(std::move(node.status));
    }
    if (arguments.is_json) {
      const Json document = {{"cluster_id", config.cluster_id}, {"nodes", current.statuses}};
      fmt::print("{}\n", format_json(document));
    } else {
      constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
      if (arguments.is_watching) fmt::print("{}", is_terminal ? kClearScreen : "\n");
      fmt::print("{}", format_cluster(current, previous));
    }
    if (std::fflush(stdout) != 0) return make_system_error(errno, "cannot write the status");
    if (!arguments.is_watching) return {};
    std::this_thread::sleep_for(current.time + 1ms * static_cast<int64_t>(arguments.interval_ms) -
                                read_monotonic_time());
    previous = std::move(current);
  }
}

}  // namespace

void register_status_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand("status", "Show the state of every node");
  auto arguments = std::make_shared<StatusArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("--json", &arguments->is_json, "Print one line of JSON");
  command.add_option("--watch", &arguments->is_watching, "Refresh until interrupted, with rates");
  command.add_option("--interval-ms", &arguments->interval_ms, "Time between refreshes")
      .restrict_to_range(10, 3'600'000);
  command.set_action([arguments] { return show_status(*arguments); });
}

}  // namespace cidrel
