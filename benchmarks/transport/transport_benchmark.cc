// Measures round trips through UdpTransport on loopback, in the shape of a leader and its proxies:
// each client thread sends Poisson arrivals to one server thread, which works and replies.
//
//   transport_benchmark CLIENTS RATE WORK_US POLLING OFFLOAD [SECONDS [DELAY_US]]
//
// POLLING and OFFLOAD are auto, on or off. DELAY_US is an injected delay towards the server.

#include <sys/resource.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "clock/software_clock.h"
#include "net/udp_transport.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

constexpr size_t kRequestBytes = 250;
constexpr size_t kReplyBytes = 100;
constexpr Duration kWarmup = 300ms;

struct Endpoint {
  Endpoint(const NetworkOptions& options, NodeId node_id, UdpTransport::MessageHandler handler)
      : loop(*EventLoop::create(options.poll_mode)),
        transport(*UdpTransport::create(
            *loop, {options, node_id, 1, *SocketAddress::resolve("127.0.0.1:0")},
            KeyRing("benchmark", {Bytes(32, 'k')}), std::move(handler))) {}

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<UdpTransport> transport;
};

// A request starts with its scheduled time, which the reply repeats.
Histogram run_client(const NetworkOptions& options, const SocketAddress& server, double rate,
                     Duration duration) {
  Histogram latencies;
  const MonotonicTime start_time = read_monotonic_time();
  Endpoint client(options, kProxyBit, [&](MonotonicTime now, PeerId, ByteView reply) {
    MonotonicTime scheduled_time;
    ByteReader(reply).read(scheduled_time);
    if (scheduled_time > start_time + kWarmup) latencies.record(now - scheduled_time);
  });
  client.transport->set_replica_address(0, server);
  std::mt19937_64 random(generate_random_integer());
  MonotonicTime send_time = read_monotonic_time();
  client.loop->run([&] {
    const MonotonicTime now = read_monotonic_time();
    while (send_time <= now) {
      Bytes request = encode_values(send_time);
      request.resize(kRequestBytes);
      client.transport->send(PeerId{0}, request);
      send_time +=
          std::chrono::duration_cast<Duration>(std::exponential_distribution(rate)(random) * 1.0s);
    }
    client.transport->flush_messages();
    client.loop->mark_busy();
    if (now > start_time + kWarmup + duration) client.loop->stop();
    return send_time;
  });
  return latencies;
}

template <typename Mode>
Mode parse_mode(std::string_view text) {
  return text == "on" ? Mode::kOn : text == "off" ? Mode::kOff : Mode::kAuto;
}

void run_benchmark(const std::vector<std::string>& arguments) {
  const size_t client_count = std::stoul(arguments[0]);
  const double rate = std::stod(arguments[1]);
  const auto work_time = std::chrono::duration_cast<Duration>(std::stod(arguments[2]) * 1us);
  const NetworkOptions options{.poll_mode = parse_mode<PollMode>(arguments[3]),
                               .send_offload = parse_mode<SendOffload>(arguments[4])};
  const Duration duration = (arguments.size() > 5 ? std::stoi(arguments[5]) : 3) * 1s;
  const Duration delay = (arguments.size() > 6 ? std::stoi(arguments[6]) : 0) * 1us;

  Endpoint server(options, 0, [&](MonotonicTime now, PeerId source, ByteView request) {
    const MonotonicTime end_time = std::max(now, read_monotonic_time()) + work_time;
    while (read_monotonic_time() < end_time) continue;
    server.transport->send(source, request.substr(0, kReplyBytes));
    server.loop->mark_busy();
  });
  server.transport->set_link_faults({.others = {.delay = delay}});
  const SocketAddress server_address = server.transport->get_local_address();
  const std::jthread server_thread([&] {
    server.loop->run([&] {
      server.transport->deliver_messages();
      return server.transport->finish_iteration(read_monotonic_time());
    });
  });

  std::vector<Histogram> client_latencies(client_count);
  std::vector<std::jthread> clients;
  clients.reserve(client_count);
  for (Histogram& latencies : client_latencies) {
    clients.emplace_back([&, output = &latencies] {
      *output = run_client({.poll_mode = options.poll_mode, .send_offload = SendOffload::kOff},
                           server_address, rate / static_cast<double>(client_count), duration);
    });
  }
  clients.clear();
  server.loop->stop();

  Histogram total;
  for (const Histogram& latencies : client_latencies) total.merge(latencies);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const Duration cpu_time = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1s +
                            (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1us;
  fmt::print("{:.0f} replies/s  p50 {:.1f} us  p99 {:.1f} us  p99.9 {:.1f} us  {:.1f} cores\n",
             static_cast<double>(total.get_count()) / convert_to_seconds(duration),
             total.get_quantile(0.5) / 1.0us, total.get_quantile(0.99) / 1.0us,
             total.get_quantile(0.999) / 1.0us,
             convert_to_seconds(cpu_time) / convert_to_seconds(duration + kWarmup));
}

}  // namespace
}  // namespace cidrel

int main(int argc, char** argv) {
  if (argc < 6) {
    fmt::print(stderr, "usage: {} CLIENTS RATE WORK_US POLLING OFFLOAD [SECONDS [DELAY_US]]\n",
               argv[0]);
    return 2;
  }
  cidrel::run_benchmark({argv + 1, argv + argc});
  return 0;
}
