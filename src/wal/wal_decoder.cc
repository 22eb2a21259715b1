#include "wal/wal_decoder.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {

std::optional<WalSequence> WalDecoder::decode_block(ByteView payload) {
  const std::optional<WalBlockHeader> decoded_header = decode_block_header(payload);
  if (!decoded_header || decoded_header->first_sequence <= last_sequence_) {
    report_gap();
    return std::nullopt;
  }
  const WalBlockHeader& header = *decoded_header;
  bookmark_ = std::max(bookmark_, header.bookmark);
  if (header.has_gap_before) report_gap();
  ByteReader reader(payload.substr(header.get_size(), header.used_bytes - header.get_size()));
  const auto continue_record = [&](size_t size) {
    return reader.read_raw(std::min(size, reader.get_remainder().size()));
  };

  const ByteView continuation = continue_record(header.continuation_bytes);
  if (missing_bytes_ != header.continuation_bytes) {
    // Either the record started in a block that is released or lost, or an earlier run crashed
    // before it had written the record's end.
    if (missing_bytes_ > 0) CIDREL_PROBE("wal.unfinished_record_dropped");
    missing_bytes_ = 0;
  } else if (missing_bytes_ > 0) {
    partial_record_ += continuation;
    missing_bytes_ -= continuation.size();
    if (missing_bytes_ > 0) return header.first_sequence;
    deliver_record(partial_record_);
  }
  // The header counts the continued record, which may yet turn out to be unfinished.
  if (continuation.size() < header.continuation_bytes) return header.first_sequence;

  if (header.first_sequence != last_sequence_ + 1) {
    if (is_sequence_known_) report_gap();
    last_sequence_ = std::max(last_sequence_, header.first_sequence - 1);
  }
  is_sequence_known_ = true;
  while (!reader.get_remainder().empty()) {
    uint32_t fixed_size = 0;
    const bool has_fixed_size = header.layout == BlockLayout::kVersion1;
    if (has_fixed_size) reader.read(fixed_size);
    const uint64_t size = has_fixed_size ? fixed_size : reader.read_varint();
    if (!reader.is_ok() || size > kMaxWalRecordBytes) {
      report_gap();
      break;
    }
    const ByteView record = continue_record(size);
    missing_bytes_ = size - record.size();
    if (missing_bytes_ == 0) {
      deliver_record(record);
    } else {
      partial_record_ = record;
    }
  }
  return header.first_sequence;
}

void WalDecoder::deliver_record(ByteView record) {
  is_in_gap_ = false;
  handler_.handle_record(++last_sequence_, record);
}

void WalDecoder::skip_block(const WalBlockHeader& header) {
  // Every record takes at least one byte.
  last_sequence_ = std::max(last_sequence_, header.first_sequence + header.used_bytes);
  bookmark_ = std::max(bookmark_, header.bookmark);
}

void WalDecoder::report_gap() {
  is_sequence_known_ = false;
  missing_bytes_ = 0;
  if (!std::exchange(is_in_gap_, true)) handler_.handle_gap();
}

}  // namespace cidrel
