#include "node/replica_directory.h"

#include "base/logging.h"
#include "clock/software_clock.h"
#include "net/thread_task_runner.h"

namespace cidrel {
namespace {

constexpr Duration kResolutionInterval = 5s;
// It bounds the delay of a start, a reload and a shutdown.
constexpr Duration kResolutionTimeout = 500ms;

}  // namespace

ReplicaDirectory::ReplicaDirectory(std::vector<NodeConfig> replicas, const KeyRing& key_ring,
                                   EventLoop& loop, UdpTransport& transport,
                                   const FaultInjector& fault_injector, ByteView caller_settings)
    : loop_(loop),
      transport_(transport),
      fault_injector_(fault_injector),
      host_resolver_(transport.get_local_address().get_family()),
      rpc_client_(key_ring, caller_settings),
      replicas_(std::move(replicas)),
      last_outcomes_(replicas_.size()),
      resolver_(
          ThreadTaskRunnerFactory(loop).create_runner("resolver", TaskPriority::kBackground)) {
  resolve_addresses();
  resolver_->submit(
      [this, runner = resolver_.get()] {
        while (runner->pause_for(kResolutionInterval)) resolve_addresses();
      },
      nullptr);
}

void ReplicaDirectory::set_replicas(std::vector<NodeConfig> replicas) {
  {
    const std::lock_guard lock(replica_mutex_);
    replicas_ = std::move(replicas);
  }
  resolve_addresses();
}

NodeConfig ReplicaDirectory::get_replica(ReplicaIndex replica) {
  const std::lock_guard lock(replica_mutex_);
  return replicas_.at(replica);
}

std::string ReplicaDirectory::find_numeric_address(const std::string& address) {
  const std::lock_guard lock(replica_mutex_);
  const auto entry = numeric_addresses_.find(address);
  return entry == numeric_addresses_.end() ? address : entry->second;
}

void ReplicaDirectory::resolve_addresses() {
  const std::lock_guard lock(resolution_mutex_);
  for (ReplicaIndex index = 0; index < last_outcomes_.size(); ++index) {
    if (const NodeConfig replica = get_replica(index); !replica.name.empty())
      host_resolver_.start_lookup(replica.address);
  }
  const MonotonicTime deadline = read_monotonic_time() + kResolutionTimeout;
  for (ReplicaIndex index = 0; index < last_outcomes_.size(); ++index) {
    const NodeConfig replica = get_replica(index);
    if (replica.name.empty()) continue;
    const Result<SocketAddress> address = host_resolver_.resolve_address(replica.address, deadline);
    const std::string outcome = address ? address->to_string() : "unresolved";
    if (address) {
      if (index == transport_.get_node_id()) update_source_address(*address);
      const std::lock_guard replica_lock(replica_mutex_);
      numeric_addresses_[replica.address] = outcome;
    }
    const std::string last_outcome = std::exchange(last_outcomes_[index], outcome);
    if (outcome == last_outcome) continue;
    if (!address) {
      log_event(LogLevel::kWarning, "address_unresolved", "{}: {}", replica.name,
                address.get_error().message);
      continue;
    }
    loop_.post(
        [this, index, resolved = *address] { transport_.set_replica_address(index, resolved); });
    if (!last_outcome.empty()) {
      log_event(LogLevel::kInfo, "address_changed", "{} is now at {}", replica.name, outcome);
    }
  }
}

// A replica with a host name listens at the wildcard address. The kernel would send from the
// route's primary address, which the peers' firewalls do not know.
void ReplicaDirectory::update_source_address(const SocketAddress& own_address) {
  if (transport_.get_local_address() != own_address.to_wildcard()) return;
  const bool is_usable = !own_address.is_loopback() && own_address.is_local();
  loop_.post([this, source_address = is_usable ? own_address : SocketAddress()] {
    transport_.set_source_address(source_address);
  });
}

Result<Bytes> ReplicaDirectory::call(ReplicaIndex replica, std::string_view method,
                                     ByteView request) {
  const NodeConfig peer = get_replica(replica);
  if (peer.name.empty()) return make_system_error(EHOSTUNREACH, "no member has slot {}", replica);
  CIDREL_RETURN_IF_ERROR(fault_injector_.emulate_request(peer.name));
  rpc_client_.limit_packet_size(transport_.get_probed_size());
  Result<Bytes> response =
      rpc_client_.call(find_numeric_address(peer.address), method, request, kPeerCallTimeout);
  CIDREL_RETURN_IF_ERROR(fault_injector_.emulate_response(peer.name));
  return response;
}

}  // namespace cidrel
