#include "protocol/recovery/incarnation_round.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kRequestInterval = 5ms;

}  // namespace

IncarnationRound::IncarnationRound(ReplicaContext& context, uint64_t attempt)
    : context_(context), nonce_(compute_checksum(encode_values(context.boot_nonce, attempt))) {}

void IncarnationRound::restart_round(bool has_new_incarnation) {
  has_new_incarnation_ = has_new_incarnation;
  ++nonce_;
  replies_ = {};
  timer_.reset();
}

void IncarnationRound::send_request_if_due() {
  if (!context_.is_due(timer_.get_due_time())) return;
  const Metadata& metadata = context_.metadata.get();
  RecoveryRequest request{nonce_, metadata.incarnations, metadata.is_complete(),
                          has_new_incarnation_};
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    request.heartbeat_times[replica] = context_.peers[replica].heartbeat.sent;
  });
  context_.outbox.multicast(context_.peers.get_all(), request);
  timer_.record_attempt(context_.now.monotonic, kRequestInterval);
}

void IncarnationRound::handle_reply(ReplicaIndex source, const RecoveryReply& reply) {
  if (reply.nonce != nonce_) return;
  context_.metadata.merge_incarnations(reply.incarnations);
  if (!replies_[source] || replies_[source]->view <= reply.view) replies_[source] = reply;
}

std::optional<View> IncarnationRound::find_recorded_view() {
  View view;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    std::optional<RecoveryReply>& reply = replies_[replica];
    if (reply && context_.metadata.get().incarnations.supersedes(reply->incarnations, replica)) {
      CIDREL_PROBE("protocol.stray_recovery_reply");
      reply.reset();
    }
    if (reply) view = std::max(view, reply->view);
  });
  if (count_replies() < context_.quorums.get_majority()) return std::nullopt;
  return view;
}

uint32_t IncarnationRound::count_replies() const {
  return std::ranges::count_if(replies_, [](const auto& reply) { return reply.has_value(); });
}

bool IncarnationRecorder::may_answer(const RecoveryRequest& request) const {
  if (!request.has_complete_disk) return context_.state == ReplicaState::kNormal;
  // A rollback to a valid ShutdownRecord would be confirmed, and yet forget the incarnation.
  if (request.has_new_incarnation && context_.metadata.has_shutdown_record()) return false;
  return context_.metadata.get().is_complete() && context_.state != ReplicaState::kDiverged;
}

void IncarnationRecorder::handle_request(ReplicaIndex source, const RecoveryRequest& request) {
  if (!may_answer(request)) return;
  context_.metadata.merge_incarnations(request.incarnations);
  if (request.has_new_incarnation) {
    // A sender that still waits repeats its request, with a newer time.
    if (!context_.peers[source].is_current_revocation(request.heartbeat_times[context_.self],
                                                      context_.now.monotonic)) {
      CIDREL_PROBE("protocol.stray_recovery_request");
      return;
    }
    // Even for a known incarnation, which a disk that was rolled back can take a second time.
    context_.peer_tokens.replace_token(source);
  }
  barrier_ = context_.metadata.persist();
  requesters_ |= get_mask(source);
  requests_[source] = request;
}

void IncarnationRecorder::poll(bool is_leading) {
  if (requesters_ == 0 || context_.wal.get_durable_sequence() < barrier_) return;
  for_each_replica(std::exchange(requesters_, 0), [&](ReplicaIndex replica) {
    if (!may_answer(requests_[replica])) return;
    context_.outbox.send(
        PeerId{replica},
        RecoveryReply{requests_[replica].nonce, context_.get_view(), is_leading,
                      context_.log.get_last_index(), context_.metadata.get_public_incarnations()});
  });
}

}  // namespace cidrel
