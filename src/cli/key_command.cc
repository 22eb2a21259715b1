// Rotation of the key between nodes: add, activate, retire. Each step edits the local key ring
// files, which the operator then distributes and reloads. A step is refused until every node has
// loaded the previous one, so no two nodes ever lack a common key.

#include <algorithm>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/text_table.h"
#include "config/secrets.h"
#include "net/key_ring.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

using Fingerprints = std::vector<std::string>;

struct KeyArguments {
  std::string config_path;
  std::string fingerprint;
  bool skips_unreachable = false;
};

struct KeyFile {
  Config config;
  std::vector<Bytes> keys;

  Fingerprints list_fingerprints() const {
    return KeyRing(config.cluster_id, keys).list_fingerprints();
  }
  Result<std::vector<SurveyedNode>> survey_nodes() const {
    CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
    return survey_cluster_confirming_refusals(*client, config);
  }
};

Fingerprints get_node_fingerprints(const nlohmann::json& status) {
  return status.value("key_fingerprints", Fingerprints());
}

bool has_fingerprint(const Fingerprints& fingerprints, const std::string& fingerprint) {
  return std::ranges::count(fingerprints, fingerprint) > 0;
}

Result<std::vector<Bytes>::iterator> find_key(KeyFile& file, const std::string& fingerprint) {
  const Fingerprints fingerprints = file.list_fingerprints();
  const auto match = std::ranges::find(fingerprints, fingerprint);
  if (match == fingerprints.end()) {
    return make_error("{} has no key {}; it has: {}", file.config.key_ring_file, fingerprint,
                      fmt::join(fingerprints, ", "));
  }
  return file.keys.begin() + (match - fingerprints.begin());
}

// Saves `file` if every node would still share keys, in both directions, with a node that loads it.
Status save_if_compatible(const KeyFile& file, const KeyArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const auto nodes, file.survey_nodes());
  const Fingerprints planned = file.list_fingerprints();
  for (const auto& [node, status, refusal] : nodes) {
    const std::string name = status.contains("unlisted_address")
                                 ? fmt::format("{} at {}", node.name, node.address)
                                 : node.name;
    const Fingerprints loaded = get_node_fingerprints(status);
    if (get_node_reason(status).starts_with(kAuthenticationErrorPrefix)) {
      return make_error(
          "{} is running, but does not accept the sending key of {}; bring that file and the "
          "node's "
          "up to date, or stop the node",
          name, file.config.key_ring_file);
    }
    if (loaded.empty()) {
      if (arguments.skips_unreachable) continue;
      return make_error("cannot check the keys of {}: {}; if it is down, pass --skip-unreachable",
                        name, get_node_reason(status));
    }
    if (!has_fingerprint(loaded, planned.front()) || !has_fingerprint(planned, loaded.front())) {
      return make_error(
          "{} sends with key {} and accepts {}; copy {} to its host and run `cidrel reload` first",
          name, loaded.front(), fmt::join(loaded, ", "),
          node.is_replica() ? file.config.key_ring_file : file.config.proxy_key_ring_file);
    }
  }
  return save_key_ring(file.config, file.keys);
}

Status list_keys(KeyFile& file, const KeyArguments&) {
  CIDREL_ASSIGN_OR_RETURN(const auto nodes, file.survey_nodes());
  TextTable table = {{"HOLDER", "SENDS WITH", "ACCEPTS"}};
  const auto add_row = [&](const std::string& holder, const Fingerprints& fingerprints) {
    table.push_back({holder, fingerprints.empty() ? "unreachable" : fingerprints.front(),
                     fmt::to_string(fmt::join(fingerprints, " "))});
  };
  add_row("(file)", file.list_fingerprints());
  for (const SurveyedNode& node : nodes) {
    add_row(node.config.name, get_node_fingerprints(node.status));
  }
  fmt::print("{}", format_text_table(table));
  return {};
}

Status derive_proxy_keys(KeyFile& file, const KeyArguments&) {
  CIDREL_RETURN_IF_ERROR(update_proxy_key_ring(file.config));
  fmt::print("{}\n", file.config.proxy_key_ring_file);
  return {};
}

Status add_key(KeyFile& file, const KeyArguments&) {
  if (file.keys.size() == kMaxKeyRingSize) {
    return make_error("{} holds {} keys already; retire one first", file.config.key_ring_file,
                      kMaxKeyRingSize);
  }
  // An unusable file of proxy keys must fail before the key ring changes.
  CIDREL_RETURN_IF_ERROR(update_proxy_key_ring(file.config));
  file.keys.push_back(generate_random_bytes(kClusterKeyBytes));
  CIDREL_RETURN_IF_ERROR(save_key_ring(file.config, file.keys));
  fmt::print("{}\n", file.list_fingerprints().back());
  return {};
}

Status activate_key(KeyFile& file, const KeyArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const auto key, find_key(file, arguments.fingerprint));
  std::iter_swap(file.keys.begin(), key);
  return save_if_compatible(file, arguments);
}

Status retire_key(KeyFile& file, const KeyArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const auto key, find_key(file, arguments.fingerprint));
  if (key == file.keys.begin()) {
    return make_error("{} is the sending key; activate another first", arguments.fingerprint);
  }
  file.keys.erase(key);
  return save_if_compatible(file, arguments);
}

}  // namespace

void register_key_command(CliCommand& root, const CliContext&) {
  CliCommand key = root.add_subcommand("key", "Rotate the key between nodes");
  auto arguments = std::make_shared<KeyArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description,
                                  Status (*action)(KeyFile&, const KeyArguments&)) {
    CliCommand command = key.add_subcommand(name, description);
    command.add_config_option(arguments->config_path);
    command.set_action([arguments, action]() -> Status {
      KeyFile file;
      CIDREL_ASSIGN_OR_RETURN(file.config, load_config(arguments->config_path));
      CIDREL_ASSIGN_OR_RETURN(file.keys, load_key_ring(file.config));
      return action(file, *arguments);
    });
    return command;
  };
  add_subcommand("list", "Show the keys of the file and of each node", list_keys);
  add_subcommand("derive", "Write the proxies' key file, and print its path", derive_proxy_keys);
  add_subcommand("add", "Add a random key to the file, and print its fingerprint", add_key);
  for (CliCommand command :
       {add_subcommand("activate", "Make a key the sending key in the file", activate_key),
        add_subcommand("retire", "Remove a key from the file", retire_key)}) {
    command.add_option("fingerprint", &arguments->fingerprint, "From `key list`").require();
    command.add_option("--skip-unreachable", &arguments->skips_unreachable,
                       "Go on although some nodes cannot be checked");
  }
}

}  // namespace cidrel
