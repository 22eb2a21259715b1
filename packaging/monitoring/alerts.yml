# Prometheus alert rules. They group nodes by the label cluster_id, whichever jobs scrape them.
# docs/runbooks.md has a section for each alert.
groups:
  - name: cidrel
    rules:
      # Keeps the cluster_id of a target while it is down. One that has never answered is
      # recognized only by its job's name, and has no cluster_id.
      - record: cidrel:target_info
        expr: |
          group by (cluster_id, job, instance) (cidrel_ready)
          or on (job, instance) (cidrel:target_info and on (job, instance) up)
          or on (job, instance) group by (job, instance) (up{job=~"(.*/)?cidrel.*"})
      - alert: CidrelNoQuorum
        expr: |
          max by (cluster_id) (cidrel_proxy_has_quorum or 0 * cidrel:target_info{cluster_id!=""}
          or 0 * label_replace(cidrel:target_info unless on (job) cidrel:target_info{cluster_id!=""},
          "cluster_id", "$1", "job", "(.*)")) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No proxy of {{ $labels.cluster_id }} reaches a leader and a majority"
      - alert: CidrelNodeDown
        expr: cidrel:target_info * on (job, instance) group_left max by (job, instance) (up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or its event loop is stalled"
      - alert: CidrelNodeNotReady
        expr: cidrel_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs but does not serve"
      # The bits of a view from 2^40 on count the runs of accept-loss, which outrank any generation.
      - record: cidrel:replica_membership_rank
        expr: |
          floor(cidrel_replica_view / 2^40) * 2^32 + cidrel_replica_generation
          or cidrel_replica_generation
      # Learners, and members that have missed a change or an accepted loss, say nothing about the
      # current voters.
      - record: cidrel:replica_is_voter
        expr: |
          (1 - cidrel_replica_is_learner) * (cidrel:replica_membership_rank
          == bool on (cluster_id) group_left max by (cluster_id) (cidrel:replica_membership_rank))
      - alert: CidrelNoRedundancy
        expr: |
          sum by (cluster_id) ((0 * (cidrel_replica_is_behind == 1) or cidrel_replica_is_normal)
          unless cidrel:replica_is_voter == 0)
          - max by (cluster_id) (cidrel_configured_replicas unless cidrel:replica_is_voter == 0) / 2 < 1
          or max by (cluster_id) (cidrel_replica_can_replace_leader unless cidrel:replica_is_voter == 0) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster_id }} cannot tolerate the failure of another replica"
      - alert: CidrelDiskUnconfirmed
        expr: max by (cluster_id) (cidrel_replica_awaits_disk_confirmation) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster_id }} waits after a reboot: start another replica, or run cidrel confirm-disk"
      - alert: CidrelShutdownPeerMissing
        expr: cidrel_replica_awaits_shutdown_peer == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} waits for a replica that it reached at its last stop"
      - alert: CidrelReplicaDiverged
        expr: cidrel_replica_is_diverged == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "The state hash of {{ $labels.node }} differs from a majority's"
      - alert: CidrelReplicaLagging
        expr: cidrel_replica_lag_commands and cidrel_replica_is_behind == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanize }} commands behind"
      - alert: CidrelFrequentViewChanges
        expr: max by (cluster_id) (increase(cidrel_replica_view_changes_total[15m])) > 10
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster_id }} changes its leader often"
      - alert: CidrelHighLatency
        expr: |
          histogram_quantile(0.99,
          sum by (cluster_id, le) (rate(cidrel_proxy_request_seconds_bucket[5m]))) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "p99 commit latency of {{ $labels.cluster_id }} is {{ $value | humanizeDuration }}"
      - alert: CidrelClientErrors
        expr: |
          sum by (cluster_id, code) (rate(cidrel_proxy_errors_total{code=~"TIMEOUT|OVERLOADED"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Clients of {{ $labels.cluster_id }} get {{ $labels.code }}"
      - alert: CidrelSlowFlush
        expr: histogram_quantile(0.99, rate(cidrel_wal_flush_seconds_bucket[5m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "p99 flush time of {{ $labels.node }} is {{ $value | humanizeDuration }}"
      - alert: CidrelSpaceLow
        expr: cidrel_space_low == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is low on disk space or memory, or will fill its disk within hours"
      - alert: CidrelSpaceExhausted
        expr: cidrel_has_space == 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no room for new writes"
      - alert: CidrelArchiveFailing
        expr: cidrel_history_archive_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot archive or trim its log"
      - alert: CidrelDamagedFiles
        expr: cidrel_scrub_damaged_files + cidrel_history_missing_entries > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has data that it could not fetch from a peer"
      - alert: CidrelConnectionsNearLimit
        expr: cidrel_proxy_client_sockets / cidrel_proxy_connection_limit > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is close to its open-file limit"
      - alert: CidrelRejectedDatagrams
        expr: |
          sum by (cluster_id, node, reason) (rate(cidrel_network_rejected_datagrams_total{
          reason=~"unknown_version|old_release|wrong_cluster|unknown_key|not_authentic"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} rejects datagrams: {{ $labels.reason }}"
