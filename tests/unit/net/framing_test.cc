#include "net/framing.h"

#include <gmock/gmock.h>

#include <set>

#include "base/message_sender.h"
#include "net/link_emulator.h"
#include "net/replay_window.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kCapacity = 500;

class FramingTest : public testing::Test {
 protected:
  std::vector<Bytes> pack_messages(const std::vector<Bytes>& messages) {
    Bytes output;
    for (const Bytes& message : messages) packer_.append_message(message, output);
    std::vector<Bytes> plaintexts;
    for (size_t offset = 0; offset < output.size(); offset += kCapacity) {
      plaintexts.push_back(output.substr(offset, kCapacity));
    }
    return plaintexts;
  }

  bool parse_frames(ByteView plaintext, PeerId source = {}) {
    return parser_.parse_frames(source, plaintext,
                                [&](ByteView message) { received_.emplace_back(message); });
  }

  static constexpr size_t kMaxPartialBytes = 2 << 20;
  FramePacker packer_{kCapacity, 7};
  FrameParser parser_{kMaxPartialBytes};
  std::vector<Bytes> received_;
};

TEST_F(FramingTest, DeliversEverySizeInOrder) {
  std::vector<Bytes> messages;
  messages.reserve(3 * kCapacity + 1);
  for (size_t size = 0; size < 3 * kCapacity; ++size) {
    messages.push_back(generate_message(size, size));
  }
  messages.push_back(generate_message(kMaxMessageBytes));
  for (const Bytes& plaintext : pack_messages(messages)) ASSERT_TRUE(parse_frames(plaintext));
  EXPECT_TRUE(received_ == messages);
  EXPECT_EQ(parser_.get_partial_bytes(), 0U);
}

TEST_F(FramingTest, ResendsFillTheHolesOfEarlierAttempts) {
  const Bytes message = generate_message(200'000);
  std::mt19937 random(1);
  // No single attempt of 400 fragments survives 30% loss.
  for (int attempt = 0; attempt < 15 && received_.empty(); ++attempt) {
    for (const Bytes& plaintext : pack_messages({message})) {
      if (random() % 10 >= 3) parse_frames(plaintext);
    }
  }
  EXPECT_TRUE(received_ == std::vector{message});
}

TEST_F(FramingTest, CompletesALargeMessageWhoseAttemptsAllLoseTheirEnd) {
  const Bytes message = generate_message(200'000);
  for (int attempt = 0; attempt < 30 && received_.empty(); ++attempt) {
    const std::vector<Bytes> plaintexts = pack_messages({message});
    for (size_t index = 0; index < plaintexts.size() / 2; ++index) parse_frames(plaintexts[index]);
  }
  EXPECT_TRUE(received_ == std::vector{message});
}

TEST_F(FramingTest, CompletesAMessageOfAnySizeIfOnlyTheFirstDatagramOfEachAttemptArrives) {
  for (const size_t datagram_count : {2, 3, 5, 8, 13, 50, 64}) {
    const Bytes message = generate_message((datagram_count - 1) * kCapacity);
    received_.clear();
    for (size_t attempt = 0; attempt < 2 * datagram_count && received_.empty(); ++attempt)
      parse_frames(pack_messages({message}).front());
    EXPECT_TRUE(received_ == std::vector{message}) << datagram_count;
  }
}

TEST_F(FramingTest, CompletesAMessageAlthoughThousandsOfOthersSeparateItsAttempts) {
  const Bytes message = generate_message(700);
  Bytes other_message = message;
  for (uint32_t count = 1; count < 2'000'000 && received_.empty(); ++count) {
    other_message.replace(0, sizeof(count), encode_values(count));
    packer_.begin_attempt(other_message);
    if (count % 10'000 == 0) parse_frames(pack_messages({message}).front());
  }
  EXPECT_TRUE(received_ == std::vector{message});
}

TEST_F(FramingTest, KeepsTheFragmentsOfDifferentMessagesAndSourcesApart) {
  const Bytes message = generate_message(700, 1);
  const std::vector<Bytes> plaintexts = pack_messages({message});
  parse_frames(plaintexts[0], PeerId{0});
  parse_frames(plaintexts[0], PeerId{0});
  parse_frames(plaintexts[1], PeerId{1});
  parse_frames(pack_messages({generate_message(700, 2)})[1], PeerId{0});
  EXPECT_THAT(received_, IsEmpty());
  parse_frames(plaintexts[1], PeerId{0});
  EXPECT_THAT(received_, ElementsAre(message));
}

TEST_F(FramingTest, BoundsTheMemoryOfPartialMessages) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    parse_frames(pack_messages({generate_message(100'000, seed)})[0]);
    ASSERT_LE(parser_.get_partial_bytes(), kMaxPartialBytes);
  }
  EXPECT_GT(parser_.get_eviction_count(), 0U);
}

TEST_F(FramingTest, RejectsMalformedFrames) {
  const auto encode_fragment = [](uint32_t message_size, uint16_t fragment_size, uint16_t index) {
    return encode_values(uint8_t{2}, Hash128{}, message_size, fragment_size, index) +
           Bytes(100, 'x');
  };
  EXPECT_TRUE(parse_frames(encode_fragment(1000, 100, 9)));
  EXPECT_FALSE(parse_frames(encode_fragment(1000, 100, 10)));
  EXPECT_FALSE(parse_frames(encode_fragment(1000, 0, 0)));
  EXPECT_FALSE(parse_frames(encode_fragment(1000, 101, 0)));
  EXPECT_FALSE(parse_frames(encode_fragment(kMaxMessageBytes + 1, 100, 0)));
  EXPECT_FALSE(parse_frames(encode_values(uint8_t{1}, uint16_t{5}) + "four"));
  EXPECT_FALSE(parse_frames(encode_values(uint8_t{3})));
  EXPECT_THAT(received_, IsEmpty());
}

TEST(ReplayWindowTest, AgreesWithASetOfSeenSequences) {
  ReplayWindow window;
  std::set<uint64_t> seen;
  uint64_t highest = 0;
  std::mt19937_64 random(1);
  for (int step = 0; step < 200'000; ++step) {
    const uint64_t distance = random() % (uint64_t{1} << random() % 18);
    const uint64_t sequence =
        random() % 20 == 0 ? highest + distance : highest - std::min(highest, distance);
    highest = std::max(highest, sequence);
    const bool is_expected =
        highest - sequence <= ReplayWindow::kWindowSize && seen.insert(sequence).second;
    ASSERT_EQ(window.insert_sequence(sequence), is_expected) << "sequence " << sequence;
  }
}

constexpr int kDatagramCount = 20'000;

// Returns the delay in microseconds of each delivered copy of datagrams that arrive together.
std::vector<double> measure_delays(const LinkConditions& conditions) {
  LinkEmulator emulator(1);
  emulator.set_links({.by_sender = {{3, conditions}}, .others = {.loss_probability = 1}});
  const MonotonicTime start(1h);
  for (int index = 0; index < kDatagramCount; ++index) {
    emulator.enqueue_datagram(start, 3, PeerId{3}, "selected");
    emulator.enqueue_datagram(start, 4, PeerId{4}, "other");
  }
  std::vector<double> delays;
  for (MonotonicTime now; (now = emulator.get_next_delivery_time()) != kNever;) {
    emulator.deliver_due_datagrams(now, [&](PeerId, ByteView frames) {
      EXPECT_EQ(frames, "selected");
      delays.push_back((now - start) / 1.0us);
    });
  }
  return delays;
}

TEST(LinkEmulatorTest, AppliesEachConditionAtItsRate) {
  const auto compute_share = [](const LinkConditions& conditions, double delay) {
    return static_cast<double>(std::ranges::count(measure_delays(conditions), delay)) /
           kDatagramCount;
  };
  EXPECT_EQ(compute_share({.delay = 123us}, 123), 1);
  EXPECT_NEAR(compute_share({.loss_probability = 0.25}, 0), 0.75, 0.02);
  EXPECT_NEAR(compute_share({.duplicate_probability = 0.25}, 0), 1.25, 0.02);
  EXPECT_NEAR(compute_share({.reorder_probability = 0.1}, kReorderDelay / 1us), 0.1, 0.02);
  EXPECT_NEAR(compute_share({.spike = 200us, .spike_probability = 0.05}, 200), 0.05, 0.01);
  // The median of an exponential distribution is ln 2 times its mean.
  EXPECT_NEAR(measure_delays({.delay = 50us, .jitter = 100us})[kDatagramCount / 2], 50 + 69.3, 4);
}

}  // namespace
}  // namespace cidrel
