#include <unistd.h>

#include "cli/command.h"
#include "cli/config_check.h"
#include "config/config.h"
#include "config/member_config.h"
#include "config/secrets.h"
#include "disk/posix_file_system.h"
#include "node/membership_file.h"
#include "proxy/client_security.h"
#include "proxy/password_hash.h"
#include "proxy/tls_context.h"
#include "replica/bootstrap_record.h"
#include "replica/data_directory.h"
#include "replica/directory_membership.h"
#include "replica/replica_config.h"

namespace cidrel {
namespace {

// A missing directory may be an unmounted archive, which does not prevent a start.
Status check_archive_directory(const std::string& directory) {
  if (directory.empty() || access((directory + "/.").c_str(), W_OK | X_OK) == 0 || errno == ENOENT)
    return {};
  return make_system_error(errno, "log.archive_dir {} is not a writable directory", directory);
}

// `format` creates a missing directory, and the replica may run as another user.
Status check_data_directory(const NodeConfig& replica) {
  if (access((replica.data_directory + "/.").c_str(), F_OK) == 0 || errno != ENOTDIR) return {};
  return make_error("data_dir {} of {} is not a directory", replica.data_directory, replica.name);
}

// Makes the comparisons of a start, if the data directory of replica `index` is readable here.
Status check_stored_settings(const Config& config, ReplicaIndex index,
                             const StateMachine& state_machine, bool is_named) {
  const auto file_system = create_posix_file_system();
  const std::string& directory = config.replicas[index].data_directory;
  const Result<DirectoryIdentity> stored = read_directory_identity(*file_system, directory);
  if (!stored) return {};
  const std::string& name = config.replicas[index].name;
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Membership> loaded,
                          load_directory_membership(config, name, state_machine, {}));
  const Membership membership =
      loaded ? *loaded : make_founding_membership(config, stored->replica_count);
  const Member* member = membership.find_member(name);
  const uint32_t replica_count = membership.get_voter_count();
  const DirectoryIdentity identity{config.cluster_id, member ? member->slot : index, replica_count};
  // Without --name, the path may be that of another host, and hold another replica on this one.
  if (!is_named &&
      (stored->cluster_id != config.cluster_id || stored->replica_index != identity.replica_index))
    return {};
  if (replica_count == 0) {
    return make_error("the file {} in {} is damaged, and no member answers to supply it",
                      kMembershipFileName, directory);
  }
  CIDREL_RETURN_IF_ERROR(
      check_directory_identity(directory, *stored, identity, membership.get_generation()));
  ClusterDefinition definition{list_replica_names(config), &state_machine};
  CIDREL_ASSIGN_OR_RETURN(definition.request_id_key, load_request_id_key(config));
  CIDREL_RETURN_IF_ERROR(BootstrapRecord::open(
      *file_system, directory, select_settings(list_cluster_settings(definition), membership),
      state_machine, replica_count));
  return {};
}

// Checks the settings that only node `name` reads. Their files may exist only on its host.
Status check_node_settings(const Config& config, const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_node(name));
  if (node.is_replica()) {
    CIDREL_RETURN_IF_ERROR(check_data_directory(node));
    CIDREL_RETURN_IF_ERROR(load_key_ring(config));
    CIDREL_RETURN_IF_ERROR(load_request_id_key(config));
    CIDREL_RETURN_IF_ERROR(check_archive_settings(config, name));
    return check_archive_directory(config.history.archive.directory);
  }
  CIDREL_RETURN_IF_ERROR(load_proxy_key_ring(config));
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress address, resolve_listen_address(node.client_address));
  CIDREL_RETURN_IF_ERROR(check_client_security(config, address));
  CIDREL_ASSIGN_OR_RETURN(const TlsContext tls_context, load_tls_context(config.proxy));
  return check_certificate_validity(tls_context, nullptr);
}

Status check_config(const std::string& path, const std::optional<std::string>& name,
                    const StateMachine& state_machine) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(path));
  CIDREL_RETURN_IF_ERROR(check_shared_settings(config));
  if (name) {
    CIDREL_RETURN_IF_ERROR(check_node_settings(config, *name));
  } else {
    CIDREL_RETURN_IF_ERROR(check_proxy_key_ring(config));
    CIDREL_RETURN_IF_ERROR(load_request_id_key(config));
  }
  for (ReplicaIndex index = 0; index < config.replicas.size(); ++index) {
    if (name && *name != config.replicas[index].name) continue;
    CIDREL_RETURN_IF_ERROR(check_stored_settings(config, index, state_machine, name.has_value()));
  }
  fmt::print("valid: {} replicas, {} proxies, {} users\n", config.replicas.size(),
             config.proxies.size(), config.users.size());
  if (!name) fmt::print("not checked without --name NODE: passwords, TLS and the archive\n");
  return {};
}

}  // namespace

void register_config_command(CliCommand& root, const CliContext& context) {
  CliCommand config = root.add_subcommand("config", "Check a configuration file, or list its keys");
  auto path = std::make_shared<std::string>();

  CliCommand check = config.add_subcommand("check", "Validate the file and its secrets");
  check.add_config_option(*path);
  auto name = std::make_shared<std::optional<std::string>>();
  check.add_option("--name", name.get(),
                   "Check this proxy's keys, passwords and TLS, or this replica's keys, data "
                   "directory and archive");
  check.set_action(
      [path, name, context] { return check_config(*path, *name, context.state_machine); });

  CliCommand show = config.add_subcommand("show", "Print the file as it was understood");
  show.add_config_option(*path);
  show.set_action([path]() -> Status {
    CIDREL_ASSIGN_OR_RETURN(Config parsed, load_config(*path));
    for (UserConfig& user : parsed.users) {
      if (!is_password_hash(user.password_hash)) user.password_hash = "REDACTED: not a hash";
    }
    fmt::print("{}", format_config(parsed));
    return {};
  });

  config.add_subcommand("reference", "Print every key as Markdown").set_action([] {
    fmt::print("{}", format_config_reference());
    return Status();
  });
}

}  // namespace cidrel
