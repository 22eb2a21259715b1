// Measures the unit costs under the transport, on loopback: encryption, segmentation offload, and a
// UDP round trip between two threads that wait with epoll or with io_uring.

#include <liburing.h>
#include <sys/epoll.h>

#include <thread>

#include "base/histogram.h"
#include "clock/software_clock.h"
#include "net/datagram_format.h"
#include "net/udp_socket.h"

namespace cidrel {
namespace {

constexpr int kRoundTripCount = 30'000;
constexpr size_t kMessageBytes = 300;
constexpr size_t kDatagramBytes = 1350;

std::unique_ptr<UdpSocket> open_socket() {
  return *UdpSocket::open(*SocketAddress::resolve("127.0.0.1:0"));
}

template <typename Function>
double measure_median_us(int repetition_count, const Function& function) {
  Histogram durations;
  for (int repetition = 0; repetition < repetition_count; ++repetition) {
    const MonotonicTime start_time = read_monotonic_time();
    function();
    durations.record(read_monotonic_time() - start_time);
  }
  return durations.get_quantile(0.5) / 1.0us;
}

void measure_encryption(size_t size) {
  DatagramCipher cipher({});
  DatagramHeader header;
  const Bytes frames(size, 'x');
  Bytes datagram(size + kDatagramOverheadBytes, '\0');
  fmt::print("encrypt {} bytes: {:.2f} us\n", size, measure_median_us(100'000, [&] {
               ++header.sequence;
               cipher.encrypt_datagram(header, frames, datagram.data());
             }));
}

void measure_segmentation(size_t datagrams_per_send) {
  constexpr size_t kDatagramCount = 48;
  const auto sender = open_socket();
  const auto receiver = open_socket();
  const SocketAddress address = SocketAddress::get_bound_address(receiver->get_descriptor());
  const Bytes datagrams(datagrams_per_send * kDatagramBytes, 'x');
  UdpReader reader;
  const double total_us = measure_median_us(2000, [&] {
    for (size_t count = 0; count < kDatagramCount; count += datagrams_per_send) {
      sender->send_datagrams({&address, 1}, datagrams, kDatagramBytes);
    }
    for (size_t count = 0; count < kDatagramCount;) {
      reader.receive_datagrams(*receiver, [&](const auto&, auto, auto) { ++count; });
    }
  });
  fmt::print("send and receive, {} datagrams a call: {:.2f} us a datagram\n", datagrams_per_send,
             total_us / kDatagramCount);
}

class EpollPeer {
 public:
  EpollPeer(int socket, bool is_polling) : socket_(socket), timeout_ms_(is_polling ? 0 : -1) {
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event);
  }

  void send_message() { send(socket_, buffer_.data(), buffer_.size(), 0); }
  void receive_message() {
    for (epoll_event event{}; epoll_wait(epoll_.get(), &event, 1, timeout_ms_) < 1;) sched_yield();
    recv(socket_, buffer_.data(), buffer_.size(), 0);
  }

 private:
  int socket_;
  int timeout_ms_;
  Descriptor epoll_{epoll_create1(0)};
  std::array<char, kMessageBytes> buffer_{};
};

// A send is submitted together with the following receive, in one system call.
class UringPeer {
 public:
  UringPeer(int socket, bool is_polling) : socket_(socket), is_polling_(is_polling) {
    const int result =
        io_uring_queue_init(8, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    CIDREL_ASSERT(result == 0, "io_uring_queue_init returned {}", result);
  }
  ~UringPeer() {
    io_uring_submit(&ring_);
    io_uring_queue_exit(&ring_);
  }

  void send_message() {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_send(entry, socket_, buffer_.data(), buffer_.size(), 0);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }
  void receive_message() {
    io_uring_prep_recv(io_uring_get_sqe(&ring_), socket_, buffer_.data(), buffer_.size(), 0);
    io_uring_submit_and_wait(&ring_, is_polling_ ? 0 : 1);
    while (io_uring_cq_ready(&ring_) == 0) {
      sched_yield();
      io_uring_get_events(&ring_);
    }
    io_uring_cq_advance(&ring_, 1);
  }

 private:
  int socket_;
  bool is_polling_;
  io_uring ring_{};
  std::array<char, kMessageBytes> buffer_{};
};

template <typename Peer>
void measure_round_trip(std::string_view name, bool is_polling) {
  const std::array sockets{open_socket(), open_socket()};
  for (size_t index = 0; index < sockets.size(); ++index) {
    const auto address = SocketAddress::get_bound_address(sockets[1 - index]->get_descriptor());
    CIDREL_ASSERT(
        connect(sockets[index]->get_descriptor(), address.get_data(), address.get_size()) == 0);
  }
  const std::jthread server([&] {
    Peer peer(sockets[1]->get_descriptor(), is_polling);
    for (int count = 0; count < kRoundTripCount; ++count) {
      peer.receive_message();
      peer.send_message();
    }
  });
  Peer peer(sockets[0]->get_descriptor(), is_polling);
  fmt::print("round trip, {}, {}: {:.1f} us\n", name, is_polling ? "polling" : "sleeping",
             measure_median_us(kRoundTripCount, [&] {
               peer.send_message();
               peer.receive_message();
             }));
}

}  // namespace
}  // namespace cidrel

int main() {
  using namespace cidrel;
  for (const size_t size : {100, 250, 1294}) measure_encryption(size);
  for (const size_t count : {1, 2, 8, 48}) measure_segmentation(count);
  for (const bool is_polling : {true, false}) {
    measure_round_trip<EpollPeer>("epoll", is_polling);
    measure_round_trip<UringPeer>("io_uring", is_polling);
  }
  return 0;
}
