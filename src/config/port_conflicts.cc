#include "config/port_conflicts.h"

#include <boost/asio/ip/address.hpp>
#include <filesystem>
#include <map>

#include "config/address.h"

namespace cidrel {
namespace {

namespace ip = boost::asio::ip;

struct Listener {
  std::string description;
  std::string machine;
  ip::address bound_address;
  uint16_t port = 0;
};

// As in resolve_listen_address(), a host name stands for the wildcard address.
ip::address get_bound_address(const std::string& host) {
  if (host == "localhost") return ip::address_v4::loopback();
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  return error ? ip::address_v4::any() : address;
}

// The IPv6 wildcard also covers IPv4.
bool covers_address(const ip::address& wildcard, const ip::address& address) {
  return wildcard.is_unspecified() && (wildcard.is_v6() || address.is_v4());
}

bool has_conflict(const Listener& first, const Listener& second) {
  if (first.port != second.port) return false;
  const ip::address& address = first.bound_address;
  const ip::address& other_address = second.bound_address;
  if (first.machine != second.machine) {
    return address == other_address && !address.is_unspecified() && !address.is_loopback();
  }
  return address == other_address || covers_address(address, other_address) ||
         covers_address(other_address, address);
}

Result<std::string> get_machine_name(const NodeConfig& node) {
  CIDREL_ASSIGN_OR_RETURN(const HostPort address, parse_host_port(node.address));
  return get_bound_address(address.host).is_loopback() ? std::string("localhost") : address.host;
}

Result<std::vector<Listener>> list_listeners(const Config& config) {
  std::vector<Listener> listeners;
  for (const NodeConfig& node : config.list_nodes()) {
    CIDREL_ASSIGN_OR_RETURN(const std::string machine, get_machine_name(node));
    for (const auto& [key, text] : {std::pair{"address", node.address},
                                    {"client_address", node.client_address},
                                    {"metrics_address", node.metrics_address}}) {
      if (text.empty()) continue;
      CIDREL_ASSIGN_OR_RETURN(const HostPort address, parse_host_port(text));
      listeners.push_back({fmt::format("{} {} of {}", key, text, node.name), machine,
                           get_bound_address(address.host), address.port});
    }
  }
  return listeners;
}

}  // namespace

Status check_port_conflicts(const Config& config) {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Listener> listeners, list_listeners(config));
  std::string conflicts;
  for (auto first = listeners.begin(); first != listeners.end(); ++first) {
    for (auto second = first + 1; second != listeners.end(); ++second) {
      if (!has_conflict(*first, *second)) continue;
      conflicts += fmt::format("\n  {} and {}", first->description, second->description);
    }
  }
  if (conflicts.empty()) return {};
  return make_error("{}: these addresses use the same port of one host:{}", config.path, conflicts);
}

Status check_data_directory_conflicts(const Config& config) {
  std::map<std::pair<std::string, std::filesystem::path>, std::string> names_by_location;
  for (const NodeConfig& replica : config.replicas) {
    CIDREL_ASSIGN_OR_RETURN(const std::string machine, get_machine_name(replica));
    const auto path = (std::filesystem::path(replica.data_directory) / "").lexically_normal();
    const auto [entry, is_new] = names_by_location.try_emplace({machine, path}, replica.name);
    if (is_new) continue;
    return make_error("{}: {} and {} run on one host with the same data_dir {}", config.path,
                      entry->second, replica.name, replica.data_directory);
  }
  return {};
}

Status check_address_families(const Config& config) {
  std::string ipv4_node;
  std::string ipv6_node;
  for (const NodeConfig& node : config.list_nodes()) {
    CIDREL_ASSIGN_OR_RETURN(const HostPort endpoint, parse_host_port(node.address));
    boost::system::error_code error;
    const ip::address address = ip::make_address(endpoint.host, error);
    if (!error) (address.is_v4() ? ipv4_node : ipv6_node) = node.name;
  }
  if (ipv4_node.empty() || ipv6_node.empty()) return {};
  return make_error(
      "{}: the address of {} is IPv4 and that of {} is IPv6; all nodes need one family",
      config.path, ipv4_node, ipv6_node);
}

}  // namespace cidrel
