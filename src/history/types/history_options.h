#pragma once

#include <cstdint>
#include <string>

#include "base/option_visitor.h"

namespace cidrel {

// At most one of `directory` and `s3_url` is set.
struct ArchiveOptions {
  std::string directory;
  std::string s3_url;  // Path style: http[s]://host[:port]/bucket[/prefix]
  std::string s3_region = "us-east-1";
  std::string s3_credentials_file;
  std::string s3_ca_file;
  bool allows_plaintext = false;
  std::string abandoned_location;
  // Off, because expiry looks like a loss. Turn it on with a lifecycle rule (journal/archive.md).
  bool has_expiry = false;

  bool is_enabled() const { return !directory.empty() || !s3_url.empty(); }
};

inline constexpr uint64_t kArchiveConnectionCount = 8;  // For uploads. Each holds one object.
inline constexpr uint64_t kArchiveVerifierCount = 8;    // Likewise, for the check before a trim.
inline constexpr uint64_t kArchiveCacheBytes = uint64_t{32} << 20;

struct HistoryOptions {
  uint64_t retention_bytes = 0;  // 0 keeps everything.
  uint64_t segment_bytes = uint64_t{64} << 20;
  uint64_t backfill_bytes_per_second = uint64_t{400} << 20;
  Duration scrub_interval = 1h;
  // Keeps 1.7 to 6 times more entries within `retention_bytes`. It is off because it writes each
  // command twice; turn it on where space is scarcer than bandwidth
  // (journal/reference-segments.md).
  bool always_compress = false;
  ArchiveOptions archive;
  uint64_t archive_object_bytes = uint64_t{8} << 20;  // Uncompressed. A memory limit lowers it.

  // Only tests change the rest.
  uint64_t block_bytes = uint64_t{128} << 10;
  Duration retry_interval = 500ms;  // Of background work that is idle or has failed.
  Duration archive_delay = 10s;     // Of entries whose segment is unfinished.
  // A limit must hold several checkpoints, the unit in which the log is sealed.
  uint64_t min_retention_for_references = uint64_t{256} << 20;
  // The most bytes of write-ahead log, padding included, that a byte of entries may retain.
  uint64_t max_log_amplification = 2;

  bool allows_references() const {
    return !always_compress &&
           (retention_bytes == 0 || retention_bytes >= min_retention_for_references);
  }
  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
