#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>

#include "base/time.h"
#include "net/socket_address.h"

namespace cidrel {

// Resolves host names with a deadline. getaddrinfo() cannot be interrupted, so each lookup runs on
// a detached thread, at most one for each address. Thread-safe.
class HostResolver {
 public:
  using LookupFunction = std::function<Result<SocketAddress>(std::string_view address, int family)>;

  explicit HostResolver(int family = AF_UNSPEC, LookupFunction lookup = SocketAddress::resolve)
      : family_(family), lookup_(std::move(lookup)) {}

  // Starts the lookup for a later resolve_address(), so that several can run concurrently.
  void start_lookup(const std::string& address) { find_or_start_lookup(address); }
  // Fails with ETIMEDOUT at `deadline`. The lookup continues, and the next call takes its result.
  Result<SocketAddress> resolve_address(const std::string& address, MonotonicTime deadline);

 private:
  using PendingLookup = std::shared_future<Result<SocketAddress>>;

  PendingLookup find_or_start_lookup(const std::string& address);

  const int family_;
  const LookupFunction lookup_;
  std::mutex mutex_;
  std::map<std::string, PendingLookup> pending_lookups_;
};

}  // namespace cidrel
