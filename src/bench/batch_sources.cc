#include "bench/batch_sources.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "clock/software_clock.h"
#include "config/member_config.h"
#include "net/udp_transport.h"
#include "node/admin_client.h"
#include "node/agreement_gate.h"
#include "node/membership_discovery.h"
#include "os/entropy.h"
#include "protocol/client/submitter.h"
#include "protocol/membership/peer_router.h"
#include "proxy/reply_renderer.h"
#include "proxy/resp_parser.h"
#include "state/batch.h"
#include "state/command_table.h"
#include "state/program_identity.h"

namespace cidrel::bench {
namespace {

// Converts a request to the payload of a batch, and the batch's results to a RESP reply. A returned
// view is valid until the next call.
class BatchCodec {
 public:
  explicit BatchCodec(const StateMachine& state_machine) : commands_(state_machine) {}

  bool has_ledger_commands() const { return commands_.find_command("LEDGER.TRANSFER") != nullptr; }

  void set_program(ProgramFingerprint program) { builder_ = BatchBuilder({.program = program}); }

  ByteView encode_payload(const Request& request, const BatchHeader& header) {
    text_.clear();
    canonical_.clear();
    builder_.clear();
    encoder_.append_request(text_, request);
    const bool is_parsed = RespParser().parse_command(text_, words_).is_ok();
    const CommandSpec* spec = is_parsed ? commands_.find_command(words_[0]) : nullptr;
    // A command that the state machine rejects leaves the batch empty, and gets an error reply.
    if (spec != nullptr &&
        commands_.encode_command(*spec, std::span(words_).subspan(1), canonical_)) {
      builder_.add_command(*spec, canonical_);
    }
    return builder_.finish(header);
  }

  ByteView render_results(ByteView results) {
    text_.clear();
    RespWriter writer(text_, RespVersion::kResp2);
    if (decode_batch_results(results, words_) == BatchOutcome::kExecuted && words_.size() == 1 &&
        decode_reply(words_[0], commands_.get_status_names(), reply_)) {
      render_reply(reply_, writer);
    } else {
      writer.write_error("TIMEOUT", "the results of the batch are not one reply");
    }
    return text_;
  }

 private:
  const CommandTable commands_;
  RequestEncoder encoder_;
  BatchBuilder builder_;
  Bytes text_;
  Bytes canonical_;
  std::vector<ByteView> words_;
  DecodedReply reply_;
};

class BatchSources final : public RequestChannel {
 public:
  BatchSources(const LoadPlan& plan, const WorkerShare& share, ReplyListener& listener)
      : listener_(listener),
        codec_(*plan.state_machine),
        random_(plan.run_seed + share.first_connection_id),
        quorum_deadline_(read_monotonic_time() + plan.client_timeout),
        next_connection_id_(share.first_connection_id) {}

  Status open_sources(const Config& config, const StateMachine& state_machine,
                      size_t source_count) {
    if (!codec_.has_ledger_commands())
      return make_error("--target replicas requires the ledger state machine");
    CIDREL_ASSIGN_OR_RETURN(loop_, EventLoop::create(PollMode::kOff));
    CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring, load_cluster_key_ring(config));
    const ClusterSettings settings =
        list_cluster_settings({.replica_names = list_replica_names(config),
                               .state_machine = &state_machine,
                               .compatible_programs = config.storage.compatible_programs});
    RpcClient client(key_ring);
    const std::optional<Membership> membership = discover_membership(client, config, 5s);
    if (!membership) return make_error("no replica of {} answers", config.path);
    codec_.set_program(ProgramIdentity(state_machine, config.storage.compatible_programs)
                           .get_logged_program(membership->versions));
    while (sources_.size() < source_count) {
      CIDREL_RETURN_IF_ERROR(sources_.emplace_back(std::make_unique<Source>(*this))
                                 ->open(config, key_ring, settings, *membership));
    }
    return {};
  }

  bool has_tried_all() const override {
    return std::ranges::all_of(sources_,
                               [](const auto& source) { return source->submitter->has_quorum(); });
  }

  // The commands of a source are unordered, so each one in flight has a connection ID of its own.
  std::optional<Route> draw_route(uint16_t /*avoided_proxy*/) override {
    if (free_connection_ids_.empty()) free_connection_ids_.push_back(++next_connection_id_);
    return Route{.index = static_cast<uint32_t>(random_.draw_below(sources_.size())),
                 .connection = free_connection_ids_.back()};
  }

  void send_request(const Route& route, const Request& request, uint64_t token) override {
    free_connection_ids_.pop_back();
    Source& source = *sources_[route.index];
    const ClockReading now = clock_.read();
    const BatchHeader header{.known_position = source.submitter->get_known_position(),
                             .wall_time_us = now.local.time_since_epoch() / 1us};
    const uint64_t sequence = source.submitter->submit(now, codec_.encode_payload(request, header));
    source.pending_requests[sequence] = {token, route.connection};
    source.poll_submitter(now);
  }

  void flush() override {}

  bool poll(Duration timeout) override {
    MonotonicTime wake_time = read_monotonic_time() + timeout;
    for (const auto& source : sources_) wake_time = std::min(wake_time, source->poll_time);
    const bool has_events = loop_->handle_events(wake_time);
    const ClockReading now = clock_.read();
    for (const auto& source : sources_) {
      if (source->poll_time <= now.monotonic) source->poll_submitter(now);
    }
    return has_events;
  }

  void run_maintenance(MonotonicTime now) override {
    for (const auto& source : sources_) {
      if (now < quorum_deadline_ || source->submitter->has_quorum()) continue;
      record_error(make_error("no quorum: {}", source->submitter->describe_unavailability()));
    }
  }

  void close_connection(uint32_t index, const Error& /*cause*/) override {
    Source& source = *sources_[index];
    for (const auto& [sequence, request] : std::exchange(source.pending_requests, {})) {
      source.submitter->abandon(sequence);
      listener_.handle_reply(request.token, {}, read_monotonic_time());
    }
  }

 private:
  struct PendingRequest {
    uint64_t token = 0;
    uint64_t connection_id = 0;
  };

  struct Source final : CommitListener {
    explicit Source(BatchSources& channel) : owner(channel) {}

    Status open(const Config& config, const KeyRing& key_ring, const ClusterSettings& settings,
                const Membership& membership) {
      std::vector<SocketAddress> addresses;
      for (const NodeConfig& replica : list_member_configs(config, membership.voters)) {
        CIDREL_ASSIGN_OR_RETURN(addresses.emplace_back(), SocketAddress::resolve(replica.address));
      }
      const uint64_t incarnation = generate_random_integer();
      UdpTransport::Parameters parameters{
          config.network, compute_proxy_node_id(std::to_string(incarnation)), kMaxMembers};
      parameters.listen_address =
          (addresses[0].is_loopback() ? addresses[0] : addresses[0].to_wildcard())
              .to_ephemeral_port();
      CIDREL_ASSIGN_OR_RETURN(transport,
                              UdpTransport::create(*owner.loop_, parameters, key_ring,
                                                   std::bind_front(&Source::handle_message, this)));
      for (ReplicaIndex replica = 0; replica < addresses.size(); ++replica) {
        transport->set_replica_address(membership.voters[replica].slot, addresses[replica]);
      }
      gate.emplace(
          AgreementGate::Parameters{
              .name = "bench",
              .membership = membership,
              .settings = settings,
              .get_peer_address =
                  [this](PeerId peer) { return transport->get_peer_address(peer).to_string(); }},
          *transport);
      router.emplace(*gate, nullptr).set_routes(membership.list_voter_slots());
      submitter = std::make_unique<Submitter>(membership.get_voter_count(), incarnation,
                                              config.protocol, *router, *this, owner.clock_.read());
      return {};
    }

    void handle_message(MonotonicTime now, PeerId sender, ByteView message) {
      const std::optional<ByteView> admitted = gate->admit_message(now, sender, message);
      if (admitted)
        submitter->handle_message(owner.clock_.convert_to_reading(now),
                                  router->translate_source(sender), *admitted);
      poll_time = {};
    }

    void handle_commit(uint64_t sequence, ByteView results, CommitPath /*path*/) override {
      const PendingRequest request = pending_requests.at(sequence);
      pending_requests.erase(sequence);
      owner.free_connection_ids_.push_back(request.connection_id);
      owner.listener_.handle_reply(request.token, owner.codec_.render_results(results),
                                   read_monotonic_time());
    }

    void poll_submitter(ClockReading now) {
      poll_time = submitter->poll(now);
      transport->flush_messages();
    }

    BatchSources& owner;
    std::unique_ptr<UdpTransport> transport;
    std::optional<AgreementGate> gate;
    std::optional<PeerRouter> router;
    std::unique_ptr<Submitter> submitter;
    boost::unordered_flat_map<uint64_t, PendingRequest> pending_requests;  // By sequence.
    MonotonicTime poll_time;
  };

  ReplyListener& listener_;
  BatchCodec codec_;
  Random random_;
  SoftwareClock clock_;
  MonotonicTime quorum_deadline_;
  uint64_t next_connection_id_;
  std::vector<uint64_t> free_connection_ids_;
  std::unique_ptr<EventLoop> loop_;
  std::vector<std::unique_ptr<Source>> sources_;
};

}  // namespace

Result<std::unique_ptr<RequestChannel>> create_batch_sources(const LoadPlan& plan,
                                                             const WorkerShare& share,
                                                             ReplyListener& listener) {
  auto sources = std::make_unique<BatchSources>(plan, share, listener);
  CIDREL_RETURN_IF_ERROR(
      sources->open_sources(*plan.config, *plan.state_machine, share.active_count));
  return std::unique_ptr<RequestChannel>(std::move(sources));
}

}  // namespace cidrel::bench
