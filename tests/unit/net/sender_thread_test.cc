#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "net/datagram_sender.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

constexpr size_t kDatagramBytes = 1350;

std::atomic<bool> is_suspended = false;
std::atomic<bool> should_resume = false;

void wait_for_resumption(int) {
  is_suspended = true;
  while (!should_resume) sched_yield();
  is_suspended = false;
}

std::optional<pid_t> find_sender_thread() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name == "udp-sender") return std::stoi(entry.path().filename());
  }
  return std::nullopt;
}

TEST(SenderThreadTest, TheProducerSendsEachJobOfASuspendedThreadOnceAndInOrder) {
  const auto loop = *EventLoop::create(PollMode::kOff);
  const auto socket = *UdpSocket::open(get_ephemeral_address());
  DatagramSender inline_sender(*socket, kDatagramBytes);
  SenderThread thread(*socket, kDatagramBytes, PollMode::kOff);
  const SendEnvelope envelope{
      .destination_count = 1,
      .destinations = {SocketAddress::get_bound_address(socket->get_descriptor())}};
  std::vector<size_t> frame_sizes;
  const auto wait_for_datagrams = [&](size_t count) {
    run_loop_until(*loop, [&] {
      socket->receive_datagrams([&](const SocketAddress&, std::span<char> datagram, Duration) {
        frame_sizes.push_back(datagram.size() - kDatagramOverheadBytes);
      });
      return frame_sizes.size() >= count;
    });
  };

  run_loop_until(*loop, [] { return find_sender_thread().has_value(); });
  should_resume = false;
  std::signal(SIGUSR1, wait_for_resumption);
  tgkill(getpid(), find_sender_thread().value_or(0), SIGUSR1);
  run_loop_until(*loop, [] { return is_suspended.load(); });

  EXPECT_TRUE(thread.enqueue_frames(envelope, "1"));
  EXPECT_TRUE(thread.enqueue_frames(envelope, "22"));
  const MonotonicTime now = read_monotonic_time();
  EXPECT_FALSE(thread.take_over_if_stalled(now, inline_sender));
  EXPECT_TRUE(thread.take_over_if_stalled(now + 1ms, inline_sender));
  EXPECT_EQ(thread.count_queued_jobs(), 0U);
  EXPECT_FALSE(thread.enqueue_frames(envelope, "refused"));
  wait_for_datagrams(2);

  should_resume = true;
  run_loop_until(*loop, [&] { return thread.enqueue_frames(envelope, "333"); });
  wait_for_datagrams(3);
  EXPECT_THAT(frame_sizes, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace cidrel
