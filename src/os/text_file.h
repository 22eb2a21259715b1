#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace cidrel {

// Reads a small file. More than 16 MiB is an error.
Result<std::string> read_text_file(const std::string& path);

// Returns `text` without its final LF, CR LF or CR.
std::string_view remove_line_ending(std::string_view text);

// Returns `text` without the mark of UTF-8 with which some editors begin a file.
std::string_view remove_byte_order_mark(std::string_view text);

// Replaces `path` atomically and durably, creating its directory if needed. `mode` is for a new
// file. An existing one keeps its owner and its readers, so that root can rewrite a service user's
// file, except for access by others that `mode` does not allow.
Status write_text_file(const std::string& path, std::string_view text, mode_t mode);

// Like write_text_file(), but replaces the target if `path` is a symbolic link. Fails if that
// target does not exist.
Status write_resolved_text_file(const std::string& path, std::string_view text, mode_t mode);

}  // namespace cidrel
