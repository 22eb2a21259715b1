#include "state/batch.h"

#include <algorithm>

namespace cidrel {
namespace {

constexpr size_t kMaxLengthPrefixBytes = 3;

}  // namespace

size_t get_max_result_bytes(const CommandSpec& spec) {
  // A write may get the stored reply of another command, or an error.
  return kMaxLengthPrefixBytes +
         (spec.has_request_id() ? kMaxWriteReplyBytes : spec.max_reply_bytes);
}

BatchBuilder::BatchBuilder(const BatchAttributes& attributes) : payload_(kBatchHeaderBytes, '\0') {
  if (attributes.program != kBuiltinProgram)
    ByteWriter(payload_).write(kAttributeMarker, AttributeTag::kProgram, attributes.program);
  if (attributes.has_exact_since)
    ByteWriter(payload_).write(kAttributeMarker, AttributeTag::kExactSince);
  prefix_bytes_ = payload_.size();
  clear();
}

bool BatchBuilder::has_capacity_for(const CommandSpec& spec, size_t command_bytes,
                                    size_t max_payload_bytes, size_t max_result_bytes) const {
  constexpr size_t kMaxOverheadBytes = 1 + kStreamSegmentBytes + sizeof(SegmentGap) + 1 +
                                       kNewIdProofBytes + kMaxLengthPrefixBytes + 1 +
                                       kBatchTrailerBytes;
  return payload_.size() + kMaxOverheadBytes + command_bytes <= max_payload_bytes &&
         result_bytes_ + get_max_result_bytes(spec) <= max_result_bytes;
}

void BatchBuilder::add_command(const CommandSpec& spec, ByteView canonical) {
  ByteWriter(payload_).write(canonical);
  ++command_count_;
  result_bytes_ += get_max_result_bytes(spec);
}

void BatchBuilder::begin_segment(const StreamSegment& segment, SegmentGap gap) {
  const uint8_t size = kStreamSegmentBytes + (gap == 0 ? 0 : sizeof(gap));
  ByteWriter(payload_).write(size, segment);
  segment_end_offset_ = payload_.size();
  if (gap != 0) ByteWriter(payload_).write(gap);
  segment_first_command_ = command_count_;
}

void BatchBuilder::end_segment() {
  const auto count = static_cast<uint32_t>(command_count_ - segment_first_command_);
  std::memcpy(&payload_[segment_end_offset_ - sizeof(count)], &count, sizeof(count));
}

void BatchBuilder::add_new_id_proof(const NewIdProof& proof) {
  ByteWriter(payload_).write(kNewIdProofBytes, proof);
}

void BatchBuilder::add_trailer(const BatchTrailer& trailer) {
  ByteWriter(payload_).write(kBatchTrailerBytes, trailer);
}

ByteView BatchBuilder::finish(const BatchHeader& header) {
  // Encoding at the end of the payload avoids an allocation.
  const size_t size = payload_.size();
  ByteWriter(payload_).write(header);
  std::copy_n(payload_.data() + size, kBatchHeaderBytes, payload_.data());
  payload_.resize(size);
  return payload_;
}

void BatchBuilder::clear() {
  payload_.resize(prefix_bytes_);
  command_count_ = 0;
  segment_end_offset_ = 0;
  result_bytes_ = sizeof(BatchOutcome);
}

std::optional<BatchOutcome> decode_batch_results(ByteView results, std::vector<ByteView>& replies) {
  replies.clear();
  ByteReader reader(results);
  BatchOutcome outcome{};
  if (!reader.read(outcome) || outcome > BatchOutcome::kMalformed) return std::nullopt;
  while (!reader.get_remainder().empty()) {
    if (!reader.read(replies.emplace_back())) return std::nullopt;
  }
  return outcome;
}

}  // namespace cidrel
