#include "unit/proxy/proxy_fixture.h"

#include "history/types/history_read.h"
#include "protocol/execution/storage_server.h"
#include "protocol/log/wal_replay.h"
#include "proxy/resp_writer.h"
#include "support/instant_wal.h"
#include "support/silent_page_source.h"

namespace cidrel {
namespace {

constexpr Duration kNetworkDelay = 100us;

}  // namespace

Bytes encode_resp_command(const std::vector<Bytes>& words) {
  Bytes bytes;
  RespWriter writer(bytes, RespVersion::kResp2);
  writer.write_array_header(words.size());
  for (const Bytes& word : words) writer.write_bulk_string(word);
  return bytes;
}

bool RecordingApplication::execute(const LogPoint&, const SharedBytes& payload, Bytes* results) {
  ExecutedBatch& batch = batches.emplace_back(ExecutedBatch{.payload_size = payload->size()});
  Position position = positions_.back();
  Bytes encoded_results = encode_values(outcome);
  ByteReader reader(*payload);
  reader.read(batch.header);
  ParsedCommand command;
  StreamSegment segment;  // What remains of the current one.
  bool is_skipping = false;
  for (ByteView canonical; outcome == BatchOutcome::kExecuted && reader.read(canonical);) {
    if (canonical.starts_with(kSegmentMarker)) {
      if (canonical.size() == kBatchTrailerBytes) {
        batch.trailer = decode_value<BatchTrailer>(canonical).value();
        break;
      }
      if (canonical.size() == kNewIdProofBytes) continue;
      segment = decode_value<StreamSegment>(canonical.substr(0, kStreamSegmentBytes)).value();
      batch.segments.push_back(segment);
      const SegmentGap gap =
          decode_value<SegmentGap>(canonical.substr(kStreamSegmentBytes)).value_or(0);
      is_skipping =
          segment.is_dependent && segment.first_sequence > next_sequences_[segment.stream_id] + gap;
      continue;
    }
    const bool is_in_segment = segment.command_count > 0;
    uint64_t& next_sequence = next_sequences_[segment.stream_id];
    EXPECT_TRUE(commands_.decode_command(canonical, command));
    AppendBuffer reply;
    const bool is_deferrable = reader.get_remainder().starts_with(kDeferrableMarker);
    if (is_deferrable) reader.read_raw(sizeof(kDeferrableMarker));
    if (is_in_segment && is_skipping) {
      batch.commands.emplace_back("skipped");
      reply.append_value(Deferral::kSkipped);
    } else if (is_deferrable && deferral && command.request_id == "old") {
      batch.commands.emplace_back("deferred");
      reply.append_value(*deferral);
    } else if (command.spec->is_write() && batch.header.kind == BatchKind::kLookupOnly &&
               (command.request_id == "old" || command.request_id.starts_with("new"))) {
      batch.commands.emplace_back("refused");
      ReplyWriter(reply).write_error("NOSPACE the disk is full");
    } else if (command.spec->opcode == kRequestCancelOpcode && command.arguments[0].is_present) {
      batch.commands.emplace_back("forgotten");
      ReplyWriter(reply).write_error("FORGOTTEN SINCE is before the window");
    } else if (command.spec->is_write()) {
      batch.commands.emplace_back(command.request_id);
      ReplyWriter(reply).write_position(++position);
      ByteWriter(history_).write(
          HistoryEntry{batch.header.wall_time_us, canonical, reply.get_view()});
    } else {
      batch.commands.emplace_back(command.spec->name);
      ReplyWriter(reply).write_position(position);
    }
    ByteWriter(encoded_results).write(reply.get_view());
    if (!is_in_segment) continue;
    --segment.command_count;
    ++segment.first_sequence;
    is_skipping = decode_deferral(reply.get_view()).has_value();
    if (!is_skipping) next_sequence = segment.first_sequence;
  }
  positions_.push_back(position);
  if (results != nullptr) results->append(encoded_results);
  return true;
}

Result<Bytes> RecordingApplication::read_history(ByteView encoded_request) {
  ++history_read_count;
  if (!is_history_available) return make_error("the disk is damaged");
  return create_history_read_handler([this](HistoryReadRequest request) {
    if (is_loading) return HistoryPage{.is_loading = true, .oldest_position = kMaxPosition};
    if (request.from < first_loaded_position)
      return HistoryPage{.is_loading = true, .oldest_position = first_loaded_position};
    HistoryPage page{.last_position = std::min(visible_position, get_commit_position()),
                     .is_trimmed = request.from < oldest_position,
                     .oldest_position = oldest_position};
    if (!page.is_trimmed && request.from <= page.last_position) {
      request.max_count =
          std::min<uint64_t>(request.max_count, page.last_position - request.from + 1);
      extend_page(request, Position{1}, history_, page);
    }
    return page;
  })(encoded_request);
}

class ProxyFixture::Sender : public MessageSender {
 public:
  Sender(ProxyFixture& fixture, PeerId source) : fixture_(fixture), source_(source) {}

  void send(PeerId destination, ByteView message) override {
    if (!fixture_.is_proxy_connected_ && (source_ == kProxyPeer || destination == kProxyPeer)) {
      return;
    }
    fixture_.scheduler_.schedule_after(kNetworkDelay, [this, destination, bytes = Bytes(message)] {
      fixture_.deliver_message(source_, destination, bytes);
    });
  }
  void multicast(ReplicaMask destinations, ByteView message) override {
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      if ((destinations >> index & 1) != 0) send({index}, message);
    }
  }

 private:
  ProxyFixture& fixture_;
  PeerId source_;
};

struct ProxyFixture::Node {
  Sender sender;
  RecordingApplication application;
  StorageServer server{application};
  StorageClient execution{server.get_queues()};
  InstantWal log;
  SilentPageSource page_source;
  std::unique_ptr<Replica> replica;
  MonotonicTime poll_time = kNever;
};

ProxyFixture::ProxyFixture() : proxy_sender_(std::make_unique<Sender>(*this, kProxyPeer)) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    rpc_servers_.get_server(index).register_method(
        kHistoryReadMethod, [this, index](ByteView request) -> Result<Bytes> {
          if (contains_replica(refusing_replicas_, index))
            return Error{"the connection was refused", ECONNREFUSED};
          if (index != paused_replica_ && !are_calls_dropped_ &&
              !contains_replica(silent_replicas_, index)) {
            Result<Bytes> page = get_application(index).read_history(request.substr(sizeof(LogId)));
            if (page) scheduler_.add_blocking_time(transfer_time_per_byte_ * page->size());
            return page;
          }
          scheduler_.add_blocking_time(3s);
          return make_error("the call timed out");
        });
  }
  format_replicas();
}

ProxyFixture::~ProxyFixture() = default;

void ProxyFixture::format_replicas() {
  std::ranges::move(std::exchange(nodes_, {}), std::back_inserter(replaced_nodes_));
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    Node& node = *nodes_.emplace_back(new Node{{*this, {index}}, RecordingApplication(commands_)});
    WalReplay replay{CheckpointPoint{}};
    node.log.replay = &replay;
    format_replica_log(node.log);
    node.log.replay = nullptr;
    node.replica = std::make_unique<Replica>(
        ReplicaIdentity{index, kReplicaCount, replaced_nodes_.size() * 8 + index + 1},
        // RecordingApplication executes no batch groups.
        ProtocolOptions{.forwarding_datagram_rate = UINT64_MAX}, *replay.finish(), node.sender,
        node.log, node.page_source, node.execution, scheduler_.read_clock());
    poll_replica(index);
  }
}

void ProxyFixture::set_deferral(std::optional<Deferral> deferral) {
  for (const auto& node : nodes_) node->application.deferral = deferral;
}

RecordingApplication& ProxyFixture::get_application(ReplicaIndex index) {
  return nodes_[index]->application;
}

void ProxyFixture::start_proxy() {
  proxy_ = std::make_unique<ProxyCore>(ProxyIdentity{"proxy-0", "cluster", kReplicaCount, 7},
                                       options_, ProtocolOptions{}, ledger_, *proxy_sender_,
                                       rpc_client_, runner_factory_, scheduler_.read_clock());
  poll_proxy();
  ASSERT_TRUE(scheduler_.run_until([this] { return proxy_->get_status().is_ready; }));
  scheduler_.run_for(500ms);
}

ConnectionId ProxyFixture::connect_client() {
  const ConnectionId id = proxy_->open_connection();
  clients_[id] = {};
  return id;
}

void ProxyFixture::close_client(ConnectionId id) {
  proxy_->close_connection(id);
  clients_.erase(id);
}

void ProxyFixture::send_bytes(ConnectionId id, ByteView bytes) {
  clients_.at(id).unsent.append(bytes);
  transfer_bytes(id);
  schedule_poll(scheduler_.get_time(), proxy_poll_time_, [this] { poll_proxy(); });
}

void ProxyFixture::send_command(ConnectionId id, const std::vector<Bytes>& words) {
  send_bytes(id, encode_resp_command(words));
}

Bytes ProxyFixture::receive_bytes(ConnectionId id, Duration duration) {
  transfer_bytes(id);
  poll_proxy();
  scheduler_.run_for(duration);
  return std::exchange(clients_.at(id).received, {});
}

bool ProxyFixture::transfer_bytes(ConnectionId id) {
  Client& client = clients_.at(id);
  const ByteView output = client.is_reading ? proxy_->get_output(id) : ByteView();
  client.received.append(output);
  if (!output.empty()) proxy_->consume_output(scheduler_.read_clock(), id, output.size());
  bool has_transferred = !output.empty();
  while (const size_t size = std::min(proxy_->get_input_capacity(id), client.unsent.size())) {
    proxy_->handle_input(scheduler_.read_clock(), id, ByteView(client.unsent).substr(0, size));
    client.unsent.erase(0, size);
    has_transferred = true;
  }
  return has_transferred;
}

// Only reported connections are served, and only at requested times, so a lost wake-up shows.
void ProxyFixture::poll_proxy() {
  MonotonicTime time = proxy_->poll(scheduler_.read_clock());
  while (const auto id = proxy_->take_changed_connection()) {
    if (transfer_bytes(*id)) time = scheduler_.get_time();
  }
  schedule_poll(time, proxy_poll_time_, [this] { poll_proxy(); });
}

void ProxyFixture::poll_replica(ReplicaIndex index) {
  Node& node = *nodes_[index];
  const WalSequence sequence = node.log.get_last_sequence();
  const MonotonicTime time = node.replica->poll(scheduler_.read_clock());
  const bool has_executed = node.server.poll(scheduler_.get_time()).has_advanced;
  CIDREL_ASSERT(node.execution.receive_events().is_ok());
  schedule_poll(
      sequence == node.log.get_last_sequence() && !has_executed ? time : scheduler_.get_time(),
      node.poll_time, [this, index] { poll_replica(index); });
}

void ProxyFixture::schedule_poll(MonotonicTime time, MonotonicTime& scheduled_time,
                                 std::function<void()> poll) {
  time = std::max(time, scheduler_.get_time() + 1us);
  if (time >= scheduled_time) return;
  scheduled_time = time;
  scheduler_.schedule_at(time, [time, &scheduled_time, poll = std::move(poll)] {
    if (scheduled_time != time) return;
    scheduled_time = kNever;
    poll();
  });
}

void ProxyFixture::deliver_message(PeerId source, PeerId destination, ByteView message) {
  if ((source == kProxyPeer || destination == kProxyPeer) &&
      contains_replica(unlinked_replicas_, std::min(source.value, destination.value))) {
    return;
  }
  if (destination == kProxyPeer) {
    proxy_->handle_message(scheduler_.read_clock(), source, message);
    poll_proxy();
  } else if (destination.value != paused_replica_) {
    nodes_[destination.value]->replica->handle_message(scheduler_.read_clock(), source, message);
    poll_replica(destination.value);
  }
}

}  // namespace cidrel
