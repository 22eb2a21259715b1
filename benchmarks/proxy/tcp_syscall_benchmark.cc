// Measures the CPU time of a TCP request and its reply on loopback, with as many connections as a
// proxy has. Polling client threads send requests on random connections, and polling server threads
// reply in batches. Each side uses epoll or io_uring (multishot receive and batched sends).

#include <liburing.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <span>
#include <thread>

#include "base/random.h"
#include "clock/software_clock.h"
#include "net/socket_address.h"

namespace cidrel {
namespace {

constexpr size_t kRequestBytes = 245;
constexpr size_t kReplyBytes = 45;
constexpr size_t kBufferBytes = 2048;
constexpr Duration kBatchSpacing = 200us;
constexpr std::array<char, kRequestBytes> kMessage{};

struct Options {
  std::string server = "epoll";
  std::string client = "epoll";
  std::string congestion_control;
  bool delays_acknowledgements = false;
  size_t thread_count = 2;
  size_t connection_count = 3'300;
  double rate = 30'000;
  double seconds = 1;
};

class SocketSet {
 public:
  virtual ~SocketSet() = default;
  // Appends the sockets from which it has read a message.
  virtual void receive_messages(std::vector<int>& sockets) = 0;
  virtual void send_messages(std::span<const int> sockets, size_t size) = 0;
};

class EpollSet final : public SocketSet {
 public:
  explicit EpollSet(std::span<const int> sockets) {
    for (const int socket : sockets) {
      epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = socket}};
      CIDREL_ASSERT(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) == 0);
    }
  }

  void receive_messages(std::vector<int>& sockets) override {
    const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
    for (const epoll_event& event : std::span(events_.data(), std::max(count, 0))) {
      if (recv(event.data.fd, buffer_.data(), buffer_.size(), MSG_DONTWAIT) > 0) {
        sockets.push_back(event.data.fd);
      }
    }
  }

  void send_messages(std::span<const int> sockets, size_t size) override {
    for (const int socket : sockets) send(socket, kMessage.data(), size, MSG_DONTWAIT);
  }

 private:
  Descriptor epoll_{epoll_create1(0)};
  std::array<epoll_event, 128> events_{};
  std::array<char, kBufferBytes> buffer_{};
};

// Uses registered files, a ring of provided buffers, and deferred task work.
class UringSet final : public SocketSet {
 public:
  explicit UringSet(std::span<const int> sockets) {
    constexpr unsigned kFlags =
        IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
    CIDREL_ASSERT(io_uring_queue_init(kEntryCount, &ring_, kFlags) == 0);
    std::vector<int> files(std::ranges::max(sockets) + 1, -1);
    for (const int socket : sockets) files[socket] = socket;
    CIDREL_ASSERT(io_uring_register_files(&ring_, files.data(), files.size()) == 0);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffer_ring_.data()),
                                  .ring_entries = kBufferCount};
    CIDREL_ASSERT(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
    for (uint16_t index = 0; index < kBufferCount; ++index) provide_buffer(index);
    for (const int socket : sockets) start_receiving(socket);
    io_uring_submit(&ring_);
  }
  ~UringSet() override { io_uring_queue_exit(&ring_); }

  void receive_messages(std::vector<int>& sockets) override {
    // It enters the kernel only if task work is pending.
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      const auto socket = static_cast<int>(completion->user_data);
      if (completion->res > 0) {
        sockets.push_back(socket);
        provide_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
      } else if (completion->res == -ENOBUFS) {
        start_receiving(socket);
      }
      io_uring_cqe_seen(&ring_, completion);
      if (io_uring_cq_ready(&ring_) == 0) break;
    }
  }

  void send_messages(std::span<const int> sockets, size_t size) override {
    for (const int socket : sockets) {
      io_uring_sqe* entry = get_entry();
      io_uring_prep_send(entry, socket, kMessage.data(), size, MSG_DONTWAIT);
      entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    }
    io_uring_submit(&ring_);
  }

 private:
  static constexpr unsigned kEntryCount = 1024;
  static constexpr uint16_t kBufferCount = 128;

  io_uring_sqe* get_entry() {
    if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    return io_uring_get_sqe(&ring_);
  }

  void start_receiving(int socket) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_recv_multishot(entry, socket, nullptr, 0, 0);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = socket;
  }

  void provide_buffer(uint16_t index) {
    io_uring_buf& entry = buffer_ring_[buffer_tail_ % kBufferCount];
    entry.addr = reinterpret_cast<uint64_t>(buffers_[index].data());
    entry.len = kBufferBytes;
    entry.bid = index;
    // The ring's tail occupies the reserved field of its first entry.
    std::atomic_ref(buffer_ring_[0].resv).store(++buffer_tail_, std::memory_order_release);
  }

  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  std::array<std::array<char, kBufferBytes>, kBufferCount> buffers_{};
  uint16_t buffer_tail_ = 0;
  io_uring ring_{};
};

std::unique_ptr<SocketSet> create_socket_set(const std::string& name,
                                             std::span<const int> sockets) {
  if (name == "epoll") return std::make_unique<EpollSet>(sockets);
  return std::make_unique<UringSet>(sockets);
}

// The time per message of the calls that moved any. Calls that were preempted are left out.
class CostMeter {
 public:
  template <typename Function>
  void measure_call(const Function& move_messages) {
    const MonotonicTime start_time = read_monotonic_time();
    const size_t count = move_messages();
    const Duration duration = read_monotonic_time() - start_time;
    if (duration > 1ms || count == 0) return;
    nanoseconds_.fetch_add(duration.count(), std::memory_order_relaxed);
    count_.fetch_add(count, std::memory_order_relaxed);
  }
  double get_mean_us() const {
    return static_cast<double>(nanoseconds_) / 1e3 / static_cast<double>(count_);
  }

 private:
  std::atomic<int64_t> nanoseconds_ = 0;
  std::atomic<size_t> count_ = 0;
};

struct Costs {
  CostMeter receive;
  CostMeter send;
};

void run_server(const Options& options, std::span<const int> sockets, MonotonicTime end_time,
                Costs& costs) {
  const auto set = create_socket_set(options.server, sockets);
  std::vector<int> requests;
  for (MonotonicTime now, batch_time; (now = read_monotonic_time()) < end_time;) {
    costs.receive.measure_call([&, old_size = requests.size()] {
      set->receive_messages(requests);
      return requests.size() - old_size;
    });
    if (now < batch_time) continue;
    batch_time = now + kBatchSpacing;
    costs.send.measure_call([&] {
      set->send_messages(requests, kReplyBytes);
      return requests.size();
    });
    requests.clear();
  }
}

void run_client(const Options& options, std::span<const int> sockets, MonotonicTime end_time,
                Costs& costs) {
  const auto set = create_socket_set(options.client, sockets);
  Random random(sockets.front());
  std::vector<int> replies;
  for (MonotonicTime now, send_time; (now = read_monotonic_time()) < end_time;) {
    costs.receive.measure_call([&] {
      replies.clear();
      set->receive_messages(replies);
      for (const int socket : replies) {
        const int mode = 2;
        if (options.delays_acknowledgements) break;
        setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &mode, sizeof(mode));
      }
      return replies.size();
    });
    if (now < send_time) continue;
    send_time = std::max(send_time, now - 1ms) +
                Duration(std::llround(random.draw_exponential(1e9 / options.rate)));
    costs.send.measure_call([&] {
      set->send_messages({&random.draw_element(sockets), 1}, kRequestBytes);
      return 1;
    });
  }
}

void set_socket_options(const Options& options, int socket) {
  const int enabled = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
  const std::string& name = options.congestion_control;
  CIDREL_ASSERT(name.empty() ||
                setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0);
}

void run_benchmark(const Options& options) {
  raise_open_file_limit();
  const Descriptor listener = *open_listening_socket(*SocketAddress::resolve("127.0.0.1:0"));
  set_socket_options(options, listener.get());
  const SocketAddress address = SocketAddress::get_bound_address(listener.get());
  std::vector<std::vector<int>> client_sockets(options.thread_count);
  std::vector<std::vector<int>> server_sockets(options.thread_count);
  for (size_t index = 0; index < options.thread_count * options.connection_count; ++index) {
    const int client = socket(AF_INET, SOCK_STREAM, 0);
    set_socket_options(options, client);
    CIDREL_ASSERT(connect(client, address.get_data(), address.get_size()) == 0, "errno {}", errno);
    int server = -1;
    while ((server = accept(listener.get(), nullptr, nullptr)) < 0) {
      CIDREL_ASSERT(errno == EAGAIN, "errno {}", errno);
    }
    client_sockets[index % options.thread_count].push_back(client);
    server_sockets[index / options.connection_count].push_back(server);
  }
  const MonotonicTime end_time =
      read_monotonic_time() + Duration(std::llround(options.seconds * 1e9));
  Costs server;
  Costs client;
  {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < options.thread_count; ++index) {
      threads.emplace_back(
          [&, index] { run_server(options, server_sockets[index], end_time, server); });
      threads.emplace_back(
          [&, index] { run_client(options, client_sockets[index], end_time, client); });
    }
  }
  fmt::print(
      "us per message: server receive {:.2f} send {:.2f}, client receive {:.2f} send {:.2f}\n",
      server.receive.get_mean_us(), server.send.get_mean_us(), client.receive.get_mean_us(),
      client.send.get_mean_us());
}

}  // namespace
}  // namespace cidrel

int main(int argc, char** argv) {
  cidrel::Options options;
  CLI::App app;
  const CLI::IsMember is_interface({"epoll", "io_uring"});
  app.add_option("--server", options.server)->check(is_interface);
  app.add_option("--client", options.client)->check(is_interface);
  app.add_option("--congestion-control", options.congestion_control);
  app.add_flag("--delay-acknowledgements", options.delays_acknowledgements);
  app.add_option("--threads", options.thread_count, "Of each side");
  app.add_option("--connections", options.connection_count, "For each thread");
  app.add_option("--rate", options.rate, "Requests per second of each client thread");
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  cidrel::run_benchmark(options);
  return 0;
}
