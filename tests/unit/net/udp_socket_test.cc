#include "net/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "base/member_slot.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

TEST(UdpSocketTest, OneSendReachesEveryMember) {
  std::vector<std::unique_ptr<UdpSocket>> receivers;
  std::vector<SocketAddress> destinations;
  for (MemberSlot slot = 0; slot < kMaxMembers; ++slot) {
    receivers.push_back(*UdpSocket::open(get_ephemeral_address()));
    destinations.push_back(SocketAddress::get_bound_address(receivers.back()->get_descriptor()));
  }
  const std::unique_ptr<UdpSocket> sender = *UdpSocket::open(get_ephemeral_address());
  const ByteView datagram = "announcement";
  sender->send_datagrams(destinations, datagram, datagram.size());

  ASSERT_EQ(sender->get_send_error_count(), 0);
  for (const std::unique_ptr<UdpSocket>& receiver : receivers) {
    pollfd readable{receiver->get_descriptor(), POLLIN, 0};
    ASSERT_EQ(::poll(&readable, 1, 10'000), 1);
  }
}

}  // namespace
}  // namespace cidrel
