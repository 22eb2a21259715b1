#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

// A narrow view of CLI11, which takes about 10 s to compile in each file that includes it.
//
//   void register_example_command(CliCommand& root, const CliContext&) {
//     CliCommand command = root.add_subcommand("example", "Shows the pattern");
//     auto arguments = std::make_shared<Arguments>();
//     command.add_config_option(arguments->config_path);
//     command.add_option("--rate", &arguments->rate, "Commands per second");
//     command.add_option("node", &arguments->node, "A positional argument").require();
//     command.set_action([arguments]() -> Status { return run_example(*arguments); });
//   }

namespace cidrel {

class StateMachine;

// What the program's main function supplied.
struct CliContext {
  const StateMachine& state_machine;
};

class CommandOption {
 public:
  explicit CommandOption(CLI::Option* option) : option_(option) {}

  CommandOption& require();
  // The variable `name` supplies the value if the command line lacks the option.
  CommandOption& bind_environment_variable(const std::string& name);
  CommandOption& restrict_to_range(double minimum, double maximum);
  CommandOption& restrict_to_choices(const std::vector<std::string>& choices);

 private:
  CLI::Option* option_;
};

// Where an option's value is stored. The initial value is the default that --help shows. A bool
// makes a flag; a vector makes a repeatable option, or a list of positional arguments.
using OptionTarget = std::variant<bool*, std::string*, uint32_t*, uint64_t*, int64_t*, double*,
                                  std::optional<std::string>*, std::optional<uint64_t>*,
                                  std::optional<double>*, std::vector<std::string>*>;

// A handle to a command or subcommand.
class CliCommand {
 public:
  using Action = std::function<Status()>;

  // Parsing stores the action of the chosen subcommand in `selected_action`.
  CliCommand(CLI::App* app, Action* selected_action)
      : app_(app), selected_action_(selected_action) {}

  // A command with subcommands requires one of them. Its own options may precede or follow it.
  CliCommand add_subcommand(const std::string& name, const std::string& description);
  // A `name` without leading dashes is positional. `target` must outlive the action.
  CommandOption add_option(const std::string& name, OptionTarget target,
                           const std::string& description);
  // Adds the required option --config.
  void add_config_option(std::string& path);
  // An error that `action` returns is printed on standard error, and the exit status is 1.
  void set_action(Action action);

 private:
  CLI::App* app_;
  Action* selected_action_;
};

}  // namespace cidrel
