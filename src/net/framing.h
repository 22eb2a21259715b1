#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/types.h"

// The plaintext of a datagram is a sequence of frames: whole messages, fragments of larger ones,
// and zero padding. See docs/network.md.

namespace cidrel {

// Packs messages into the plaintexts of consecutive datagrams. Every plaintext but the last is
// padded to the full capacity, as segmentation offload requires.
class FramePacker {
 public:
  // One attempt to send `message`, to any number of destinations.
  struct Attempt {
    ByteView message;
    Hash128 hash;  // Only of a message that needs fragments.
    // Where in the message the attempt starts, in units of 2^-32 of its size.
    uint32_t start_fraction = 0;
  };

  // `hash_seed` must be secret, since clients choose much of a message's content.
  FramePacker(size_t capacity, uint64_t hash_seed) : capacity_(capacity), hash_seed_(hash_seed) {}

  size_t get_capacity() const { return capacity_; }
  // Invalidates the plaintexts that were packed before.
  void set_capacity(size_t capacity) { capacity_ = capacity; }
  // A full queue drops the end of each attempt, so each resend starts at another fragment.
  Attempt begin_attempt(ByteView message);
  // `output` holds the plaintexts so far, concatenated.
  void append_attempt(const Attempt& attempt, Bytes& output) const;
  void append_message(ByteView message, Bytes& output) {
    append_attempt(begin_attempt(message), output);
  }

 private:
  struct RecentMessage {
    uint32_t tag = 0;
    uint32_t start_fraction = 0;  // Of its last attempt.
  };

  bool needs_fragments(ByteView message) const;
  void pad_unless_fitting(size_t frame_size, Bytes& output) const;

  size_t capacity_;
  uint64_t hash_seed_;
  uint64_t new_message_count_ = 0;
  std::array<RecentMessage, 1024> recent_messages_{};  // Indexed by hash.
};

// Returns the first frame's message, or nothing unless that frame holds a whole one.
ByteView peek_first_message(ByteView frames);

// The only frame of a datagram of net/path_prober.h.
struct ProbeFrame {
  bool is_echo = false;
  uint16_t datagram_size = 0;
  CIDREL_FIELDS(is_echo, datagram_size)
};

// Returns the frame, padded to `plaintext_size`.
Bytes encode_probe_frame(const ProbeFrame& probe, size_t plaintext_size);
std::optional<ProbeFrame> decode_probe_frame(ByteView frames);

// Splits plaintexts into messages, and reassembles fragments. A fragment names its message by a
// hash of the content, so a resend fills the holes of earlier attempts. Beyond `max_bytes` of
// partial messages, the one that was least recently added to is dropped.
class FrameParser {
 public:
  using MessageHandler = std::function<void(ByteView message)>;

  explicit FrameParser(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns false at the first malformed frame.
  bool parse_frames(PeerId source, ByteView frames, const MessageHandler& handler);

  size_t get_partial_bytes() const { return partial_bytes_; }
  uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct MessageKey {
    PeerId source;
    Hash128 hash;
    uint32_t message_size = 0;
    uint16_t fragment_size = 0;
    auto operator<=>(const MessageKey&) const = default;
  };
  struct PartialMessage {
    MessageKey key;
    std::unique_ptr<char[]> content;
    std::vector<bool> has_fragment;
    size_t missing_count = 0;
  };
  using PartialList = std::list<PartialMessage>;

  bool parse_fragment(PeerId source, ByteReader& reader, const MessageHandler& handler);
  PartialList::iterator find_or_add_partial(const MessageKey& key);
  void remove_partial(PartialList::iterator partial);

  size_t max_bytes_;
  size_t partial_bytes_ = 0;
  uint64_t eviction_count_ = 0;
  PartialList partials_;  // The least recently used first.
  std::map<MessageKey, PartialList::iterator> partials_by_key_;
};

}  // namespace cidrel
