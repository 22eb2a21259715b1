# Prefetched pages do not count as client buffers (not a bug)

- **Found by:** A model that read the code.
- **Symptom:** The pages that a proxy prefetches for `LOG.READ` are not charged to `proxy.max_client_buffer_bytes`.
- **Verdict:** By reading only: that limit is documented for unparsed input and unsent replies, and prefetches have
  their own bound. There are at most 18, each of at most 4 MiB and 1/32 of the limit. None starts while the buffers
  exceed half of the limit, and each expires after a request timeout.
