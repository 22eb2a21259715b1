#include "state/siphash.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"

namespace cidrel {
namespace {

TEST(SipHashTest, MatchesThePublishedVector) {
  SipHashKey key;
  std::iota(key.begin(), key.end(), 0);
  Bytes input(15, '\0');
  std::iota(input.begin(), input.end(), 0);
  EXPECT_EQ(compute_siphash64(input, key), 0xa129ca6149be45e5);
}

// Replicas with and without AVX-512 must compute the same state.
TEST(SipHashTest, HashesManyInputsLikeSingleOnes) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    SipHashKey key;
    for (unsigned char& byte : key) byte = static_cast<unsigned char>(random.draw_bits());
    std::vector<Bytes> inputs(random.draw_below(20));
    for (Bytes& input : inputs) {
      input.resize(random.draw_chance(0.01) ? 70'000 : random.draw_below(round % 300 + 1));
      for (char& byte : input) byte = static_cast<char>(random.draw_bits());
    }
    const std::vector<ByteView> views(inputs.begin(), inputs.end());
    std::vector<uint64_t> narrow_hashes(inputs.size());
    std::vector<Hash128> wide_hashes(inputs.size());
    compute_siphashes(views, key, narrow_hashes.data());
    compute_siphashes(views, key, wide_hashes.data());
    for (size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ(narrow_hashes[index], compute_siphash64(inputs[index], key));
      ASSERT_EQ(wide_hashes[index], compute_siphash128(inputs[index], key));
    }
  }
}

}  // namespace
}  // namespace cidrel
