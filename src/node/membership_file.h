#pragma once

#include "base/random.h"
#include "disk/file_system.h"
#include "protocol/types/membership.h"

// The files of a data directory that hold its newest Membership and its EntryTokens. All block.

namespace cidrel {

inline constexpr std::string_view kMembershipFileName = "membership";

// Returns nothing if the file is missing or damaged. The other members then supply its content.
Result<std::optional<Membership>> read_membership(FileSystem& file_system,
                                                  const std::string& directory);
Status write_membership(FileSystem& file_system, const std::string& directory,
                        const Membership& membership);

// Each token has a file of its own, so that ending it needs no free space.
class EntryTokenFiles {
 public:
  // Durably ends the tokens that the arguments contradict.
  static Result<EntryTokenFiles> open(FileSystem& file_system, const std::string& directory,
                                      bool is_disk_intact, bool is_same_boot);

  const EntryTokens& get_tokens() const { return tokens_; }
  // Draws and stores the tokens that have ended.
  Result<EntryTokens> issue_tokens(Random& random);

 private:
  FileSystem* file_system_ = nullptr;
  std::string directory_;
  EntryTokens tokens_;
};

}  // namespace cidrel
