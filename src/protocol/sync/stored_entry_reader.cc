#include "protocol/sync/stored_entry_reader.h"

#include "base/coverage.h"
#include "protocol/sync/catch_up.h"

namespace cidrel {

const LogPageEntry* StoredEntryReader::read_entry() {
  if (!page_.range.contains_index(next_index_)) {
    stream_.poll(context_.log.get_stored_index());
    std::optional<LogPage> page = stream_.pop_page();
    if (!page) {
      // The log has no hash before its base, so it must be known to be a prefix of the peers'.
      if (stream_.has_exhausted_holders() &&
          get_epoch(context_.get_commit_view()) == get_epoch(context_.get_view())) {
        request_state_transfer(context_, next_index_, stream_.get_unresponsive_sources());
      }
      return nullptr;
    }
    CIDREL_PROBE("protocol.stored_page_executed");
    page_ = *std::move(page);
    entries_ = page_.decode_entries().value();
  }
  return &entries_[std::exchange(next_index_, next_index_ + 1) - page_.range.previous.index - 1];
}

}  // namespace cidrel
