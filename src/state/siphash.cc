#include "state/siphash.h"

#include <sodium.h>

#include <algorithm>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace cidrel {
namespace {

void compute_siphash(ByteView input, const SipHashKey& key, uint64_t& hash) {
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                             reinterpret_cast<const unsigned char*>(input.data()), input.size(),
                             key.data());
}

void compute_siphash(ByteView input, const SipHashKey& key, Hash128& hash) {
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&hash),
                              reinterpret_cast<const unsigned char*>(input.data()), input.size(),
                              key.data());
}

#if defined(__x86_64__)

#define CIDREL_AVX512 __attribute__((target("avx512f,avx512bw")))

constexpr size_t kLaneCount = 8;
// Fewer inputs are hashed faster one by one.
constexpr size_t kMinLaneCount = 2;

// One 64-bit word of each input.
using Lanes = uint64_t __attribute__((vector_size(64)));

struct LaneState {
  Lanes v0, v1, v2, v3;

  template <int kBits>
  CIDREL_AVX512 static Lanes rotate_left(Lanes value) {
    return value << kBits | value >> (64 - kBits);
  }
  CIDREL_AVX512 void run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      v0 += v1;
      v2 += v3;
      v1 = rotate_left<13>(v1) ^ v0;
      v3 = rotate_left<16>(v3) ^ v2;
      v0 = rotate_left<32>(v0) + v3;
      v2 += v1;
      v1 = rotate_left<17>(v1) ^ v2;
      v3 = rotate_left<21>(v3) ^ v0;
      v2 = rotate_left<32>(v2);
    }
  }
  CIDREL_AVX512 Lanes squeeze_word() {
    run_rounds(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }
};

// Sets `words[i]` to the words at `offset + 8 * i` of the inputs, which are padded with zeros.
CIDREL_AVX512 void load_words(const ByteView* inputs, size_t offset, Lanes (&words)[kLaneCount]) {
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const size_t begin = std::min(offset, inputs[lane].size());
    const size_t size = inputs[lane].size() - begin;
    const uint64_t mask = (uint64_t{size < 64} << size % 64) - 1;
    words[lane] = Lanes(_mm512_maskz_loadu_epi8(mask, inputs[lane].data() + begin));
  }
  // Three perfect shuffles transpose the matrix.
  for (int pass = 0; pass < 3; ++pass) {
    Lanes shuffled[kLaneCount];
    for (size_t row = 0; row < kLaneCount / 2; ++row) {
      const Lanes first = words[row];
      const Lanes second = words[row + kLaneCount / 2];
      shuffled[2 * row] = __builtin_shufflevector(first, second, 0, 8, 1, 9, 2, 10, 3, 11);
      shuffled[2 * row + 1] = __builtin_shufflevector(first, second, 4, 12, 5, 13, 6, 14, 7, 15);
    }
    for (size_t row = 0; row < kLaneCount; ++row) words[row] = shuffled[row];
  }
}

// Hashes kLaneCount inputs.
template <typename Hash>
CIDREL_AVX512 void compute_lanes(const ByteView* inputs, const SipHashKey& key, Hash* hashes) {
  constexpr bool kIsWide = std::is_same_v<Hash, Hash128>;
  const auto [key0, key1] = std::bit_cast<std::array<uint64_t, 2>>(key);
  LaneState state{Lanes{} + (key0 ^ 0x736f6d6570736575),
                  Lanes{} + (key1 ^ 0x646f72616e646f6d ^ (kIsWide ? 0xee : 0)),
                  Lanes{} + (key0 ^ 0x6c7967656e657261), Lanes{} + (key1 ^ 0x7465646279746573)};
  Lanes sizes{};
  size_t max_size = 0;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    sizes[lane] = inputs[lane].size();
    max_size = std::max(max_size, inputs[lane].size());
  }

  // A lane goes on after its last word, which holds the size, so its state is saved there.
  LaneState saved = state;
  Lanes words[kLaneCount];
  for (size_t index = 0; index <= max_size / 8; ++index) {
    if (index % kLaneCount == 0) load_words(inputs, 8 * index, words);
    const auto is_last = sizes >> 3 == index;
    const Lanes word = words[index % kLaneCount] | (is_last ? sizes << 56 : Lanes{});
    state.v3 ^= word;
    state.run_rounds(2);
    state.v0 ^= word;
    saved = {is_last ? state.v0 : saved.v0, is_last ? state.v1 : saved.v1,
             is_last ? state.v2 : saved.v2, is_last ? state.v3 : saved.v3};
  }

  saved.v2 ^= kIsWide ? 0xee : 0xff;
  const Lanes low = saved.squeeze_word();
  if constexpr (kIsWide) {
    saved.v1 ^= 0xdd;
    const Lanes high = saved.squeeze_word();
    for (size_t lane = 0; lane < kLaneCount; ++lane) hashes[lane] = {low[lane], high[lane]};
  } else {
    std::memcpy(hashes, &low, sizeof(low));
  }
}

// Returns the count of the inputs that it hashed.
template <typename Hash>
size_t compute_in_lanes(std::span<const ByteView> inputs, const SipHashKey& key, Hash* hashes) {
  if (!__builtin_cpu_supports("avx512bw")) return 0;
  size_t index = 0;
  for (; index + kLaneCount <= inputs.size(); index += kLaneCount) {
    compute_lanes(&inputs[index], key, hashes + index);
  }
  const size_t remaining_count = inputs.size() - index;
  if (remaining_count < kMinLaneCount) return index;
  // A masked load from a null pointer is slow, so the spare lanes repeat an input.
  std::array<ByteView, kLaneCount> padded_inputs;
  padded_inputs.fill(inputs.back());
  std::ranges::copy(inputs.subspan(index), padded_inputs.begin());
  std::array<Hash, kLaneCount> padded_hashes;
  compute_lanes(padded_inputs.data(), key, padded_hashes.data());
  std::copy_n(padded_hashes.begin(), remaining_count, hashes + index);
  return inputs.size();
}

#endif

template <typename Hash>
void compute_all(std::span<const ByteView> inputs, const SipHashKey& key, Hash* hashes) {
  size_t index = 0;
#if defined(__x86_64__)
  index = compute_in_lanes(inputs, key, hashes);
#endif
  for (; index < inputs.size(); ++index) compute_siphash(inputs[index], key, hashes[index]);
}

}  // namespace

uint64_t compute_siphash64(ByteView input, const SipHashKey& key) {
  uint64_t hash = 0;
  compute_siphash(input, key, hash);
  return hash;
}

Hash128 compute_siphash128(ByteView input, const SipHashKey& key) {
  Hash128 hash;
  compute_siphash(input, key, hash);
  return hash;
}

void compute_siphashes(std::span<const ByteView> inputs, const SipHashKey& key, uint64_t* hashes) {
  compute_all(inputs, key, hashes);
}

void compute_siphashes(std::span<const ByteView> inputs, const SipHashKey& key, Hash128* hashes) {
  compute_all(inputs, key, hashes);
}

}  // namespace cidrel
