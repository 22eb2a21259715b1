#include "bench/stage_breakdown.h"

namespace cidrel::bench {
namespace {

constexpr double kTargetSampleCount = CommandTracer::kMaxTraceCount * 0.75;

using Stages = std::vector<std::pair<const char*, Duration>>;

Stages list_stages(const AttemptRecord& record, const CommandTrace& trace, bool shares_clock) {
  // Between machines only the sum of these two is meaningful.
  const Duration inbound_time = trace.arrival_time - record.send_time;
  const Duration outbound_time = record.receive_time - trace.commit_time;
  Stages stages{{"send_lag", record.send_time - record.scheduled_time}};
  if (shares_clock) {
    stages.emplace_back("to_proxy", inbound_time);
  } else {
    stages.emplace_back("client_round_trip", inbound_time + outbound_time);
  }
  stages.emplace_back("proxy_queue", trace.submit_time - trace.arrival_time);
  const Duration commit_latency = trace.commit_time - trace.submit_time;
  const Duration reply_delay = std::max(std::min(trace.reply_delay, commit_latency), 0ns);
  stages.emplace_back("replication", commit_latency - reply_delay);
  stages.emplace_back("from_replica", reply_delay);
  if (shares_clock) stages.emplace_back("to_client", outbound_time);
  return stages;
}

}  // namespace

StageBreakdown::StageBreakdown(double expected_command_count)
    : sample_interval_(1 + static_cast<uint64_t>(expected_command_count / kTargetSampleCount)) {}

void StageBreakdown::add_record(const AttemptRecord& record) {
  if (record.request.request_class != RequestClass::kWrite) return;
  const UuidText id = format_uuid(record.request.id);
  const uint64_t id_hash = compute_checksum({id.data(), id.size()});
  if (CommandTracer::is_sampled(id_hash, sample_interval_)) samples_[id_hash] = {record};
}

void StageBreakdown::add_trace(const CommandTrace& trace, uint16_t proxy, bool shares_clock) {
  const auto entry = samples_.find(trace.id_hash);
  // A retry of the write has the same hash, and comes later or through another proxy.
  if (entry == samples_.end() || entry->second.record.proxy != proxy || entry->second.trace) return;
  entry->second.trace = trace;
  shares_clock_ &= shares_clock;
}

Json StageBreakdown::compute_median_stages() const {
  std::vector<std::pair<Duration, Stages>> commands;
  for (const auto& [id_hash, sample] : samples_) {
    if (!sample.trace) continue;
    commands.emplace_back(sample.record.receive_time - sample.record.scheduled_time,
                          list_stages(sample.record, *sample.trace, shares_clock_));
  }
  Json stages = Json::object();
  if (commands.empty()) return stages;
  std::ranges::sort(commands, {}, [](const auto& command) { return command.first; });
  const size_t skipped_count = commands.size() * 45 / 100;
  const auto middle =
      std::span(commands).subspan(skipped_count, commands.size() - 2 * skipped_count);
  for (size_t index = 0; index < middle[0].second.size(); ++index) {
    Duration sum{};
    for (const auto& command : middle) sum += command.second[index].second;
    stages[middle[0].second[index].first] = convert_to_microseconds(sum / std::ssize(middle));
  }
  return stages;
}

}  // namespace cidrel::bench
