#pragma once

#include <optional>
#include <string>

#include "config/config.h"
#include "protocol/types/membership.h"
#include "state/state_machine.h"

// Which Membership a data directory starts under. The functions block.

namespace cidrel {

// Returns the Membership of the directory of replica `name`, or nothing for a new directory. It is
// empty if the directory has lost it, and no peer has supplied it.
//
// In generation 0, the file must begin with the founders. If it does not, the peers get `timeout`
// to show a later generation. Otherwise the result follows the file, and the directory refuses it.
Result<std::optional<Membership>> load_directory_membership(const Config& config,
                                                            const std::string& name,
                                                            const StateMachine& state_machine,
                                                            Duration timeout);

// In generation 0, no log entry has the versions. So a second file keeps them, which
// load_directory_membership() uses if the Membership is damaged or missing.
void record_founding_versions(const std::string& directory, const Membership& membership);

// Makes the next start take its slot from `membership`. See GenerationManager::get_correction().
Status reassign_directory(const std::string& directory, const Membership& membership);

}  // namespace cidrel
