#pragma once

#include <span>

#include "base/assert.h"
#include "protocol/types/quorum.h"

namespace cidrel {

// A random token for each peer, which that peer may store in its ShutdownRecord. It is replaced
// before the peer takes part again, so an unchanged token proves that the peer has not. A
// replacement is always safe. The tokens are never on a disk, where a rollback could restore one.
class PeerTokens {
 public:
  // `shared_tokens` outlives the process. If it is empty, the tokens end with this object.
  PeerTokens(std::span<uint64_t> shared_tokens, uint64_t boot_nonce)
      : tokens_(shared_tokens.empty() ? std::span<uint64_t>(private_tokens_) : shared_tokens) {
    CIDREL_ASSERT(tokens_.size() == kMaxReplicas, "{} tokens", tokens_.size());
    for (ReplicaIndex peer = 0; peer < kMaxReplicas; ++peer) {
      if (tokens_[peer] == 0)
        tokens_[peer] = compute_checksum(encode_values(boot_nonce, peer)) / 2 + 1;
    }
  }
  PeerTokens(const PeerTokens&) = delete;
  PeerTokens& operator=(const PeerTokens&) = delete;

  // Whether the memory that held `previous_token` has replaced it with `token`. Each token counts
  // up from a random value.
  static bool is_successor(uint64_t token, uint64_t previous_token) {
    return token > previous_token && token - previous_token <= UINT32_MAX;
  }

  // Never 0.
  uint64_t get_token(ReplicaIndex peer) const { return tokens_[peer]; }
  void replace_token(ReplicaIndex peer) { ++tokens_[peer]; }
  void replace_all_tokens() {
    for (ReplicaIndex peer = 0; peer < kMaxReplicas; ++peer) replace_token(peer);
  }

 private:
  PerReplica<uint64_t> private_tokens_{};
  std::span<uint64_t> tokens_;
};

}  // namespace cidrel
