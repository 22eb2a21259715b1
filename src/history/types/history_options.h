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
  // Permits a store without TLS beyond loopback. It is off because the whole log is then readable
  // on the network. Turn it on only if a tunnel encrypts that path. See
  // journal/client-authentication.md.
  bool allows_plaintext = false;
  // Lets archiving and trimming resume after the archive at this location has lost entries. It is
  // empty because those entries then count as trimmed for good. Set it only once they cannot be
  // recovered. See journal/archive-declarations.md.
  std::string abandoned_location;
  // Lets a lifecycle rule delete old objects without a report of lost entries. It is off because it
  // also hides a real loss. Turn it on with such a rule. See journal/archive-declarations.md.
  bool has_expiry = false;

  bool is_enabled() const { return !directory.empty() || !s3_url.empty(); }
};

inline constexpr uint64_t kArchiveConnectionCount = 8;  // For uploads. Each holds one object.
inline constexpr uint64_t kArchiveVerifierCount = 8;    // Likewise, for the check before a trim.
inline constexpr uint64_t kArchiveCacheBytes = uint64_t{32} << 20;

struct HistoryOptions {
  // Bounds the history on each replica's disk. It is 0, which keeps everything, because trimming
  // without an archive deletes the last copy. Set it together with an archive, or if old entries
  // are not needed. See journal/archive.md.
  uint64_t retention_bytes = 0;
  uint64_t segment_bytes = uint64_t{64} << 20;
  uint64_t backfill_bytes_per_second = uint64_t{400} << 20;
  Duration scrub_interval = 1h;
  // Keeps 1.7 to 6 times more entries within `retention_bytes`. It is off because it writes each
  // command twice; turn it on where space is scarcer than bandwidth
  // (journal/reference-segments.md).
  bool always_compress = false;
  // Keeps trimmed entries readable, and lets a restore go past its backup. It is off because it
  // needs a store that all replicas share. Set it wherever there is one. See journal/archive.md.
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
