// Feeds messages to a replica and a submitter of a running three-replica cluster. No message may
// crash its receiver. Messages between nodes are authenticated, so the protocol need not stay
// correct under forged ones.
//
// The input is a sequence of steps. Each advances time, and may deliver raw bytes, or a copy of a
// recent real message with one byte range replaced, which reaches far deeper than random bytes.

#include <deque>

#include "protocol/client/submitter.h"
#include "protocol/execution/storage_server.h"
#include "protocol/replica.h"
#include "support/instant_wal.h"
#include "support/silent_page_source.h"

namespace cidrel {
namespace {

constexpr uint32_t kReplicaCount = 3;
constexpr PeerId kProxy{kMaxReplicas};

struct Packet {
  PeerId source;
  PeerId destination;
  Bytes bytes;
};

struct Step {
  uint8_t action = 0;
  uint8_t replica = 0;
  uint8_t packet_index = 0;
  uint8_t duration_index = 0;
  uint8_t unreachable_peers = 0;  // Bit `i` drops the messages to peer `i`.
  uint8_t offset = 0;
  ByteView bytes;
  CIDREL_FIELDS(action, replica, packet_index, duration_index, unreachable_peers, offset, bytes)
};

class QueueSender : public MessageSender {
 public:
  QueueSender(PeerId self, std::deque<Packet>& queue) : self_(self), queue_(queue) {}
  void send(PeerId destination, ByteView message) override {
    queue_.push_back({self_, destination, Bytes(message)});
  }
  void multicast(ReplicaMask destinations, ByteView message) override {
    for_each_replica(destinations, [&](ReplicaIndex replica) { send(PeerId{replica}, message); });
  }

 private:
  PeerId self_;
  std::deque<Packet>& queue_;
};

// Has no state, and checks the order of the protocol's calls.
class IndexApplication : public Application {
 public:
  void prefetch(const SharedBytes&) override {}
  bool execute(const LogPoint& point, const SharedBytes&, Bytes*) override {
    CIDREL_ASSERT(point.index == executed_ + 1, "{} after {}", point.index, executed_);
    executed_ = point.index;
    return true;
  }
  void commit(LogIndex index, View) override {
    CIDREL_ASSERT(index <= executed_, "{} after {}", index, executed_);
    committed_ = index;
  }
  void roll_back(LogIndex index) override {
    CIDREL_ASSERT(index >= committed_, "{} before {}", index, committed_);
    executed_ = index;
  }
  CheckpointPoint get_checkpoint() const override { return {}; }
  void request_checkpoint() override {}
  Position get_commit_position() const override { return {committed_.value}; }
  bool has_space() const override { return true; }
  std::optional<Bytes> propose_control_payload() override { return std::nullopt; }
  StateDigest get_newest_digest() const override { return {}; }
  void request_state_transfer(LogIndex, const std::vector<ReplicaIndex>&) override {}
  std::optional<CheckpointPoint> take_transferred_checkpoint() override { return std::nullopt; }
  void discard_state() override { executed_ = committed_ = {}; }

 private:
  LogIndex executed_;
  LogIndex committed_;
};

struct ReplicaFixture {
  ReplicaFixture(ReplicaIndex index, std::deque<Packet>& queue) : sender(PeerId{index}, queue) {}

  void start(ReplicaIndex index, bool is_formatted, ClockReading now) {
    replica.reset();
    application = {};
    execution.emplace(server.emplace(application).get_queues());
    RestoredReplica restored = *WalReplay({}).finish();
    restored.metadata = {.disk_state =
                             is_formatted ? DiskState::kNewlyFormatted : DiskState::kIncomplete};
    replica.emplace(ReplicaIdentity{index, kReplicaCount, ++start_count}, ProtocolOptions{},
                    std::move(restored), sender, wal, page_source, *execution, now);
  }

  QueueSender sender;
  InstantWal wal{WalSequence{1}};
  SilentPageSource page_source;
  IndexApplication application;
  std::optional<StorageServer> server;
  std::optional<StorageClient> execution;
  std::optional<Replica> replica;
  uint64_t start_count = 0;
};

class FuzzedCluster : CommitListener {
 public:
  FuzzedCluster() {
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      replicas_.emplace_back(index, queue_).start(index, true, now_);
    }
    for (int round = 0; round < 6; ++round) run_round(10ms, 0);
  }

  void run_step(const Step& step) {
    const ReplicaIndex index = step.replica % kReplicaCount;
    Packet packet = recent_.at(step.packet_index % recent_.size());
    switch (step.action % 8) {
      case 0:
        submitter_.submit(now_, "payload");
        break;
      case 1:
        static_cast<void>(replicas_[index].replica->transfer_leadership(now_, std::nullopt));
        break;
      case 2:
        replicas_[index].start(index, false, now_);
        break;
      case 3:
        deliver({packet.source, packet.destination, Bytes(step.bytes)});
        break;
      case 4:
        break;
      case 5:
        packet.source = PeerId{index};
        [[fallthrough]];
      default:
        packet.bytes.replace(step.offset % packet.bytes.size(), step.bytes.size(), step.bytes);
        deliver(packet);
    }
    constexpr std::array<Duration, 4> kDurations{10us, 300us, 5ms, 400ms};
    run_round(kDurations.at(step.duration_index % kDurations.size()), step.unreachable_peers);
  }

 private:
  void handle_commit(uint64_t, ByteView, CommitPath) override {}

  void deliver(const Packet& packet) {
    if (packet.destination == kProxy) {
      submitter_.handle_message(now_, packet.source, packet.bytes);
    } else {
      replicas_.at(packet.destination.value)
          .replica->handle_message(now_, packet.source, packet.bytes);
    }
  }

  void run_round(Duration duration, uint8_t unreachable_peers) {
    now_ = {now_.monotonic + duration, now_.local + duration};
    for (const Packet& packet : std::exchange(queue_, {})) {
      if (!contains_replica(unreachable_peers, packet.destination.value)) deliver(packet);
      recent_.push_back(packet);
      if (recent_.size() > 32) recent_.pop_front();
    }
    for (ReplicaFixture& fixture : replicas_) {
      fixture.replica->poll(now_);
      fixture.server->poll(now_.monotonic);
      *fixture.execution->receive_events();
      fixture.replica->poll(now_);
    }
    submitter_.poll(now_);
  }

  ClockReading now_{MonotonicTime(1000s), LocalTime(1'800'000'000s)};
  std::deque<Packet> queue_;
  std::deque<Packet> recent_;
  std::deque<ReplicaFixture> replicas_;
  QueueSender proxy_sender_{kProxy, queue_};
  Submitter submitter_{kReplicaCount, 1, {}, proxy_sender_, *this, now_};
};

}  // namespace
}  // namespace cidrel

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cidrel::ByteReader input({reinterpret_cast<const char*>(data), size});
  cidrel::FuzzedCluster cluster;
  for (cidrel::Step step; input.read(step);) cluster.run_step(step);
  return 0;
}
