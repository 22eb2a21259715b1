#include "protocol/types/log_description.h"

namespace cidrel {

std::string describe_stored_log(LogId log_id, LogIndex last_index, Position commit_position) {
  return fmt::format(
      "log_id {:?} with {} batches ({} writes executed so far; the batches may hold more)",
      format_log_id(log_id), last_index, commit_position);
}

}  // namespace cidrel
