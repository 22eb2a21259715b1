#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdio>
#include <system_error>

#include "cli/cli.h"
#include "state/program_identity.h"

namespace cidrel {

#define CIDREL_SUBCOMMAND(name) void register_##name##_command(CliCommand&, const CliContext&);
#include "cli/subcommands.inc"
#undef CIDREL_SUBCOMMAND

namespace {

template <typename T>
struct ValueOf {
  using Type = T;
};
template <typename T>
struct ValueOf<std::optional<T>> {
  using Type = T;
};

// No usage error quotes a value, since a misplaced password can be the value of any option.
//
// CLI11 reads "010" as octal, wraps "-1" into an unsigned value and accepts "nan".
template <typename Number>
Result<Number> parse_number(const std::string& text) {
  Number number{};
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, number);
  if (result.ec == std::errc() && result.ptr == end && std::isfinite(number)) return number;
  using Limits = std::numeric_limits<Number>;
  if (!Limits::is_integer) return make_error("expected a number");
  return make_error("expected an integer from {} to {}", Limits::min(), Limits::max());
}

template <typename Target>
CLI::Option* add_typed_option(CLI::App& app, const std::string& name, Target& target,
                              const std::string& description) {
  using Value = typename ValueOf<Target>::Type;
  if constexpr (std::is_same_v<Target, bool>) {
    return app.add_flag(name, target, description);
  } else if constexpr (std::is_same_v<Target, std::vector<std::string>>) {
    return app.add_option(name, target, description)->allow_extra_args(!name.starts_with('-'));
  } else {
    const auto store_value = [name, &target](const std::string& text) {
      if constexpr (std::is_arithmetic_v<Value>) {
        const Result<Value> number = parse_number<Value>(text);
        if (!number) throw CLI::ValidationError(name, number.get_error().message);
        target = *number;
      } else {
        target = text;
      }
    };
    CLI::Option* option = app.add_option_function<std::string>(name, store_value, description);
    if constexpr (std::is_arithmetic_v<Value>) option->type_name("NUMBER");
    if constexpr (std::is_same_v<Target, Value>) option->default_str(fmt::to_string(target));
    return option;
  }
}

// Quotes only the name of an option or a subcommand, since any other text may be a password.
void report_unknown_argument(const CLI::App& app) {
  const std::vector<std::string> arguments = app.remaining(true);
  if (arguments.empty()) return;
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  const std::string& argument = arguments.front();
  const bool is_option = argument.starts_with('-');
  if (!is_option && command->get_require_subcommand_min() == 0) {
    std::fputs(fmt::format("Too many positional arguments for '{}'\n", command->get_name()).c_str(),
               stderr);
    return;
  }
  const size_t length = is_option && !argument.starts_with("--") ? 2 : argument.find_first_of("=:");
  std::fputs(fmt::format("Unknown argument '{}'\n", argument.substr(0, length)).c_str(), stderr);
}

}  // namespace

CommandOption& CommandOption::require() {
  option_->required()->default_str("");
  return *this;
}

CommandOption& CommandOption::bind_environment_variable(const std::string& name) {
  option_->envname(name);
  return *this;
}

CommandOption& CommandOption::restrict_to_range(double minimum, double maximum) {
  const std::string range = fmt::format("{} to {}", minimum, maximum);
  const auto check_range = [=](const std::string& text) {
    const Result<double> number = parse_number<double>(text);
    if (number && *number >= minimum && *number <= maximum) return std::string();
    return fmt::format("expected a number from {}", range);
  };
  option_->check(check_range, range);
  return *this;
}

CommandOption& CommandOption::restrict_to_choices(const std::vector<std::string>& choices) {
  const std::string list = fmt::format("{{{}}}", fmt::join(choices, ","));
  const auto check_choice = [=](const std::string& text) {
    if (std::ranges::find(choices, text) != choices.end()) return std::string();
    return fmt::format("expected one of {}", list);
  };
  option_->check(check_choice, list);
  return *this;
}

CliCommand CliCommand::add_subcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(1);
  return {app_->add_subcommand(name, description)->require_subcommand(0)->fallthrough(),
          selected_action_};
}

CommandOption CliCommand::add_option(const std::string& name, OptionTarget target,
                                     const std::string& description) {
  return CommandOption(std::visit(
      [&](auto* value) { return add_typed_option(*app_, name, *value, description); }, target));
}

void CliCommand::add_config_option(std::string& path) {
  add_option("--config", &path, "Path of cluster.toml").require();
}

void CliCommand::set_action(Action action) {
  app_->callback([selected = selected_action_, action = std::move(action)] { *selected = action; });
}

// Returns the exit status. Output that was not written is a failure.
static int report_status(Status status) {
  const bool is_output_written = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
  if (status && is_output_written) return 0;
  if (status) status = make_system_error(errno, "cannot write to standard output");
  std::fputs(fmt::format("error: {}\n", status.get_error().message).c_str(), stderr);
  // No restart helps a removed member; see describe_removed_member().
  constexpr int kRemovedMemberExitStatus = 4;
  return status.get_error().error_number == EIDRM ? kRemovedMemberExitStatus : 1;
}

int run_cli(int argc, char** argv, const StateMachine& state_machine) {
  CLI::App app("A replicated command log");
  app.set_version_flag("--version", [&] {
    std::string version = "cidrel " CIDREL_VERSION;
    const ProgramFingerprint program = ProgramIdentity(state_machine).get_own_program();
    if (program != kBuiltinProgram) version += "\nprogram " + format_program(program);
    return version;
  });
  CliCommand::Action selected_action;
  CliCommand root(&app, &selected_action);
  const CliContext context{state_machine};
#define CIDREL_SUBCOMMAND(name) register_##name##_command(root, context);
#include "cli/subcommands.inc"
#undef CIDREL_SUBCOMMAND

  try {
    app.parse(argc, argv);
  } catch (const CLI::ExtrasError&) {
    report_unknown_argument(app);
    std::fputs("Run with --help for more information.\n", stderr);
    return 2;
  } catch (const CLI::RequiredError& error) {
    // CLI11 reports a misspelled subcommand or required option only as a missing one.
    report_unknown_argument(app);
    app.exit(error);
    return 2;
  } catch (const CLI::ConversionError& error) {
    // Only flags are converted by CLI11, whose message is "Could not convert: NAME = VALUE".
    const std::string message = error.what();
    app.exit(CLI::ConversionError(message.substr(0, message.find(" = ")) + " is a flag"));
    return 2;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? report_status({}) : 2;
  }
  try {
    return report_status(selected_action());
  } catch (const std::system_error& error) {  // As from fmt::print() on a full disk.
    return report_status(Error{error.what()});
  }
}

}  // namespace cidrel
