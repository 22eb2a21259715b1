#pragma once

#include "base/random.h"
#include "disk/file_system.h"
#include "protocol/types/membership.h"

// The files of a data directory that hold its newest Membership and its EntryTokens. All block.

namespace cidrel {

inline constexpr std::string_view kMembershipFileName = "membership";
// Only its existence matters. See EntryTokenFiles::store_reboot_with_record().
inline constexpr std::string_view kRebootFileName = "membership.rebooted";
// See ReplicaMembershipSelector::find_announced_successor().
inline constexpr std::string_view kSuccessorFileName = "membership.successor";

// Returns nothing if the file is missing or damaged. The other members then supply its content.
Result<std::optional<Membership>> read_membership(FileSystem& file_system,
                                                  const std::string& directory,
                                                  std::string_view file_name = kMembershipFileName);
Status write_membership(FileSystem& file_system, const std::string& directory,
                        const Membership& membership,
                        std::string_view file_name = kMembershipFileName);

// The last seal that was adopted without a proof; see ReportedLog::has_unproven_seal. It has index
// 0 if the file is missing or unreadable.
LogPoint read_unproven_seal(FileSystem& file_system, const std::string& directory);
Status write_unproven_seal(FileSystem& file_system, const std::string& directory,
                           const LogPoint& seal);

// The fatal Error of the replica `name`, whose directory `membership` lacks.
Error describe_removed_member(std::string_view name, const Membership& membership);

// Keeps space in a file that the other writes here delete when the disk is full. A voter takes no
// part in a generation before it has stored that.
Status reserve_membership_space(FileSystem& file_system, const std::string& directory);

// Each token has a file of its own, so that ending it needs no free space.
class EntryTokenFiles {
 public:
  // Durably ends the tokens that the arguments contradict.
  static Result<EntryTokenFiles> open(FileSystem& file_system, const std::string& directory,
                                      bool is_disk_intact, bool is_same_boot);

  const EntryTokens& get_tokens() const { return tokens_; }
  // Draws and stores the tokens that have ended. Fails if a Membership may not fit on the disk.
  Result<EntryTokens> issue_tokens(Random& random);
  // Stores those of `tokens` that are not 0.
  Status replace_tokens(const EntryTokens& tokens);
  // Notes until the next reboot that this one found a ShutdownRecord.
  Status store_reboot_with_record();
  bool has_rebooted_with_record() const { return has_rebooted_with_record_; }

 private:
  FileSystem* file_system_ = nullptr;
  std::string directory_;
  EntryTokens tokens_;
  bool has_rebooted_with_record_ = false;
};

}  // namespace cidrel
