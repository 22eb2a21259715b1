#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "bench/quorum_floor.h"

namespace cidrel::bench {
namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kMaxWriteBytes = size_t{4} << 20;
constexpr size_t kFileBytes = size_t{64} << 20;
// Bounds the time for which a thread misses that the other one has failed.
constexpr int kPollTimeoutMilliseconds = 100;

// Two threads take turns: one collects the bytes that have arrived while the other's write is in
// flight. So it has two writes in flight at most, like the write-ahead log.
class QuorumFloorServer {
 public:
  Status open(const QuorumFloorOptions& options) {
    spins_ = options.wait_mode == "spin";
    CIDREL_ASSIGN_OR_RETURN(const SocketAddress address,
                            resolve_listen_address(options.listen_address));
    CIDREL_ASSIGN_OR_RETURN(listener_, open_listening_socket(address));
    // Accepted sockets inherit the option.
    const int enabled = 1;
    ::setsockopt(listener_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    if (options.durability != "disk") return {};
    file_ = Descriptor(::open(options.data_directory.c_str(),
                              O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC | O_CLOEXEC, 0600));
    if (!file_.is_open())
      return make_system_error(errno, "cannot create a file for direct I/O in {}",
                               options.data_directory);
    // A flush is fastest on blocks that were written before.
    const auto zeros = allocate_shared_array<char>(kMaxWriteBytes);
    for (size_t offset = 0; offset < kFileBytes; offset += kMaxWriteBytes) {
      CIDREL_RETURN_IF_ERROR(write_blocks(zeros.get(), kMaxWriteBytes, offset));
    }
    return {};
  }

  std::string get_address() const {
    return SocketAddress::get_bound_address(listener_.get()).to_string();
  }

  // Returns only after a write has failed.
  Status serve_clients() {
    {
      std::jthread second_thread;
      if (file_.is_open()) second_thread = std::jthread([this] { serve_groups(); });
      serve_groups();
    }
    return status_;
  }

 private:
  struct Client {
    std::shared_ptr<Descriptor> socket;
    uint64_t received_bytes = 0;
  };
  // The bytes of one write.
  struct Group {
    uint64_t index = 0;
    size_t offset = 0;
    size_t size = 0;
    std::vector<Client> clients;
  };

  Status write_blocks(const char* data, size_t size, size_t offset) const {
    const ssize_t written_size = ::pwrite(file_.get(), data, size, static_cast<off_t>(offset));
    if (std::cmp_equal(written_size, size)) return {};
    return make_system_error(written_size < 0 ? errno : ENOSPC,
                             "cannot write {} bytes at offset {}", size, offset);
  }

  void serve_groups() {
    const auto buffer = allocate_shared_array<char>(kMaxWriteBytes);
    for (Group group;;) {
      receive_group(buffer.get(), group);
      const Status status = file_.is_open() && group.size > 0
                                ? write_blocks(buffer.get(), group.size, group.offset)
                                : Status();
      // Answers are cumulative, so they wait for the earlier write.
      std::unique_lock lock(answer_mutex_);
      answer_condition_.wait(lock, [&] { return answered_count_ == group.index; });
      ++answered_count_;
      answer_condition_.notify_one();
      if (!status) status_ = status;
      if (!status_) return;
      for (const auto& [socket, size] : group.clients) {
        if (::send(socket->get(), &size, sizeof(size), MSG_NOSIGNAL) != sizeof(size))
          ::shutdown(socket->get(), SHUT_RDWR);
      }
    }
  }

  void receive_group(char* buffer, Group& group) {
    const std::lock_guard lock(receive_mutex_);
    descriptors_.assign(1, {.fd = listener_.get(), .events = POLLIN});
    for (const Client& client : clients_)
      descriptors_.push_back({.fd = client.socket->get(), .events = POLLIN});
    const int timeout = spins_ && !clients_.empty() ? 0 : kPollTimeoutMilliseconds;
    if (::poll(descriptors_.data(), descriptors_.size(), timeout) == 0) ::sched_yield();

    size_t size = 0;
    group.clients.clear();
    for (size_t index = 0; index < clients_.size(); ++index) {
      if (descriptors_[index + 1].revents == 0) continue;
      Client& client = clients_[index];
      const ssize_t read_size =
          ::read(client.socket->get(), buffer + size, kMaxWriteBytes / clients_.size());
      if (read_size > 0) {
        size += read_size;
        client.received_bytes += read_size;
        group.clients.push_back(client);
      } else if (read_size == 0 || errno != EAGAIN) {
        client.socket.reset();
      }
    }
    std::erase_if(clients_, [](const Client& client) { return !client.socket; });
    if (descriptors_[0].revents != 0) {
      auto socket = std::make_shared<Descriptor>(
          ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket->is_open()) clients_.push_back({std::move(socket)});
    }

    group.index = group_count_++;
    group.size = (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    group.offset = file_offset_ + group.size > kFileBytes ? 0 : file_offset_;
    file_offset_ = group.offset + group.size;
  }

  bool spins_ = false;
  Descriptor listener_;
  Descriptor file_;

  std::mutex receive_mutex_;
  std::vector<Client> clients_;
  std::vector<pollfd> descriptors_;
  uint64_t group_count_ = 0;
  size_t file_offset_ = 0;

  std::mutex answer_mutex_;
  std::condition_variable answer_condition_;
  uint64_t answered_count_ = 0;
  Status status_;
};

}  // namespace

Result<FloorServer> start_quorum_floor_server(const QuorumFloorOptions& options) {
  QuorumFloorServer server;
  CIDREL_RETURN_IF_ERROR(server.open(options));
  const auto serve = [&] {
    fmt::print(stderr, "error: {}\n", server.serve_clients().get_error().message);
  };
  CIDREL_ASSIGN_OR_RETURN(auto process, ChildProcess::start(serve));
  return FloorServer{server.get_address(), std::move(process)};
}

Status run_quorum_floor_server(const QuorumFloorOptions& options) {
  QuorumFloorServer server;
  CIDREL_RETURN_IF_ERROR(server.open(options));
  fmt::print("serving at {}\n", server.get_address());
  std::fflush(stdout);
  return server.serve_clients();
}

}  // namespace cidrel::bench
