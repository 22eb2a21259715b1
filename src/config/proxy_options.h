#pragma once

#include <cstdint>
#include <string>

#include "base/option_visitor.h"
#include "base/time.h"

namespace cidrel {

struct ProxyOptions {
  Duration request_timeout = 5s;
  Duration slow_command_threshold = 10ms;
  uint64_t max_queued_bytes = uint64_t{256} << 20;
  uint64_t max_client_buffer_bytes = uint64_t{512} << 20;
  uint64_t max_pipelined_commands = 1024;
  // Not in the file. The simulator sets a power of two, so that streams displace each other.
  uint64_t stream_id_increment = 1;
  // Not in the file. Tests set 0, so that each command is a batch of its own.
  Duration max_batch_spacing = 5ms;

  // TLS encrypts the clients' traffic, and the client CA admits only holders of its certificates.
  // Both are off because they need the operator's files, and TLS adds 20 to 90 us to the median.
  // Set them for a client address beyond loopback. See journal/client-tls.md.
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_client_ca_file;
  // Lets a proxy serve beyond loopback without users or client certificates. It is off because
  // whoever reaches the port can then write. Turn it on only if the network admits trusted clients
  // alone. See journal/client-authentication.md.
  bool allow_unauthenticated_clients = false;
  // Lets a proxy serve beyond loopback without TLS. It is off because passwords and commands are
  // then readable on the network. Turn it on only if a tunnel or a service mesh encrypts that path.
  // See journal/client-authentication.md.
  bool allow_plaintext_clients = false;

  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
