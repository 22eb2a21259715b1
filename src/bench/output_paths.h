#pragma once

#include "bench/options.h"

namespace cidrel::bench {

// Creates the missing files of --json, --history and --save-log. Fails if two are the same file, or
// if one has content other than an earlier output of its option.
Status prepare_output_files(const BenchOptions& options);

}  // namespace cidrel::bench
