#pragma once

#include "base/message_sender.h"
#include "protocol/log/write_ahead_log.h"
#include "protocol/types/membership.h"

// A further message and a further write-ahead log record, which `cidrel` cannot decode. The patches
// in this directory call these functions.

namespace cidrel {

// Sends the message and appends the record periodically, once `versions` are the next ones.
void emit_next_formats(MonotonicTime now, const Versions& versions, PeerId peer,
                       MessageSender& sender, WriteAheadLog& wal);
// Each returns whether `bytes` have the further format, and logs the first that do.
bool handle_next_message(ByteView bytes);
bool replay_next_record(ByteView bytes);

}  // namespace cidrel
