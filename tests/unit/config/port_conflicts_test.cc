#include "config/port_conflicts.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

TEST(PortConflictsTest, ComparesTheAddressesThatEachMachineBinds) {
  struct Case {
    std::string replica_address, proxy_address, client_address;
    bool has_conflict;
  };
  for (const auto& [replica_address, proxy_address, client_address, has_conflict] :
       std::vector<Case>{
           {"192.0.2.1:1", "192.0.2.1:2", "192.0.2.1:3", false},
           {"192.0.2.1:1", "192.0.2.1:2", "192.0.2.1:1", true},
           {"192.0.2.1:1", "192.0.2.2:2", "192.0.2.2:2", true},
           {"192.0.2.1:1", "192.0.2.2:2", "192.0.2.1:1", true},
           {"192.0.2.1:1", "192.0.2.1:2", "0.0.0.0:1", true},
           {"192.0.2.1:1", "192.0.2.1:2", "[::]:1", true},
           {"192.0.2.1:1", "192.0.2.2:2", "0.0.0.0:1", false},
           {"192.0.2.1:1", "192.0.2.1:2", "127.0.0.1:1", false},
           {"host-a:1", "host-a:2", "127.0.0.1:1", true},
           {"host-a:1", "host-b:1", "host-b:2", false},
           {"127.0.0.1:1", "localhost:1", "localhost:2", true},
           {"127.0.0.1:1", "127.0.0.2:1", "127.0.0.2:2", false},
           {"[::1]:1", "[::1]:2", "0.0.0.0:1", false},
           {"[::1]:1", "[0::1]:1", "[::1]:2", true},
       }) {
    const Config config{.replicas = {{.address = replica_address}},
                        .proxies = {{.address = proxy_address, .client_address = client_address}}};
    EXPECT_NE(check_port_conflicts(config).is_ok(), has_conflict)
        << replica_address << ' ' << proxy_address << ' ' << client_address;
  }
}

TEST(AddressFamiliesTest, NodeAddressesNeedOneFamily) {
  Config config{
      .replicas = {{.name = "replica-0", .address = "192.0.2.1:1"}},
      .proxies = {{.name = "proxy-0", .address = "192.0.2.2:1", .client_address = "[::]:2"}}};
  EXPECT_TRUE(check_address_families(config).is_ok());
  config.proxies.front().address = "[2001:db8::2]:1";
  EXPECT_FALSE(check_address_families(config).is_ok());
}

}  // namespace
}  // namespace cidrel
