#include <poll.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "bench/quorum_floor.h"
#include "bench/stream.h"
#include "clock/software_clock.h"

namespace cidrel::bench {
namespace {

constexpr ByteView kGreeting = "\n";
constexpr Duration kGreetingTimeout = 10s;
// A server that is further behind is disconnected.
constexpr size_t kMaxOutputBytes = size_t{64} << 20;

class QuorumFloorClient final : public RequestChannel {
 public:
  explicit QuorumFloorClient(ReplyListener& listener) : listener_(listener) {}

  Status add_server(const Endpoint& endpoint) {
    CIDREL_ASSIGN_OR_RETURN(Stream stream, Stream::connect(endpoint, nullptr));
    servers_.push_back({endpoint.address.to_string(), std::move(stream), Bytes(kGreeting)});
    return {};
  }

  bool has_tried_all() const override {
    return std::ranges::none_of(servers_, &Server::is_connecting);
  }

  std::optional<Route> draw_route(uint16_t /*avoided_proxy*/) override {
    return has_majority() ? std::optional(Route{}) : std::nullopt;
  }

  void send_request(const Route& /*route*/, const Request& request, uint64_t token) override {
    command_.clear();
    encoder_.append_request(command_, request);
    for (Server& server : servers_) {
      if (server.stream.is_open()) server.output += command_;
    }
    pending_requests_.push_back({token, sent_bytes_ += command_.size()});
  }

  void flush() override {
    for (Server& server : servers_) close_on_error(server, write_output(server));
  }

  bool poll(Duration timeout) override {
    descriptors_.clear();
    for (const Server& server : servers_) {
      descriptors_.push_back(
          {.fd = server.stream.get_socket(),
           .events = static_cast<int16_t>(server.output.empty() ? POLLIN : POLLIN | POLLOUT)});
    }
    const timespec wait = convert_to_timespec(timeout);
    if (::ppoll(descriptors_.data(), descriptors_.size(), &wait, nullptr) <= 0) return false;
    for (size_t index = 0; index < servers_.size(); ++index) {
      if (descriptors_[index].revents == 0) continue;
      close_on_error(servers_[index], handle_events(servers_[index], descriptors_[index].revents));
    }
    durable_sizes_.clear();
    for (const Server& server : servers_) durable_sizes_.push_back(server.durable_bytes);
    std::ranges::sort(durable_sizes_, std::greater());
    answer_requests(durable_sizes_[servers_.size() / 2], "+OK\r\n");
    return true;
  }

  void run_maintenance(MonotonicTime now) override {
    for (Server& server : servers_) {
      if (now < greeting_deadline_ || !server.is_connecting()) continue;
      close_on_error(server, make_error("no answer within {} s", kGreetingTimeout / 1s));
    }
    if (!has_majority()) answer_requests(sent_bytes_, {});
  }

  void close_connection(uint32_t /*index*/, const Error& /*cause*/) override {
    answer_requests(sent_bytes_, {});
  }

 private:
  struct Server {
    bool is_connecting() const { return stream.is_open() && durable_bytes == 0; }

    std::string address;
    Stream stream;
    Bytes output;
    Bytes input;
    uint64_t durable_bytes = 0;
  };
  struct PendingRequest {
    uint64_t token;
    uint64_t end_offset;  // In the stream.
  };

  bool has_majority() const {
    const auto is_open = [](const Server& server) { return server.stream.is_open(); };
    return 2 * std::ranges::count_if(servers_, is_open) > std::ssize(servers_);
  }

  static Status write_output(Server& server) {
    if (server.output.size() > kMaxOutputBytes)
      return make_error("the server is {} bytes behind", server.output.size());
    return server.stream.write_some(server.output);
  }

  Status handle_events(Server& server, uint32_t events) const {
    server.stream.record_events(events);
    std::array<char, 1024> buffer;
    CIDREL_ASSIGN_OR_RETURN(const size_t size, server.stream.read_some(buffer));
    server.input.append(buffer.data(), size);
    constexpr size_t kCountBytes = sizeof(server.durable_bytes);
    if (const size_t end = server.input.size() / kCountBytes * kCountBytes; end > 0) {
      uint64_t durable_bytes = 0;
      std::memcpy(&durable_bytes, &server.input[end - kCountBytes], kCountBytes);
      if (durable_bytes > sent_bytes_) {
        return make_error("not a quorum floor server: it acknowledged {} of {} bytes",
                          durable_bytes, sent_bytes_);
      }
      server.durable_bytes = durable_bytes;
      server.input.erase(0, end);
    }
    return write_output(server);
  }

  void close_on_error(Server& server, const Status& status) {
    if (status) return;
    record_error(make_error("{}: {}", server.address, status.get_error().message));
    server.stream = {};
    server.output.clear();
  }

  void answer_requests(uint64_t end_offset, ByteView reply) {
    const MonotonicTime now = read_monotonic_time();
    for (; !pending_requests_.empty() && pending_requests_.front().end_offset <= end_offset;
         pending_requests_.pop_front()) {
      listener_.handle_reply(pending_requests_.front().token, reply, now);
    }
  }

  ReplyListener& listener_;
  const MonotonicTime greeting_deadline_ = read_monotonic_time() + kGreetingTimeout;
  std::vector<Server> servers_;
  std::deque<PendingRequest> pending_requests_;
  uint64_t sent_bytes_ = kGreeting.size();
  RequestEncoder encoder_;
  Bytes command_;
  std::vector<pollfd> descriptors_;
  std::vector<uint64_t> durable_sizes_;
};

}  // namespace

Result<std::unique_ptr<RequestChannel>> connect_quorum_floor(const Endpoints& endpoints,
                                                             ReplyListener& listener) {
  auto client = std::make_unique<QuorumFloorClient>(listener);
  for (const Endpoint& server : endpoints.servers)
    CIDREL_RETURN_IF_ERROR(client->add_server(server));
  return std::unique_ptr<RequestChannel>(std::move(client));
}

}  // namespace cidrel::bench
