#include "replica/log_page_service.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/replica_names.h"
#include "protocol/log/write_ahead_log.h"
#include "protocol/types/options.h"

namespace cidrel {
namespace {

constexpr size_t kMaxReceivedBytes = kMaxLogPageBytes + kMaxPayloadBytes * 5 / 4;
// A frame of incompressible entries is up to 1/256 larger than they are.
constexpr size_t kMaxFrameBytes = kMaxReceivedBytes + kMaxReceivedBytes / 128;
static_assert(kMaxFrameBytes + 2 * sizeof(LogRange) < kMaxWalRecordBytes);

}  // namespace

void LogPageService::register_methods(RpcRegistry& registry) {
  registry.register_method(kReadLogPageMethod, [this](ByteView bytes) -> Result<Bytes> {
    const auto request = decode_value<LogPageRequest>(bytes);
    if (!request) return make_error("malformed request of {} bytes for a log page", bytes.size());
    CIDREL_ASSIGN_OR_RETURN(LogPage page, read_local_page(*request));
    page.compress_entries();
    return encode_values(page.range) + page.frame;
  });
}

Result<LogPage> LogPageService::read_local_page(const LogPageRequest& request) const {
  return log_.read_page(request.first_index, request.last_index,
                        std::min(request.max_bytes, kMaxLogPageBytes));
}

Result<LogPage> LogPageService::fetch_page(ReplicaIndex replica,
                                           const LogPageRequest& request) const {
  CIDREL_ASSIGN_OR_RETURN(const Bytes response,
                          peers_.call(replica, kReadLogPageMethod, encode_values(request)));
  ByteReader reader(response);
  std::optional<LogPage> page;
  if (LogRange range; reader.read(range) && reader.get_remainder().size() <= kMaxFrameBytes) {
    page = LogPage::decompress_frame(range, reader.get_remainder());
  }
  if (!page || page->range.previous.index + 1 != request.first_index ||
      page->range.last.index > request.last_index || page->entries.empty() ||
      page->entries.size() > kMaxReceivedBytes || !page->decode_entries()) {
    return make_system_error(EBADMSG, "{} sent an invalid page for the entries {} to {}",
                             describe_replica(replica), request.first_index, request.last_index);
  }
  return *std::move(page);
}

void LogPageService::read_page(ReplicaIndex replica, const LogPageRequest& request,
                               std::function<void(Result<LogPage>)> completion) {
  const bool is_local = replica == peer_list_.get_own_index();
  Reader& reader = *std::ranges::min_element(readers_[is_local ? kLearnerIndex : replica], {},
                                             &Reader::pending_count);
  // The own log is read for execution, which must leave a slow disk to the log.
  const TaskPriority priority = is_local ? TaskPriority::kLookup : TaskPriority::kCatchUp;
  if (!reader.runner) reader.runner = runner_factory_.create_runner("log-read", priority);
  ++reader.pending_count;
  submit_with_result(
      *reader.runner,
      [this, is_local, replica, request] {
        return is_local ? read_local_page(request) : fetch_page(replica, request);
      },
      [&reader, completion = std::move(completion)](Result<LogPage> page) {
        --reader.pending_count;
        completion(std::move(page));
      });
}

size_t LogPageService::count_pending_reads(ReplicaIndex replica) const {
  if (replica == peer_list_.get_own_index()) replica = kLearnerIndex;
  size_t count = 0;
  for (const Reader& reader : readers_[replica]) count += reader.pending_count;
  return count;
}

}  // namespace cidrel
