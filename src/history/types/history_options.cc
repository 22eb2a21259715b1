#include "history/types/history_options.h"

#include <limits>

namespace cidrel {

void HistoryOptions::visit_options(OptionVisitor& visitor) {
  constexpr uint64_t kUnlimited = std::numeric_limits<int64_t>::max();
  visitor.visit_integer({"log.retention_bytes",
                         "Bytes of the log that a replica keeps on its disk. Older "
                         "entries are deleted, after archiving if an archive is set. 0 keeps all."},
                        retention_bytes, 0, kUnlimited);
  visitor.visit_boolean({"log.always_compress",
                         "Keep a compressed copy of each command under heavy load too. More "
                         "entries then fit into log.retention_bytes, but the disk writes more."},
                        always_compress);
  visitor.visit_integer({"log.segment_bytes", "Largest uncompressed size of a log segment."},
                        segment_bytes, uint64_t{64} << 10, uint64_t{256} << 20);
  visitor.visit_integer({"log.backfill_bytes_per_second",
                         "Limit on the rate at which a replica fetches missing log segments."},
                        backfill_bytes_per_second, uint64_t{64} << 10, kUnlimited);
  visitor.visit_duration({"log.scrub_interval_ms", "Pause between two scrubs of the log segments."},
                         scrub_interval, 100ms, 24h * 365);
  visitor.visit_string({"log.archive_dir", "Archive directory, shared by all replicas."},
                       archive.directory);
  visitor.visit_string(
      {"log.archive_s3_url",
       "Archive in an S3-compatible store: http[s]://host[:port]/bucket[/prefix]."},
      archive.s3_url);
  visitor.visit_string({"log.archive_s3_region", "Region in the signatures of S3 requests."},
                       archive.s3_region);
  visitor.visit_string({"log.archive_s3_credentials_file",
                        "File with aws_access_key_id, aws_secret_access_key and optionally "
                        "aws_session_token. It is read for every request."},
                       archive.s3_credentials_file);
  visitor.visit_string({"log.archive_s3_ca_file",
                        "PEM certificates that verify the S3 server, in place of the system's."},
                       archive.s3_ca_file);
  visitor.visit_boolean(
      {"log.allow_plaintext_archive", "Permits an http:// URL of an archive beyond loopback."},
      archive.allows_plaintext);
  visitor.visit_string(
      {"log.abandoned_archive",
       "An archive whose entries the replicas may give up, as their error names it."},
      archive.abandoned_location);
  visitor.visit_boolean({"log.archive_expires",
                         "A lifecycle rule deletes the oldest archived objects. Their entries then "
                         "count as trimmed, not as lost."},
                        archive.has_expiry);
}

}  // namespace cidrel
