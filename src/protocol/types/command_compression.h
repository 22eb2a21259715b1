#pragma once

#include "base/bytes.h"

// Zstandard with parameters that suit commands (journal/history.md). Each thread has one context.
namespace cidrel {

// Replaces `frame`. With `is_urgent`, it is faster and the frame is larger.
void compress_commands(ByteView input, Bytes& frame, bool is_urgent = false);
// Returns false unless `frame` yields exactly `output.size()` bytes.
bool decompress_commands(ByteView frame, Bytes& output);

}  // namespace cidrel
