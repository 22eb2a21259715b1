#include "node/metrics_endpoint.h"

#include <unistd.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "node/prometheus_text.h"
#include "os/resource_usage.h"

namespace cidrel {
namespace {

constexpr Duration kLoopTimeout = 1s;

void report_process_metrics(MetricSink& sink) {
  if (const std::optional<ProcessUsage> usage = read_process_usage(getpid())) {
    sink.add_gauge({"process_resident_bytes", "Resident memory of the process."},
                   static_cast<double>(usage->resident_bytes));
  }
  sink.add_counter({"process_cpu_seconds_total", "Whole seconds of CPU time of all threads."},
                   std::clock() / CLOCKS_PER_SEC);
}

PlainTextResponse describe_stall(const Error& error) { return {503, error.message + '\n'}; }

PlainTextResponse handle_request(NodeRuntime& runtime, const NodeConfig& node,
                                 std::string_view path) {
  if (path != "/metrics" && path != "/healthz" && path != "/readyz") {
    return {404, "the paths are /metrics, /healthz and /readyz\n"};
  }
  const Result<nlohmann::json> status = runtime.fetch_status(kLoopTimeout);
  if (!status) return describe_stall(status.get_error());
  const bool is_ready = status->value("ready", false);
  if (path == "/readyz" && !is_ready) return {503, status->value("reason", "") + '\n'};
  if (path != "/metrics") return {200, "ok\n"};

  // The configuration restricts these labels to characters that need no escaping.
  PrometheusText text(fmt::format(R"(cluster_id="{}",node="{}",zone="{}")",
                                  runtime.get_config().cluster_id, node.name, node.zone));
  if (const Status result = runtime.fetch_metrics(text, kLoopTimeout); !result) {
    return describe_stall(result.get_error());
  }
  text.add_gauge({"ready", "1 while the node serves.",
                  node.is_replica() ? R"(kind="replica")" : R"(kind="proxy")"},
                 is_ready ? 1 : 0);
  report_process_metrics(text);
  return {200, text.format_text()};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_metrics_endpoint(NodeRuntime& runtime) {
  const NodeConfig& node = runtime.get_node_config();
  if (node.metrics_address.empty()) return nullptr;
  return HttpServer::start(node.metrics_address, [&runtime, node](std::string_view path) {
    return handle_request(runtime, node, path);
  });
}

}  // namespace cidrel
