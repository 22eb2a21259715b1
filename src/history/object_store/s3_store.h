#pragma once

#include <memory>

#include "history/object_store/object_store.h"

namespace cidrel {

// Checks the URL of `options`. Each request reads the credentials file, so an unusable one is an
// outage. Requests use path-style addresses and need
// the permissions s3:PutObject, s3:GetObject and s3:ListBucket. Nothing is ever deleted.
Result<std::shared_ptr<ObjectStore>> create_s3_store(FileSystem& file_system,
                                                     const ArchiveOptions& options,
                                                     Duration retry_timeout);
// Fails unless the credentials file of `options` is usable now.
Status check_s3_credentials(FileSystem& file_system, const ArchiveOptions& options);

}  // namespace cidrel
