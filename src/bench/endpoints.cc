#include "bench/endpoints.h"

#include <openssl/ssl.h>

#include "check/resp.h"
#include "config/address.h"
#include "net/tcp_stream.h"
#include "net/tls_error.h"
#include "os/text_file.h"

namespace cidrel::bench {
namespace {

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const ClientOptions& options) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
  prepare_stream_context(context.get());
  if (SSL_CTX_load_verify_file(context.get(), options.tls_ca_file.c_str()) != 1) {
    return make_error("cannot load --tls-ca {}: {}", options.tls_ca_file, take_tls_error());
  }
  const std::string& certificate = options.tls_certificate_file;
  const std::string& key = options.tls_key_file;
  if (!(certificate.empty() && key.empty()) &&
      (SSL_CTX_use_certificate_chain_file(context.get(), certificate.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), key.c_str(), SSL_FILETYPE_PEM) != 1)) {
    // `key` may be the key itself instead of its path.
    return make_error("cannot load --tls-certificate {} with the file of --tls-key: {}",
                      certificate, take_tls_error());
  }
  return context;
}

Result<Bytes> encode_handshake_command(const ClientOptions& options) {
  if (options.password_file.empty()) {
    if (!options.user.empty()) return make_error("--user requires --password-file");
    return check::encode_command({"PING"});
  }
  const Result<std::string> text = read_text_file(options.password_file);
  if (!text) {
    // The original message quotes `password_file`, which may be the password instead of its path.
    const int error_number = text.get_error().error_number;
    return make_system_error(error_number != 0 ? error_number : EFBIG,
                             "cannot read the file of --password-file");
  }
  const ByteView password = remove_line_ending(remove_byte_order_mark(*text));
  return options.user.empty() ? check::encode_command({"AUTH", password})
                              : check::encode_command({"AUTH", options.user, password});
}

}  // namespace

Result<std::string> find_reachable_address(const NodeConfig& proxy) {
  CIDREL_ASSIGN_OR_RETURN(const HostPort client, parse_host_port(proxy.client_address));
  const bool is_wildcard = client.host.find_first_not_of("0.:") == std::string::npos;
  if (!is_wildcard) return proxy.client_address;
  // An IPv4 wildcard does not listen at an IPv6 address, so only its own host is known to reach it.
  // Elsewhere, a local proxy with the same port would answer in its name.
  if (const Result<SocketAddress> resolved = SocketAddress::resolve(proxy.address);
      resolved && resolved->get_family() == AF_INET6 &&
      client.host.find(':') == std::string::npos) {
    if (resolved->is_loopback() || resolved->is_local()) return proxy.client_address;
    return make_error(
        "{} has the IPv6 address {} and the IPv4 wildcard {} as its client_address, so its host is "
        "unknown; pass --address for each proxy, or use [::]",
        proxy.name, proxy.address, proxy.client_address);
  }
  CIDREL_ASSIGN_OR_RETURN(const HostPort node, parse_host_port(proxy.address));
  return format_host_port({node.host, client.port});
}

Result<std::vector<ServerName>> list_server_names(const ClientOptions& options) {
  std::vector<ServerName> names;
  for (const std::string& address : options.addresses) {
    if (const Result<HostPort> parts = parse_host_port(address); !parts) return parts.get_error();
    names.push_back({address, ""});
  }
  if (!names.empty()) return names;
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  if (config.proxies.empty()) return make_error("{} lists no proxy", options.config_path);
  for (const NodeConfig& proxy : config.proxies) {
    CIDREL_ASSIGN_OR_RETURN(const std::string address, find_reachable_address(proxy));
    names.push_back({address, proxy.zone});
  }
  return names;
}

Result<Endpoint> resolve_server(const ServerName& name) {
  CIDREL_ASSIGN_OR_RETURN(const HostPort parts, parse_host_port(name.address));
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress resolved, SocketAddress::resolve(name.address));
  return Endpoint{resolved, parts.host, name.zone};
}

Result<Endpoints> load_credentials(const ClientOptions& options) {
  Endpoints endpoints;
  CIDREL_ASSIGN_OR_RETURN(endpoints.handshake_command, encode_handshake_command(options));
  if (!options.tls_ca_file.empty()) {
    CIDREL_ASSIGN_OR_RETURN(endpoints.tls_context, create_tls_context(options));
  } else if (!options.tls_certificate_file.empty()) {
    return make_error("--tls-certificate requires --tls-ca");
  }
  return endpoints;
}

Result<Endpoints> resolve_endpoints(const ClientOptions& options) {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<ServerName> names, list_server_names(options));
  CIDREL_ASSIGN_OR_RETURN(Endpoints endpoints, load_credentials(options));
  for (const ServerName& name : names) {
    CIDREL_ASSIGN_OR_RETURN(endpoints.servers.emplace_back(), resolve_server(name));
  }
  return endpoints;
}

}  // namespace cidrel::bench
