#pragma once

#include <string>
#include <vector>

#include "base/codec.h"
#include "state/state_machine.h"

namespace cidrel {

// The argument types of an opcode. They determine the encoding and the fingerprint of its commands.
struct ArgumentLayout {
  std::string name;
  std::string types;
  CIDREL_FIELDS(name, types)
};

std::vector<ArgumentLayout> list_argument_layouts(const StateMachine& state_machine);

}  // namespace cidrel
