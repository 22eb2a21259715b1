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

// If a program with `layouts` would misread the commands that were written under `stored`, returns
// what it has in place of `stored.types`.
std::optional<std::string> find_layout_conflict(const ArgumentLayout& stored,
                                                std::span<const ArgumentLayout> layouts);

}  // namespace cidrel
