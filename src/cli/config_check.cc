#include "cli/config_check.h"

#include "config/port_conflicts.h"
#include "config/secrets.h"
#include "disk/posix_file_system.h"
#include "history/object_store/s3_store.h"
#include "replica/memory_budget.h"
#include "replica/replica_config.h"

namespace cidrel {

Status check_shared_settings(const Config& config) {
  CIDREL_RETURN_IF_ERROR(check_port_conflicts(config));
  CIDREL_RETURN_IF_ERROR(check_data_directory_conflicts(config));
  CIDREL_RETURN_IF_ERROR(check_address_families(config));
  // The memory of the replica's host is unknown here.
  ReplicaNodeOptions options = extract_replica_options(config);
  CIDREL_RETURN_IF_ERROR(apply_memory_budget(uint64_t{1} << 40, options));
  return {};
}

Status check_archive_settings(const Config& config, const std::string& replica_name) {
  const auto file_system = create_posix_file_system();
  CIDREL_RETURN_IF_ERROR(create_object_store(*file_system, config.history.archive, replica_name));
  if (!config.history.archive.s3_url.empty())
    CIDREL_RETURN_IF_ERROR(check_s3_credentials(*file_system, config.history.archive));
  return check_archive_credentials(config);
}

}  // namespace cidrel
