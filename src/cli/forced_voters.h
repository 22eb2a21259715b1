#pragma once

#include "config/config.h"

namespace cidrel {

// The first step of `accept-loss --voters`: makes the members in `voter_names` the voters of a new
// generation, without a seal. That generation serves only once a loss is accepted. Returns the
// Config of load_voter_config(). It changes nothing unless `confirmation` is a success.
Result<Config> force_voters(const std::string& config_path, const std::string& voter_names,
                            const Status& confirmation);
// Fails if a reachable learner has committed more than every reachable voter.
Status check_learners_hold_no_more(const std::string& config_path);

}  // namespace cidrel
