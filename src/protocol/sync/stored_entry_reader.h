#pragma once

#include "protocol/sync/log_stream.h"

namespace cidrel {

// Reads entries that have left memory before their execution, from the replica's disk. Where that
// is damaged they come from a peer, or else the application is asked for a state transfer.
class StoredEntryReader {
 public:
  StoredEntryReader(ReplicaContext& context, LogIndex first_index)
      : context_(context), stream_(context, first_index), next_index_(first_index) {}
  StoredEntryReader(const StoredEntryReader&) = delete;
  StoredEntryReader& operator=(const StoredEntryReader&) = delete;

  LogIndex get_next_index() const { return next_index_; }
  // Returns null while the next entry is being read. The result is valid until the next call.
  const LogPageEntry* read_entry();
  bool is_unavailable() const { return stream_.is_unavailable(); }
  uint64_t get_entries_per_page() const { return stream_.get_entries_per_page(); }

 private:
  ReplicaContext& context_;
  LogStream stream_;
  LogIndex next_index_;
  LogPage page_;
  std::vector<LogPageEntry> entries_;  // Of `page_`.
};

}  // namespace cidrel
