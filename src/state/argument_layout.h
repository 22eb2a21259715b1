#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "state/state_machine.h"

namespace cidrel {

// One fact about the arguments of an opcode that the encoding, the fingerprint or the words of its
// stored commands depend on. Every release ignores the names that it does not know.
struct ArgumentLayout {
  std::string name;
  std::string types;
  CIDREL_FIELDS(name, types)
};

std::vector<ArgumentLayout> list_argument_layouts(const StateMachine& state_machine);

// The execution version from which a command may depend on `layout`.
uint32_t get_layout_version(const ArgumentLayout& layout);

// If a program with `layouts` would misread the commands that were written under `stored`, returns
// what it has in place of `stored.types`. An option above `enabled_version` may be absent, as after
// the rollback of an upgrade.
std::optional<std::string> find_layout_conflict(const ArgumentLayout& stored,
                                                std::span<const ArgumentLayout> layouts,
                                                uint32_t enabled_version);

}  // namespace cidrel
