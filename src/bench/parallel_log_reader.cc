#include "bench/parallel_log_reader.h"

#include <algorithm>

#include "bench/log_reader.h"

namespace cidrel::bench {
namespace {

// Enough for 300,000 entries a second at a commit latency of 1 s.
constexpr size_t kSlotCount = 32;

}  // namespace

ParallelLogReader::ParallelLogReader(const Endpoints& endpoints, Position start_position)
    : tail_client_(endpoints), tail_(start_position), requested_position_(start_position) {
  for (Endpoints rotated = endpoints; slots_.size() < kSlotCount;) {
    free_slots_.push_back(&slots_.emplace_back(BlockingClient(rotated)));
    std::ranges::rotate(rotated.servers, rotated.servers.begin() + 1);
  }
}

Result<const ParallelLogReader::Page*> ParallelLogReader::read_page() {
  if (returned_slot_) free_slots_.push_back(std::exchange(returned_slot_, nullptr));
  if (requested_slots_.empty() && requested_position_ >= tail_) {
    CIDREL_ASSIGN_OR_RETURN(tail_, fetch_tail(tail_client_));
  }
  start_fetches();
  if (requested_slots_.empty()) return &empty_page_;
  returned_slot_ = requested_slots_.front();
  requested_slots_.pop_front();
  finish_fetch(*returned_slot_);
  CIDREL_RETURN_IF_ERROR(returned_slot_->status);
  return &returned_slot_->page;
}

void ParallelLogReader::wait_for_fetches() {
  for (Slot* slot : requested_slots_) finish_fetch(*slot);
}

void ParallelLogReader::finish_fetch(Slot& slot) {
  if (slot.fetch.valid()) slot.status = slot.fetch.get();
}

void ParallelLogReader::start_fetches() {
  for (; requested_position_ < tail_ && !free_slots_.empty(); free_slots_.pop_back()) {
    const uint64_t entry_count = std::min(tail_ - requested_position_, kPageEntryCount);
    Slot& slot = *requested_slots_.emplace_back(free_slots_.back());
    slot.fetch = std::async(std::launch::async, fetch_page, std::ref(slot), requested_position_ + 1,
                            entry_count);
    requested_position_ = requested_position_ + entry_count;
  }
}

// A reply may stop before the requested count, so a page can take several calls.
Status ParallelLogReader::fetch_page(Slot& slot, Position first_position, uint64_t entry_count) {
  Page& page = slot.page;
  page.encoding.clear();
  page.entries.clear();
  for (uint64_t count = 0; count < entry_count;) {
    CIDREL_ASSIGN_OR_RETURN(
        const check::Attempt attempt,
        slot.client.call(encode_page_request(first_position + count, entry_count - count)));
    check::RespReader reader(attempt.reply);
    const int64_t reply_count = reader.read_array_header();
    if (reply_count <= 0 || static_cast<uint64_t>(reply_count) > entry_count - count) {
      return make_error("LOG.READ of the {} committed entries from position {} got {}",
                        entry_count - count, first_position + count,
                        check::describe_value(attempt.reply));
    }
    page.encoding.append(reader.get_remainder());
    count += reply_count;
  }
  check::EntryParser parser;
  for (check::RespReader reader(page.encoding); !reader.get_remainder().empty();) {
    const ByteView remainder = reader.get_remainder();
    const std::optional<check::ParsedEntry> entry = parser.parse_entry(reader);
    if (!entry) {
      return make_error("malformed log: the entry at position {} is {}",
                        first_position + page.entries.size(), check::describe_string(remainder));
    }
    page.entries.push_back(*entry);
  }
  return {};
}

}  // namespace cidrel::bench
