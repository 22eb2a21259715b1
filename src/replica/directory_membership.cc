#include "replica/directory_membership.h"

#include <thread>

#include "base/logging.h"
#include "clock/software_clock.h"
#include "config/member_config.h"
#include "disk/block_file.h"
#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "node/membership_discovery.h"
#include "node/membership_file.h"
#include "replica/bootstrap_record.h"
#include "replica/data_directory.h"

namespace cidrel {
namespace {

constexpr Duration kPeerQueryInterval = 100ms;
constexpr BlockFormat kVersionsFormat{"versions", 1};
constexpr std::string_view kVersionsFileName = "membership.versions";

Versions read_founding_versions(FileSystem& file_system, const std::string& directory) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kVersionsFileName), kVersionsFormat);
  return encoded ? decode_value<Versions>(*encoded).value_or(Versions()) : Versions();
}

// Whether the directory's identity and its BootstrapRecord admit those founders.
bool admits_founders(FileSystem& file_system, const NodeConfig& node,
                     const DirectoryIdentity& identity, const Membership& founders,
                     const StateMachine& state_machine) {
  const Member* member = founders.find_member(node.name);
  return member != nullptr && member->slot == identity.replica_index &&
         founders.get_voter_count() == identity.replica_count &&
         BootstrapRecord::open(file_system, node.data_directory,
                               list_cluster_settings({list_member_names(founders.voters)}),
                               state_machine, identity.replica_count);
}

Result<std::optional<Membership>> wait_for_answer(const Config& config, const std::string& name,
                                                  Duration timeout) {
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  for (;; std::this_thread::sleep_for(kPeerQueryInterval)) {
    CIDREL_ASSIGN_OR_RETURN(std::optional<Membership> answer, discover_at_start(config, name));
    if (answer || read_monotonic_time() >= deadline) return answer;
  }
}

}  // namespace

Result<std::optional<Membership>> load_directory_membership(const Config& config,
                                                            const std::string& name,
                                                            const StateMachine& state_machine,
                                                            Duration timeout) {
  CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_node(name));
  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(std::optional<Membership> stored,
                          read_membership(*file_system, node.data_directory));
  const auto identity = read_directory_identity(*file_system, node.data_directory);
  if (identity && stored && stored->epoch > 0 && stored->get_generation() > 0 &&
      !stored->find_member(name)) {
    return describe_removed_member(name, *stored);
  }
  if (!identity || identity->cluster_id != config.cluster_id ||
      (stored && stored->get_generation() > 0)) {
    return stored;
  }
  Membership assumed = stored.value_or(Membership());
  if (!stored) assumed.versions = read_founding_versions(*file_system, node.data_directory);
  assumed.voters = make_founding_membership(config, identity->replica_count).voters;
  if (admits_founders(*file_system, node, *identity, assumed, state_machine))
    return stored && !begins_with_voters(config, *stored) ? *stored : assumed;

  CIDREL_ASSIGN_OR_RETURN(
      const std::optional<Membership> answer,
      wait_for_answer(add_member_tables(config, stored.value_or(Membership())), name, timeout));
  if (answer && answer->get_generation() > 0) return stored ? stored : answer;
  CIDREL_ASSIGN_OR_RETURN(const auto file_names, file_system->list_directory(node.data_directory));
  const bool is_damaged = !stored && std::ranges::count(file_names, kMembershipFileName) > 0;
  return is_damaged && !answer ? Membership() : assumed;
}

void record_founding_versions(const std::string& directory, const Membership& membership) {
  const auto file_system = create_posix_file_system();
  if (membership.get_generation() > 0 ||
      membership.versions == read_founding_versions(*file_system, directory)) {
    return;
  }
  // A replica with a full disk must still serve. Its next start tries again.
  const Status status = write_metadata_file(*file_system, join_path(directory, kVersionsFileName),
                                            kVersionsFormat, encode_values(membership.versions));
  if (!status)
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
}

Status reassign_directory(const std::string& directory, const Membership& membership) {
  const auto file_system = create_posix_file_system();
  CIDREL_RETURN_IF_ERROR(remove_directory_identity(*file_system, directory));
  return write_membership(*file_system, directory, membership);
}

}  // namespace cidrel
