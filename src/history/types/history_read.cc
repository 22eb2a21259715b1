#include "history/types/history_read.h"

#include <algorithm>

#include "base/replica_names.h"

namespace cidrel {
namespace {

template <typename Message>
Result<Message> decode_message(ByteView bytes) {
  if (bytes.empty() || bytes.front() != kHistoryReadVersion) {
    return make_error("{} message has version {}, but this build uses version {}",
                      kHistoryReadMethod, bytes.empty() ? 0 : static_cast<uint8_t>(bytes.front()),
                      kHistoryReadVersion);
  }
  auto message = decode_value<Message>(bytes.substr(1));
  if (!message) return make_error("malformed {} message", kHistoryReadMethod);
  return *std::move(message);
}

}  // namespace

Result<HistoryPage> read_history_from_replica(PeerRpcClient& client, ReplicaIndex replica,
                                              const HistoryReadRequest& request) {
  CIDREL_ASSIGN_OR_RETURN(
      const Bytes response,
      client.call(replica, kHistoryReadMethod, encode_values(kHistoryReadVersion, request)));
  CIDREL_ASSIGN_OR_RETURN(HistoryPage page, decode_message<HistoryPage>(response));
  if (page.entry_count > request.max_count || count_entries(page.entries) != page.entry_count ||
      (!page.request_hashes.empty() && page.request_hashes.size() - 1 != page.entry_count)) {
    return make_error("{} sent a malformed page for position {}", describe_replica(replica),
                      request.from);
  }
  return page;
}

RpcHandler create_history_read_handler(HistorySource source) {
  return [source = std::move(source)](ByteView bytes) -> Result<Bytes> {
    CIDREL_ASSIGN_OR_RETURN(const auto request, decode_message<HistoryReadRequest>(bytes));
    if (request.from.value == 0) return make_error("the first position is 1, not 0");
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, source(request));
    return encode_values(kHistoryReadVersion, page);
  };
}

Result<HistoryPage> read_next_entries(const HistorySource& source, PositionRange range,
                                      uint32_t max_bytes) {
  const auto max_count = static_cast<uint32_t>(std::min<uint64_t>(range.get_count(), UINT32_MAX));
  CIDREL_ASSIGN_OR_RETURN(HistoryPage page, source({range.first, max_count, max_bytes}));
  if (page.is_trimmed) {
    return make_error("position {} is trimmed: the oldest position is {}", range.first,
                      page.oldest_position);
  }
  if (page.entry_count == 0) {
    return make_error("position {} is after the last position, {}", range.first,
                      page.last_position);
  }
  return page;
}

bool extend_page(const HistoryReadRequest& request, Position first_position, ByteView entries,
                 HistoryPage& page) {
  const Position next_position = request.from + page.entry_count;
  if (next_position < first_position) return false;
  ByteReader reader(entries);
  HistoryEntry entry;
  for (uint64_t count = next_position - first_position; count > 0; --count) {
    if (!reader.read(entry)) return true;
  }
  const ByteView candidates = reader.get_remainder();
  const size_t max_bytes = std::min(request.max_bytes, kMaxHistoryPageBytes);
  size_t taken_bytes = 0;
  while (page.entry_count < request.max_count && reader.read(entry)) {
    const size_t end = candidates.size() - reader.get_remainder().size();
    if (page.entry_count > 0 && page.entries.size() + end > max_bytes) break;
    taken_bytes = end;
    ++page.entry_count;
  }
  page.entries.append(candidates.substr(0, taken_bytes));
  return taken_bytes == candidates.size() && page.entry_count < request.max_count;
}

std::optional<uint64_t> count_entries(ByteView entries) {
  ByteReader reader(entries);
  uint64_t count = 0;
  for (HistoryEntry entry; !reader.get_remainder().empty(); ++count) {
    if (!reader.read(entry)) return std::nullopt;
  }
  return count;
}

}  // namespace cidrel
