#pragma once

#include "cli/member_survey.h"

// `accept-loss --voters` makes other members the voters of a new generation,
// without a seal. That generation serves only once a loss is accepted.

namespace cidrel {

// Returns the generation without a seal in which the members of `voter_names`, or else the current
// voters, accept a loss. Returns nothing if the current one has a seal and suffices.
Result<std::optional<Membership>> plan_forced_generation(
    const MemberSurvey& survey, const std::optional<std::string>& voter_names);
// Returns the status that a voter of `forced` has once it has entered that generation.
ReplicaStatus predict_forced_status(ReplicaStatus status, const Membership& forced);

}  // namespace cidrel
