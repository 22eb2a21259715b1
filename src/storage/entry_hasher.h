#pragma once

#include "history/types/request_hashes.h"

namespace cidrel {

class StateMachine;

// `state_machine` outlives the result.
EntryHasher create_entry_hasher(const StateMachine& state_machine, ByteView request_id_key);

}  // namespace cidrel
