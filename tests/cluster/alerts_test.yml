# For `promtool test rules`: of five replicas, one is down from the start of minute 2, and a second
# from minute 10.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{job="cidrel",node="replica-0"}', values: 5x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-0"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-1"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-2"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-3"}', values: 1x9 stale}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-4"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 20m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {job: cidrel, severity: critical}
            exp_annotations: {summary: cidrel cannot tolerate the failure of another replica}
  # A replica with a stalled disk is normal, but behind.
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{job="cidrel",node="replica-0"}', values: 3x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-0"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-1"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-2"}', values: 1x20}
      - {series: 'cidrel_replica_lag_commands{job="cidrel",node="replica-1"}', values: 200000x20}
      - {series: 'cidrel_replica_is_behind{job="cidrel",node="replica-1"}', values: 0x3 1x16}
      - {series: 'cidrel_replica_lag_commands{job="cidrel",node="replica-2"}', values: 900x20}
      - {series: 'cidrel_replica_is_behind{job="cidrel",node="replica-2"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {job: cidrel, severity: critical}
            exp_annotations: {summary: cidrel cannot tolerate the failure of another replica}
      - {eval_time: 4m, alertname: CidrelReplicaLagging, exp_alerts: []}
      - eval_time: 20m
        alertname: CidrelReplicaLagging
        exp_alerts:
          - exp_labels: {job: cidrel, node: replica-1, severity: warning}
            exp_annotations: {summary: replica-1 is 200k commands behind}
  # Prometheus has never scraped three of the five replicas.
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{job="cidrel",node="replica-0"}', values: 5x5}
      - {series: 'cidrel_configured_replicas{job="cidrel",node="replica-1"}', values: 5x5}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-0"}', values: 1x5}
      - {series: 'cidrel_replica_is_normal{job="cidrel",node="replica-1"}', values: 1x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {job: cidrel, severity: critical}
            exp_annotations: {summary: cidrel cannot tolerate the failure of another replica}
  # All replicas are normal, and the followers lose their link in minute 4.
  - interval: 1m
    input_series:
      - {series: 'cidrel_replica_can_replace_leader{job="cidrel",node="replica-0"}', values: 0x9}
      - {series: 'cidrel_replica_can_replace_leader{job="cidrel",node="replica-1"}', values: 1x3 0x5}
      - {series: 'cidrel_replica_can_replace_leader{job="cidrel",node="replica-2"}', values: 1x3 0x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {job: cidrel, severity: critical}
            exp_annotations: {summary: cidrel cannot tolerate the failure of another replica}
  # Sockets that have not begun TLS fill the port.
  - interval: 1m
    input_series:
      - {series: 'cidrel_proxy_connections{node="proxy-0"}', values: 0x5}
      - {series: 'cidrel_proxy_client_sockets{node="proxy-0"}', values: 384x5}
      - {series: 'cidrel_proxy_connection_limit{node="proxy-0"}', values: 384x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CidrelConnectionsNearLimit
        exp_alerts:
          - exp_labels: {node: proxy-0, severity: warning}
            exp_annotations: {summary: proxy-0 is close to its open-file limit}
  # The only proxy is down from minute 4.
  - interval: 1m
    input_series:
      - {series: 'up{job="other",instance="a"}', values: 0x9}
      - {series: 'up{job="cidrel",instance="b"}', values: 1x9}
      - {series: 'up{job="cidrel",instance="c"}', values: 1x3 0x5}
      - {series: 'cidrel_proxy_has_quorum{job="cidrel",instance="c",node="proxy-0"}', values: 1x3 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoQuorum, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoQuorum
        exp_alerts:
          - exp_labels: {job: cidrel, severity: critical}
            exp_annotations: {summary: No proxy of cidrel reaches a leader and a majority}
