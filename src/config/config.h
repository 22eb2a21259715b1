#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/option_visitor.h"
#include "base/result.h"
#include "base/types.h"
#include "config/proxy_options.h"
#include "history/types/history_options.h"
#include "net/network_options.h"
#include "protocol/types/options.h"
#include "storage/checkpoint/storage_options.h"
#include "wal/wal_options.h"

namespace cidrel {

enum class NodeKind : uint8_t { kReplica, kProxy };

// Addresses are "host:port" or "[IPv6 address]:port". Their syntax has been checked; host names
// have not been resolved.
struct NodeConfig {
  std::string name;
  std::string zone;
  std::string address;          // UDP between nodes, and TCP for bulk and administrative calls.
  std::string metrics_address;  // HTTP. Empty: no endpoint.
  std::string data_directory;   // Replicas only.
  std::string client_address;   // Proxies only.

  bool is_replica() const { return !data_directory.empty(); }
  void visit_options(OptionVisitor& visitor, NodeKind kind);
};

// Each role includes the ones before it.
enum class UserRole : uint8_t { kRead, kTransfer, kWrite, kAdmin };
inline constexpr std::array<std::string_view, 4> kRoleNames{"read", "transfer", "write", "admin"};

struct UserConfig {
  std::string name;
  std::string password_hash;
  UserRole role = UserRole::kRead;

  void visit_options(OptionVisitor& visitor);
};

// The contents of cluster.toml. After load_config(), every path in it is absolute, including each
// string option whose key ends in "_file" or "_dir".
struct Config {
  std::string path;  // Of the file itself.

  std::string cluster_id;
  Durability durability = Durability::kDisk;
  // Lets `cidrel fault` inject clock and network faults without root. It is off because one such
  // command can stop the cluster. Turn it on in test clusters. See journal/fault-testing.md.
  bool enable_faults = false;
  std::string key_ring_file = "secrets/cluster.keys";
  std::string proxy_key_ring_file = "secrets/proxy.keys";
  std::string request_id_key_file = "secrets/request-id.key";

  std::vector<NodeConfig> replicas;  // Indexed by ReplicaIndex.
  // A replica's copy of the file need not list a proxy, so replicas must not rely on this.
  std::vector<NodeConfig> proxies;
  std::vector<UserConfig> users;

  ProtocolOptions protocol;
  NetworkOptions network;
  WalOptions wal;
  StorageOptions storage;
  HistoryOptions history;
  ProxyOptions proxy;

  // Visits every key outside the node and user tables.
  void visit_options(OptionVisitor& visitor);

  // The errors of these three list the names that exist.
  Result<ReplicaIndex> find_replica_index(std::string_view name) const;
  Result<NodeConfig> find_proxy(std::string_view name) const;
  Result<NodeConfig> find_node(std::string_view name) const;
  // Replicas, then proxies.
  std::vector<NodeConfig> list_nodes() const;
  // Returns the file's directory, against which relative paths resolve.
  std::string get_directory() const;
};

Status check_replica_count(uint64_t count);

// Reads and validates a configuration file. An error begins with "<path>:<line>: ". It does not
// read the secrets (see config/secrets.h).
Result<Config> load_config(const std::string& path);
// As load_config(), for `text` that belongs at `path`.
Result<Config> parse_config(std::string_view text, const std::string& path);

// Appends a proxy that the file does not list, after the checks of a [[proxies]] table.
Status add_unlisted_proxy(Config& config, const NodeConfig& proxy);

// Returns TOML that parses to `config`. Options in sections are omitted at their defaults.
std::string format_config(const Config& config);

// Sets one option from "KEY=VALUE". A string VALUE needs no quotes.
Status apply_setting(Config& config, std::string_view assignment);

// Returns Markdown tables of every key, with its default, its range and its description.
std::string format_config_reference();

}  // namespace cidrel
