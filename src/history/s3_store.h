#pragma once

#include <memory>

#include "history/object_store.h"

namespace cidrel {

// Checks the URL and the credentials file of `options`. Requests use path-style addresses and need
// the permissions s3:PutObject, s3:GetObject and s3:ListBucket. Nothing is ever deleted.
Result<std::shared_ptr<ObjectStore>> create_s3_store(FileSystem& file_system,
                                                     const ArchiveOptions& options,
                                                     Duration retry_timeout);

}  // namespace cidrel
