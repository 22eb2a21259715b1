#pragma once

#include "proxy/resp_writer.h"
#include "state/reply.h"

namespace cidrel {

// Writes a state machine's reply as one RESP value.
void render_reply(const DecodedReply& reply, RespWriter& writer);
// `reply` is an array from the executor's LOG.INFO.
void render_log_info(const DecodedReply& reply, std::string_view log_id, RespWriter& writer);

}  // namespace cidrel
