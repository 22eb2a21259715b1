#include "cli/host_probes.h"

#include <poll.h>
#include <sys/socket.h>

#include "clock/software_clock.h"
#include "config/secrets.h"
#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "net/udp_socket.h"

namespace cidrel {
namespace {

Result<Duration> measure_handshake(const SocketAddress& address) {
  constexpr int kTimeoutMs = 1000;
  const Descriptor stream(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK, 0));
  const MonotonicTime start_time = read_monotonic_time();
  int error_number = connect(stream.get(), address.get_data(), address.get_size()) == 0 ? 0 : errno;
  if (error_number == EINPROGRESS) {
    pollfd request = {.fd = stream.get(), .events = POLLOUT};
    socklen_t size = sizeof(error_number);
    error_number = ETIMEDOUT;
    if (poll(&request, 1, kTimeoutMs) > 0) {
      getsockopt(stream.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    }
  }
  if (error_number != 0 && error_number != ECONNREFUSED) {
    return make_system_error(error_number, "cannot reach {}", address.to_string());
  }
  return read_monotonic_time() - start_time;
}

}  // namespace

Result<Histogram> measure_flush_time(const std::string& directory) {
  constexpr size_t kBlockCount = 1000;
  const auto file_system = create_posix_file_system();
  const std::string path = join_path(directory, "doctor-" + generate_cluster_id() + ".tmp");
  CIDREL_ASSIGN_OR_RETURN(const auto file,
                          file_system->open_file(path, OpenMode::kCreate, Caching::kDirect));
  CIDREL_RETURN_IF_ERROR(file_system->remove_file(path));
  const AlignedBuffer buffer(kBlockCount * kIoAlignment);
  std::ranges::fill(buffer.get_bytes(), 1);
  const ByteView content = view_bytes(buffer.get_bytes());
  CIDREL_RETURN_IF_ERROR(file->write_at(0, content));
  CIDREL_RETURN_IF_ERROR(file->sync());

  Histogram histogram;
  for (size_t block = 0; block < kBlockCount && histogram.get_sum() < 1s; ++block) {
    const MonotonicTime start_time = read_monotonic_time();
    CIDREL_RETURN_IF_ERROR(file->write_at(block * kIoAlignment, content.substr(0, kIoAlignment)));
    CIDREL_RETURN_IF_ERROR(file->sync());
    histogram.record(read_monotonic_time() - start_time);
  }
  return histogram;
}

Result<RouteMeasurement> measure_route(const std::string& address) {
  constexpr int kHandshakeCount = 15;
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress destination, SocketAddress::resolve(address));
  Histogram histogram;
  for (int count = 0; count < kHandshakeCount; ++count) {
    CIDREL_ASSIGN_OR_RETURN(const Duration round_trip, measure_handshake(destination));
    histogram.record(round_trip);
  }
  CIDREL_ASSIGN_OR_RETURN(const uint64_t datagram_bytes, read_max_datagram_bytes(destination));
  return RouteMeasurement{histogram.get_quantile(0.5), datagram_bytes};
}

Duration measure_clock_read_time() {
  constexpr int kSampleCount = 100;
  constexpr int kReadCount = 1'000;
  // The shortest sample is one that no preemption inflated.
  Duration shortest_duration = Duration::max();
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const MonotonicTime start_time = read_monotonic_time();
    MonotonicTime end_time = start_time;
    for (int count = 0; count < kReadCount; ++count) end_time = read_monotonic_time();
    shortest_duration = std::min(shortest_duration, end_time - start_time);
  }
  return shortest_duration / kReadCount;
}

}  // namespace cidrel
