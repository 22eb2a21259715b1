#pragma once

#include <string_view>

#include "base/result.h"
#include "config/config.h"

namespace cidrel {

class StateMachine;

// Runs the replica `name` on the calling thread, with real sockets and files, and an exclusive
// lock on its data directory. After SIGTERM or SIGINT a leader hands over, and the write-ahead log
// is closed cleanly. An Error is a failed start or a fatal I/O error.
//
// Besides the administrative methods of every node (node/admin_client.h), a replica has:
//   transfer_leader  {"successor": a replica's name, or null}
//   preview_loss     optionally, a shown plan with its "source"; returns the previous one
//   read_gap_page    {"index", "low", "high": the end of a log that its GapSuffix continues}
//   stage_gap_page   that response, and "page_index"; accept_loss then takes "gap_page_count"
//   accept_loss      {"view": the result of plan_loss_acceptance(), "source_last_index": optional}
Status run_replica_process(const Config& config, std::string_view name,
                           const StateMachine& state_machine);

}  // namespace cidrel
