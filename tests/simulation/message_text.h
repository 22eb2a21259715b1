#pragma once

#include <string>

#include "protocol/types/messages.h"

namespace cidrel::simulation {

// One line for the trace, with the fields that matter to the protocol.
std::string describe_message(const Message& message);
// Bit `i` of `types` stands for alternative `i` of Message.
std::string describe_message_types(uint32_t types);
std::string_view get_state_name(ReplicaState state);
std::string describe_status(const ReplicaStatus& status);

}  // namespace cidrel::simulation
