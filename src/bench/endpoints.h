#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bench/options.h"
#include "config/config.h"
#include "net/socket_address.h"

namespace cidrel::bench {

struct Endpoint {
  SocketAddress address;
  std::string host;  // For the verification of a TLS certificate.
  std::string zone;  // Empty if unknown.
};

// The servers that take clients, and the credentials for them.
struct Endpoints {
  std::vector<Endpoint> servers;
  std::shared_ptr<SSL_CTX> tls_context;  // Null for plaintext.
  Bytes handshake_command;               // The first command of a connection: AUTH or PING.
  std::string cluster_id;                // Empty until a BlockingClient has connected.
};

struct ServerName {
  std::string address;  // HOST:PORT
  std::string zone;
};

// Returns `proxy.client_address`, with the host of `proxy.address` in place of a wildcard, which
// would reach the local host's proxy. Fails for an IPv4 wildcard of another host's IPv6 address.
Result<std::string> find_reachable_address(const NodeConfig& proxy);
// Uses `options.addresses` if there are any, otherwise the proxies of the configuration file.
Result<std::vector<ServerName>> list_server_names(const ClientOptions& options);
Result<Endpoint> resolve_server(const ServerName& name);
// The result has no servers.
Result<Endpoints> load_credentials(const ClientOptions& options);
// Combines these three.
Result<Endpoints> resolve_endpoints(const ClientOptions& options);

}  // namespace cidrel::bench
