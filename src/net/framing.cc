#include "net/framing.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/message_sender.h"

namespace cidrel {
namespace {

enum class FrameType : uint8_t { kPadding, kMessage, kFragment, kProbe };

// Type and size.
constexpr size_t kMessageHeaderBytes = 1 + 2;
// Type, hash, message size, fragment size and fragment index.
constexpr size_t kFragmentHeaderBytes = 1 + 16 + 4 + 2 + 2;
constexpr size_t kMinFragmentBytes = 64;
// 2^32 divided by the golden ratio. Its multiples are evenly spread, however many there are.
constexpr uint32_t kStartFractionStep = 0x9e3779b9;
// A first attempt starts at the first fragment, so that the next message can share its last
// datagram. But one in this many starts at random, since it may be a resend that the table forgot.
constexpr uint64_t kMessagesPerRandomStart = 16;
// The list node, the map node and the allocator's overhead of a partial message.
constexpr size_t kPartialOverheadBytes = 256;

size_t count_fragments(size_t message_size, size_t fragment_size) {
  return (message_size + fragment_size - 1) / fragment_size;
}

}  // namespace

bool FramePacker::needs_fragments(ByteView message) const {
  return kMessageHeaderBytes + message.size() > capacity_;
}

FramePacker::Attempt FramePacker::begin_attempt(ByteView message) {
  CIDREL_ASSERT(message.size() <= kMaxMessageBytes, "message of {} bytes", message.size());
  if (!needs_fragments(message)) return {.message = message};
  const Hash128 hash = compute_hash128(message, hash_seed_);
  RecentMessage& recent = recent_messages_[hash.low % recent_messages_.size()];
  if (const auto tag = static_cast<uint32_t>(hash.high); recent.tag == tag) {
    recent.start_fraction += kStartFractionStep;
  } else {
    const uint64_t random = compute_checksum({}, ++new_message_count_);
    recent = {tag, random % kMessagesPerRandomStart == 0 ? static_cast<uint32_t>(random >> 32) : 0};
  }
  return {message, hash, recent.start_fraction};
}

void FramePacker::append_attempt(const Attempt& attempt, Bytes& output) const {
  const auto& [message, hash, start_fraction] = attempt;
  ByteWriter writer(output);
  if (!needs_fragments(message)) {
    pad_unless_fitting(kMessageHeaderBytes + message.size(), output);
    writer.write(FrameType::kMessage, static_cast<uint16_t>(message.size()));
    writer.write_raw(message);
    return;
  }

  const size_t fragment_size = capacity_ - kFragmentHeaderBytes;
  const size_t fragment_count = count_fragments(message.size(), fragment_size);
  const size_t first_index = start_fraction * fragment_count >> 32;
  for (size_t step = 0; step < fragment_count; ++step) {
    const size_t index = (first_index + step) % fragment_count;
    const ByteView fragment = message.substr(index * fragment_size, fragment_size);
    pad_unless_fitting(kFragmentHeaderBytes + fragment.size(), output);
    writer.write(FrameType::kFragment, hash, static_cast<uint32_t>(message.size()),
                 static_cast<uint16_t>(fragment_size), static_cast<uint16_t>(index));
    writer.write_raw(fragment);
  }
}

void FramePacker::pad_unless_fitting(size_t frame_size, Bytes& output) const {
  const size_t free_size = capacity_ - output.size() % capacity_;
  if (frame_size > free_size) output.append(free_size, static_cast<char>(FrameType::kPadding));
}

ByteView peek_first_message(ByteView frames) {
  ByteReader reader(frames);
  FrameType type{};
  uint16_t size = 0;
  return reader.read(type, size) && type == FrameType::kMessage ? reader.read_raw(size)
                                                                : ByteView();
}

Bytes encode_probe_frame(const ProbeFrame& probe, size_t plaintext_size) {
  Bytes frames = encode_values(FrameType::kProbe, probe);
  frames.resize(plaintext_size, static_cast<char>(FrameType::kPadding));
  return frames;
}

std::optional<ProbeFrame> decode_probe_frame(ByteView frames) {
  ByteReader reader(frames);
  FrameType type{};
  ProbeFrame probe;
  if (!reader.read(type) || type != FrameType::kProbe || !reader.read(probe)) return std::nullopt;
  return probe;
}

bool FrameParser::parse_frames(PeerId source, ByteView frames, const MessageHandler& handler) {
  ByteReader reader(frames);
  FrameType type{};
  while (reader.read(type) && type != FrameType::kPadding) {
    if (type == FrameType::kMessage) {
      uint16_t size = 0;
      reader.read(size);
      const ByteView message = reader.read_raw(size);
      if (!reader.is_ok()) return false;
      handler(message);
    } else if (type != FrameType::kFragment || !parse_fragment(source, reader, handler)) {
      return false;
    }
  }
  return true;
}

bool FrameParser::parse_fragment(PeerId source, ByteReader& reader, const MessageHandler& handler) {
  MessageKey key{.source = source};
  uint16_t index = 0;
  reader.read(key.hash, key.message_size, key.fragment_size, index);
  const size_t offset = size_t{index} * key.fragment_size;
  if (key.message_size > kMaxMessageBytes || key.fragment_size < kMinFragmentBytes ||
      offset >= key.message_size) {
    return false;
  }
  const ByteView fragment =
      reader.read_raw(std::min<size_t>(key.fragment_size, key.message_size - offset));
  if (!reader.is_ok()) return false;

  const auto partial = find_or_add_partial(key);
  if (partial->has_fragment[index]) return true;
  partial->has_fragment[index] = true;
  std::memcpy(&partial->content[offset], fragment.data(), fragment.size());
  if (--partial->missing_count == 0) {
    handler(ByteView(partial->content.get(), key.message_size));
    remove_partial(partial);
  }
  return true;
}

FrameParser::PartialList::iterator FrameParser::find_or_add_partial(const MessageKey& key) {
  if (!partials_.empty() && partials_.back().key == key) return std::prev(partials_.end());
  if (const auto entry = partials_by_key_.find(key); entry != partials_by_key_.end()) {
    partials_.splice(partials_.end(), partials_, entry->second);
    return entry->second;
  }
  partial_bytes_ += key.message_size + kPartialOverheadBytes;
  while (partial_bytes_ > max_bytes_ && !partials_.empty()) {
    remove_partial(partials_.begin());
    ++eviction_count_;
  }
  const size_t fragment_count = count_fragments(key.message_size, key.fragment_size);
  partials_.push_back({key, std::make_unique_for_overwrite<char[]>(key.message_size),
                       std::vector<bool>(fragment_count), fragment_count});
  return partials_by_key_[key] = std::prev(partials_.end());
}

void FrameParser::remove_partial(PartialList::iterator partial) {
  partial_bytes_ -= partial->key.message_size + kPartialOverheadBytes;
  partials_by_key_.erase(partial->key);
  partials_.erase(partial);
}

}  // namespace cidrel
