#include "storage/transfer/peer_run_records.h"

#include <algorithm>
#include <utility>

#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

// A reply also has up to two further blocks of each run.
constexpr uint64_t kReplyBytes = uint64_t{1} << 20;

struct RunRecordsReply {
  uint32_t last_prefix = 0;  // `records` is complete through this prefix.
  std::vector<RunRecord> records;
  bool is_damaged = false;  // Then `records` is empty, and the damage ends at `last_prefix`.
  CIDREL_FIELDS(last_prefix, records, is_damaged)
};

// Returns a prefix of at least `first_prefix`, through which `run` has about `byte_count` bytes.
uint32_t find_last_prefix(const Run& run, uint32_t first_prefix, uint64_t byte_count) {
  const BlockIndex& blocks = run.get_summary().record_blocks;
  for (size_t index = find_first_block(blocks, first_prefix); index < blocks.size(); ++index) {
    if (byte_count == 0 && blocks[index].first_prefix > first_prefix)
      return blocks[index].first_prefix - 1;
    byte_count -= std::min<uint64_t>(byte_count, blocks[index].size);
  }
  return UINT32_MAX;
}

// At a damaged block, it ends `reply` before that block, or else makes it describe the damage.
Status append_records(const Run& run, const ReadRunRecordsRequest& request,
                      RunRecordsReply& reply) {
  const BlockIndex& blocks = run.get_summary().record_blocks;
  for (size_t index = find_first_block(blocks, request.first_prefix);
       index < blocks.size() && blocks[index].first_prefix <= reply.last_prefix; ++index) {
    const Result<Bytes> payload = run.read_block(blocks[index]);
    if (!payload && !indicates_damage(payload.get_error())) return payload.get_error();
    if (!payload && blocks[index].first_prefix > request.first_prefix) {
      reply.last_prefix = blocks[index].first_prefix - 1;
      return {};
    }
    if (!payload) {
      reply = {
          .last_prefix = index + 1 < blocks.size() ? blocks[index + 1].first_prefix : UINT32_MAX,
          .is_damaged = true};
      return {};
    }
    for (ByteReader block(*payload); !block.get_remainder().empty();) {
      KeyedRecord entry;
      if (!decode_record(block, entry))
        return make_system_error(EBADMSG, "{} has a malformed block", run.get_file().name);
      const uint64_t prefix = get_key_prefix(entry.key, 32);
      const auto& [position, fingerprint, record_reply, id_time] = entry.record;
      if (prefix >= request.first_prefix && prefix <= reply.last_prefix &&
          request.positions.contains(position)) {
        reply.records.push_back({entry.key, position, fingerprint, Bytes(record_reply), id_time});
      }
    }
  }
  return {};
}

Result<Bytes> read_manifest_records(const CheckpointStore& store, const Manifest& manifest,
                                    const ReadRunRecordsRequest& request) {
  std::vector<std::shared_ptr<const Run>> runs;
  for (const CheckpointFile& file : manifest.dedup_files) {
    CIDREL_ASSIGN_OR_RETURN(auto run,
                            Run::open(store.get_file_system(), store.get_directory(), file));
    if (run->get_summary().first_position <= request.positions.last &&
        run->get_summary().last_position >= request.positions.first) {
      runs.push_back(std::move(run));
    }
  }
  RunRecordsReply reply{request.last_prefix};
  for (const auto& run : runs) {
    reply.last_prefix = std::min(
        reply.last_prefix, find_last_prefix(*run, request.first_prefix, kReplyBytes / runs.size()));
  }
  for (const auto& run : runs) {
    if (!reply.is_damaged) CIDREL_RETURN_IF_ERROR(append_records(*run, request, reply));
  }
  std::erase_if(reply.records, [&](const RunRecord& record) {
    return get_key_prefix(record.key, 32) > reply.last_prefix;
  });
  return encode_values(reply);
}

}  // namespace

Result<Bytes> read_run_records(const CheckpointStore& store, const ReadRunRecordsRequest& request) {
  const CheckpointPin manifest = store.pin_published();
  const Position position = manifest ? manifest->summary.position : Position();
  // With a window, a later checkpoint may have dropped records that the caller's replay needs.
  // A control batch can raise the floor without a write, so that checkpoint may have any position.
  if (!manifest || position < request.positions.last ||
      manifest->summary.dedup_floor >= std::max(request.dedup_floor + 1, request.positions.first) ||
      (position > request.checkpoint_position &&
       (!manifest->dedup_window.empty() || manifest->summary.dedup_floor != Position()))) {
    return make_error("the checkpoint at position {} may lack records of the positions {} to {}",
                      position, request.positions.first, request.positions.last);
  }
  // The caller must transfer the whole checkpoint, or the two would keep different request IDs.
  if (manifest->id_loss_count != request.id_loss_count) {
    return make_error("the checkpoint has given up request IDs {} times, and the caller's {} times",
                      manifest->id_loss_count, request.id_loss_count);
  }
  return read_manifest_records(store, *manifest, request);
}

Result<Bytes> read_unproven_records(const CheckpointStore& store,
                                    const ReadRunRecordsRequest& request) {
  CheckpointPin manifest = store.pin_replaced();
  if (!manifest) manifest = store.pin_published();
  if (!manifest || manifest->summary.position < request.positions.first)
    return make_error("no checkpoint has the position {}", request.positions.first);
  return read_manifest_records(store, *manifest, request);
}

bool fetch_run_records(PeerRpcClient& client, std::vector<ReplicaIndex>& peers,
                       ReadRunRecordsRequest request, std::vector<RunRecord>& records,
                       bool allows_unproven) {
  bool is_complete = true;
  uint32_t damage_end = UINT32_MAX;  // The lowest among the peers that lack the current part.
  for (size_t index = 0;;) {
    if (index == peers.size()) {
      if (damage_end >= request.last_prefix) return false;
      is_complete = false;
      request.first_prefix = std::exchange(damage_end, UINT32_MAX) + 1;
      index = 0;
      continue;
    }
    const Result<Bytes> encoded =
        allows_unproven
            ? call_checkpoint_source(client, peers[index], ReadUnprovenRecordsRequest{request})
            : call_checkpoint_source(client, peers[index], request);
    auto reply = encoded ? decode_value<RunRecordsReply>(*encoded) : std::nullopt;
    if (!encoded && is_unanswered_call(encoded.get_error())) {
      std::erase(peers, ReplicaIndex{peers[index]});
    } else if (!reply || reply->last_prefix < request.first_prefix) {
      ++index;
    } else if (reply->is_damaged) {
      damage_end = std::min(damage_end, reply->last_prefix);
      ++index;
    } else {
      std::ranges::move(reply->records, std::back_inserter(records));
      if (reply->last_prefix >= request.last_prefix) return is_complete;
      request.first_prefix = reply->last_prefix + 1;
      damage_end = UINT32_MAX;
      index = 0;
    }
  }
}

}  // namespace cidrel
