#include "cli/command.h"
#include "config/config.h"
#include "proxy/proxy_process.h"

namespace cidrel {
namespace {

struct ProxyArguments {
  std::string config_path;
  NodeConfig node;
};

Status run_proxy(const ProxyArguments& arguments, const StateMachine& state_machine) {
  CIDREL_ASSIGN_OR_RETURN(Config config, load_config(arguments.config_path));
  const NodeConfig& node = arguments.node;
  if (!(node.zone + node.address + node.client_address + node.metrics_address).empty()) {
    CIDREL_RETURN_IF_ERROR(add_unlisted_proxy(config, node));
  }
  return run_proxy_process(config, node.name, state_machine);
}

}  // namespace

void register_proxy_command(CliCommand& root, const CliContext& context) {
  auto arguments = std::make_shared<ProxyArguments>();
  NodeConfig& node = arguments->node;
  CliCommand command = root.add_subcommand("proxy", "Run one proxy in the foreground");
  command.add_config_option(arguments->config_path);
  command.add_option("--name", &node.name, "The proxy's name")
      .require()
      .bind_environment_variable("CIDREL_NAME");
  command.add_option("--zone", &node.zone, "For a proxy that the file lacks: its zone")
      .bind_environment_variable("CIDREL_ZONE");
  command.add_option("--address", &node.address, "With --zone: HOST:PORT for other nodes")
      .bind_environment_variable("CIDREL_ADDRESS");
  command.add_option("--client-address", &node.client_address, "With --zone: HOST:PORT for clients")
      .bind_environment_variable("CIDREL_CLIENT_ADDRESS");
  command.add_option("--metrics-address", &node.metrics_address, "With --zone: HOST:PORT for HTTP")
      .bind_environment_variable("CIDREL_METRICS_ADDRESS");
  command.set_action([arguments, &state_machine = context.state_machine] {
    return run_proxy(*arguments, state_machine);
  });
}

}  // namespace cidrel
