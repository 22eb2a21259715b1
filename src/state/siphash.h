#pragma once

#include <array>
#include <span>

#include "base/hash.h"

// SipHash-2-4, with the outputs of libsodium.

namespace cidrel {

using SipHashKey = std::array<unsigned char, 16>;

uint64_t compute_siphash64(ByteView input, const SipHashKey& key);
Hash128 compute_siphash128(ByteView input, const SipHashKey& key);

// Each writes one hash for each input. SipHash is a serial chain of operations, so on a CPU with
// AVX-512 they hash eight inputs at once (journal/execution-cost.md).
void compute_siphashes(std::span<const ByteView> inputs, const SipHashKey& key, uint64_t* hashes);
void compute_siphashes(std::span<const ByteView> inputs, const SipHashKey& key, Hash128* hashes);

}  // namespace cidrel
