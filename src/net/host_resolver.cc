#include "net/host_resolver.h"

#include <thread>

#include "clock/software_clock.h"

namespace cidrel {

HostResolver::PendingLookup HostResolver::find_or_start_lookup(const std::string& address) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = pending_lookups_.find(address); entry != pending_lookups_.end()) {
    return entry->second;
  }
  std::packaged_task<Result<SocketAddress>()> task(std::bind_front(lookup_, address, family_));
  const PendingLookup lookup = task.get_future();
  if (address.starts_with('[') || address.find_first_not_of("0123456789.:") == std::string::npos) {
    task();  // A numeric address needs no name server.
  } else {
    std::thread(std::move(task)).detach();
  }
  return pending_lookups_[address] = lookup;
}

Result<SocketAddress> HostResolver::resolve_address(const std::string& address,
                                                    MonotonicTime deadline) {
  const PendingLookup lookup = find_or_start_lookup(address);
  if (lookup.wait_for(deadline - read_monotonic_time()) != std::future_status::ready) {
    return Error{fmt::format("cannot resolve '{}': the DNS lookup timed out", address), ETIMEDOUT};
  }
  const std::lock_guard lock(mutex_);
  pending_lookups_.erase(address);
  return lookup.get();
}

}  // namespace cidrel
