#include "cli/proxy_survey.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>

#include "check/resp.h"
#include "clock/software_clock.h"
#include "config/config.h"

namespace cidrel {
namespace {

constexpr Duration kMaxClockDifference = 60s;
// For each of the login and INFO. A login may wait for other clients' slow hashes.
constexpr Duration kSurveyTimeout = 4s;

// Bounds a proxy's wall time minus the local one.
struct ClockOffset {
  Duration minimum{};
  Duration maximum{};
};

// Returns nothing for a proxy of release 0.4.0 or an earlier one, which reports no time.
Result<std::optional<ClockOffset>> measure_clock_offset(bench::BlockingClient& client) {
  constexpr ByteView kField = "\nserver_time_usec:";
  const Duration start_time = read_wall_time();
  CIDREL_ASSIGN_OR_RETURN(const ByteView reply,
                          call_proxy(client, check::encode_command({"INFO"}), 1, kSurveyTimeout));
  const size_t field_offset = reply.find(kField);
  if (field_offset == ByteView::npos) return std::nullopt;
  int64_t time_us = 0;
  std::from_chars(reply.data() + field_offset + kField.size(), reply.end(), time_us);
  return ClockOffset{time_us * 1us - read_wall_time(), time_us * 1us - start_time};
}

Result<bench::BlockingClient> create_client(bench::Endpoints credentials,
                                            const bench::ServerName& name) {
  CIDREL_ASSIGN_OR_RETURN(credentials.servers.emplace_back(), bench::resolve_server(name));
  return bench::BlockingClient(std::move(credentials));
}

}  // namespace

Error combine_errors(const std::vector<Error>& errors) {
  Error combined = errors.front();
  for (const Error& error : std::span(errors).subspan(1)) {
    combined.message += "; " + error.message;
    if (error.error_number != combined.error_number) combined.error_number = 0;
  }
  return combined;
}

Result<ByteView> call_proxy(bench::BlockingClient& client, ByteView pipeline, size_t reply_count,
                            Duration timeout) {
  const std::string address = client.get_endpoints().servers.front().address.to_string();
  Result<ByteView> reply = client.call_with_timeout(pipeline, reply_count, timeout);
  if (!reply) {
    return Error{fmt::format("{}: {}", address, reply.get_error().message),
                 reply.get_error().error_number == EXDEV ? EXDEV : 0};
  }
  const ByteView code = check::get_error_code(*reply);
  if (code.empty()) return reply;
  const bool is_transient =
      code == "TIMEOUT" || code == "OVERLOADED" || reply->starts_with("-ERR max number of clients");
  return Error{fmt::format("{}: {}", address, reply->substr(1, reply->size() - 3)),
               code == "NOSPACE" ? ENOSPC
               : is_transient    ? 0
                                 : kRefusalErrorNumber};
}

Result<ProxySurvey> survey_proxies(const bench::ClientOptions& options, std::string& cluster_id) {
  const Result<std::vector<bench::ServerName>> names = bench::list_server_names(options);
  if (!names) return Error{names.get_error().message, kRefusalErrorNumber};
  Result<bench::Endpoints> credentials = bench::load_credentials(options);
  if (!credentials) return Error{credentials.get_error().message, kRefusalErrorNumber};

  credentials->cluster_id = cluster_id;
  if (cluster_id.empty() && !options.config_path.empty()) {
    const Result<Config> config = load_config(options.config_path);
    if (!config) return Error{config.get_error().message, kRefusalErrorNumber};
    credentials->cluster_id = config->cluster_id;
  }

  ProxySurvey survey{.listed_count = names->size()};
  std::vector<Error> errors;
  Duration min_offset{};
  for (const bench::ServerName& name : *names) {
    Result<bench::BlockingClient> client = create_client(*credentials, name);
    const Result<std::optional<ClockOffset>> measurement =
        client ? measure_clock_offset(*client) : Error{client.get_error().message};
    if (!measurement) {
      errors.push_back(measurement.get_error());
      continue;
    }
    cluster_id = credentials->cluster_id = client->get_endpoints().cluster_id;
    survey.clients.push_back(*std::move(client));
    const std::optional<ClockOffset>& offset = *measurement;
    if (!offset) continue;
    ++survey.clock_count;
    min_offset = std::min(min_offset, offset->minimum);
    if (offset->maximum >= -kMaxClockDifference && offset->minimum <= kMaxClockDifference) {
      survey.clock_correction = std::min(survey.clock_correction, offset->minimum);
    } else {
      survey.contradictions.push_back(
          fmt::format("{} s {} that of {}", std::chrono::abs(offset->minimum) / 1s,
                      offset->minimum < 0s ? "ahead of" : "behind", name.address));
    }
  }
  if (survey.clients.empty()) return combine_errors(errors);
  if (!survey.is_clock_confirmed()) survey.clock_correction = min_offset;
  return survey;
}

std::string ProxySurvey::describe_contradictions() const {
  return fmt::format("the clock is {}, but the limit is {} s", fmt::join(contradictions, " and "),
                     kMaxClockDifference / 1s);
}

}  // namespace cidrel
