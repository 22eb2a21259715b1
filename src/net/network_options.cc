#include "net/network_options.h"

namespace cidrel {

void NetworkOptions::visit_options(OptionVisitor& visitor) {
  visitor.visit_integer({"network.datagram_bytes",
                         "Largest UDP payload between nodes. At most the path MTU minus 28 for "
                         "IPv4, or minus 48 for IPv6."},
                        datagram_bytes, kMinDatagramBytes, 65000);
  visitor.visit_enum(
      {"network.polling",
       "Whether a busy node polls instead of sleeping. `auto` polls while the "
       "machine has cores to spare, on a core that it reserves; `shared` reserves none."},
      poll_mode, {"auto", "on", "off", "shared"});
  visitor.visit_enum(
      {"network.send_offload",
       "Whether I/O threads receive, decrypt, encrypt and send a replica's datagrams. `auto` uses "
       "as many as the load needs, up to 3, and leaves 4 cores for other work."},
      send_offload, {"auto", "on", "off"});
}

}  // namespace cidrel
