#include <algorithm>
#include <charconv>

#include "cli/command.h"
#include "config/config.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"
#include "node/admin_client.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

struct DeclareArchiveArguments {
  std::string config_path;
  std::optional<std::string> log_id;
  std::optional<std::string> own_range;
  std::optional<std::string> absent_range;
};

std::optional<Position> parse_position(std::string_view text) {
  Position position;
  const auto parsed = std::from_chars(text.begin(), text.end(), position.value);
  const bool is_valid = parsed.ec == std::errc() && parsed.ptr == text.end() &&
                        position != Position() && position < kMaxPosition;
  return is_valid ? std::optional(position) : std::nullopt;
}

Result<PositionRange> parse_range(std::string_view option_name, std::string_view text) {
  if (const size_t index = text.find('-'); index != std::string_view::npos) {
    const std::optional<Position> first = parse_position(text.substr(0, index));
    const std::optional<Position> last = parse_position(text.substr(index + 1));
    if (first && last && *first <= *last) return PositionRange{*first, *last};
  }
  return make_error("{} is {:?}, expected the positions FIRST-LAST with 1 <= FIRST <= LAST",
                    option_name, text);
}

Status audit_declaration(const Config& config, const std::string& declaration) {
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  const auto answers =
      client->call_all(config.replicas, "declare_archive", {{"detail", declaration}}, 1s);
  if (std::ranges::any_of(answers, &Result<nlohmann::json>::is_ok)) return {};
  return make_error("no replica of {} has recorded it", config.path);
}

Status run_declare_archive(const DeclareArchiveArguments& arguments) {
  const bool is_own = arguments.own_range.has_value();
  if (is_own == arguments.absent_range.has_value())
    return make_error("expected either --own or --absent");
  CIDREL_ASSIGN_OR_RETURN(
      const PositionRange range,
      parse_range(is_own ? "--own" : "--absent",
                  arguments.own_range.value_or(arguments.absent_range.value_or(""))));
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(
      const uint64_t log_id,
      declare_archived_range(*file_system, config.history.archive, config.cluster_id,
                             arguments.log_id,
                             is_own ? ForkKind::kOwnRange : ForkKind::kAbsentRange, range,
                             fmt::format("declare-{}", generate_random_integer())));
  const std::string declaration =
      fmt::format("declared the positions {} to {} of the archived log {:016x} as {}", range.first,
                  range.last, log_id, is_own ? "its own" : "intentionally absent");
  fmt::print("{}\n", declaration);
  // A restore may need the declaration after the replicas and their keys are lost.
  if (const Status status = audit_declaration(config, declaration); !status)
    fmt::print(stderr, "warning: it has no audit event: {}\n", status.get_error().message);
  return {};
}

}  // namespace

void register_declare_archive_command(CliCommand& root, const CliContext& /*context*/) {
  CliCommand command = root.add_subcommand(
      "declare-archive", "Declare archived positions as the log's own, or as absent");
  auto arguments = std::make_shared<DeclareArchiveArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("--own", &arguments->own_range,
                     "FIRST-LAST: serve these entries of release 0.2.0 or earlier without proof");
  command.add_option("--absent", &arguments->absent_range,
                     "FIRST-LAST: answer TRIMMED for these positions, which the archive lacks");
  command.add_option("--log-id", &arguments->log_id, "The log, if the archive has several");
  command.set_action([arguments] { return run_declare_archive(*arguments); });
}

}  // namespace cidrel
