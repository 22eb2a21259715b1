#include "config/proxy_options.h"

namespace cidrel {

void ProxyOptions::visit_options(OptionVisitor& visitor) {
  constexpr uint64_t kMinBufferBytes = uint64_t{4} << 20;
  constexpr uint64_t kMaxBufferBytes = uint64_t{1} << 40;
  visitor.visit_duration(
      {"proxy.request_timeout_ms", "How long a command waits for its commit before TIMEOUT."},
      request_timeout, 1ms, 1h);
  visitor.visit_duration(
      {"proxy.slow_command_us", "SLOWLOG records the commands that take at least this long."},
      slow_command_threshold, 0us, 1h);
  visitor.visit_integer(
      {"proxy.max_queued_bytes",
       "Memory for commands that await their reply. At half of it pipelines are no longer read; "
       "at the limit commands get OVERLOADED."},
      max_queued_bytes, kMinBufferBytes, kMaxBufferBytes);
  visitor.visit_integer(
      {"proxy.max_client_buffer_bytes",
       "Memory for unparsed input and unsent replies. At the limit the connections that have been "
       "stalled the longest are closed."},
      max_client_buffer_bytes, kMinBufferBytes, kMaxBufferBytes);
  visitor.visit_integer(
      {"proxy.max_pipelined_commands",
       "Commands of one connection that may await their reply before it is no longer read."},
      max_pipelined_commands, 1, 65536);
  visitor.visit_string(
      {"proxy.tls_certificate_file", "PEM certificate chain. Setting it turns on TLS for clients."},
      tls_certificate_file);
  visitor.visit_string({"proxy.tls_key_file", "PEM private key of the certificate."}, tls_key_file);
  visitor.visit_string(
      {"proxy.tls_client_ca_file",
       "PEM certificate authorities. If set, a client must present a certificate signed by one."},
      tls_client_ca_file);
  visitor.visit_boolean(
      {"proxy.allow_unauthenticated_clients",
       "Permits a client address beyond loopback without users or client certificates."},
      allow_unauthenticated_clients);
  visitor.visit_boolean(
      {"proxy.allow_plaintext_clients", "Permits a client address beyond loopback without TLS."},
      allow_plaintext_clients);
}

}  // namespace cidrel
