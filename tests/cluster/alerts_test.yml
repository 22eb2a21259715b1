# For `promtool test rules`: of five replicas, one is down from the start of minute 2, and a second
# from minute 10.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{cluster_id="payments",job="cidrel",node="replica-0"}', values: 5x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-0"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-1"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-2"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-3"}', values: 1x9 stale}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-4"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 20m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: payments cannot tolerate the failure of another replica}
  # A replica with a stalled disk is normal, but behind.
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{cluster_id="payments",job="cidrel",node="replica-0"}', values: 3x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-0"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-1"}', values: 1x20}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-2"}', values: 1x20}
      - {series: 'cidrel_replica_lag_commands{cluster_id="payments",job="cidrel",node="replica-1"}', values: 200000x20}
      - {series: 'cidrel_replica_is_behind{cluster_id="payments",job="cidrel",node="replica-1"}', values: 0x3 1x16}
      - {series: 'cidrel_replica_lag_commands{cluster_id="payments",job="cidrel",node="replica-2"}', values: 900x20}
      - {series: 'cidrel_replica_is_behind{cluster_id="payments",job="cidrel",node="replica-2"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: payments cannot tolerate the failure of another replica}
      - {eval_time: 4m, alertname: CidrelReplicaLagging, exp_alerts: []}
      - eval_time: 20m
        alertname: CidrelReplicaLagging
        exp_alerts:
          - exp_labels: {cluster_id: payments, job: cidrel, node: replica-1, severity: warning}
            exp_annotations: {summary: replica-1 is 200k commands behind}
  # Prometheus has never scraped three of the five replicas.
  - interval: 1m
    input_series:
      - {series: 'cidrel_configured_replicas{cluster_id="payments",job="cidrel",node="replica-0"}', values: 5x5}
      - {series: 'cidrel_configured_replicas{cluster_id="payments",job="cidrel",node="replica-1"}', values: 5x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-0"}', values: 1x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="payments",job="cidrel",node="replica-1"}', values: 1x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: payments cannot tolerate the failure of another replica}
  # All replicas are normal, and the followers lose their link in minute 4.
  - interval: 1m
    input_series:
      - {series: 'cidrel_replica_can_replace_leader{cluster_id="payments",job="cidrel",node="replica-0"}', values: 0x9}
      - {series: 'cidrel_replica_can_replace_leader{cluster_id="payments",job="cidrel",node="replica-1"}', values: 1x3 0x5}
      - {series: 'cidrel_replica_can_replace_leader{cluster_id="payments",job="cidrel",node="replica-2"}', values: 1x3 0x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoRedundancy, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: payments cannot tolerate the failure of another replica}
  # Two of three voters serve `takeover`, beside a cut-off voter of an earlier generation. All three
  # serve `switch`, beside a pending voter. Only a learner of `standby` is scraped.
  - interval: 1m
    input_series:
      - {series: 'cidrel_replica_generation{cluster_id="takeover",node="old"}', values: 0x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="takeover",node="old"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="takeover",node="old"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="takeover",node="old"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="takeover",node="a"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="takeover",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="takeover",node="a"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="takeover",node="a"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="takeover",node="b"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="takeover",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="takeover",node="b"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="takeover",node="b"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="switch",node="a"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="switch",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="switch",node="a"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="switch",node="a"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="switch",node="b"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="switch",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="switch",node="b"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="switch",node="b"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="switch",node="c"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="switch",node="c"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="switch",node="c"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="switch",node="c"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="switch",node="pending"}', values: 1x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="switch",node="pending"}', values: 1x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="switch",node="pending"}', values: 0x5}
      - {series: 'cidrel_configured_replicas{cluster_id="switch",node="pending"}', values: 7x5}
      - {series: 'cidrel_replica_generation{cluster_id="standby",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="standby",node="a"}', values: 1x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="standby",node="a"}', values: 0x5}
      - {series: 'cidrel_configured_replicas{cluster_id="standby",node="a"}', values: 3x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: takeover, severity: critical}
            exp_annotations: {summary: takeover cannot tolerate the failure of another replica}
  # Two of three voters serve after accept-loss. A cut-off voter has the same generation in `equal`,
  # and one has a later one in `later`, where all three new voters serve.
  - interval: 1m
    input_series:
      - {series: 'cidrel_replica_generation{cluster_id="equal",node="old"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="equal",node="old"}', values: 7x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="equal",node="old"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="equal",node="old"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="equal",node="old"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="equal",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="equal",node="a"}', values: 1099511627776x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="equal",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="equal",node="a"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="equal",node="a"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="equal",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="equal",node="b"}', values: 1099511627776x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="equal",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="equal",node="b"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="equal",node="b"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="later",node="old"}', values: 1x5}
      - {series: 'cidrel_replica_view{cluster_id="later",node="old"}', values: 1073741824x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="later",node="old"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="later",node="old"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="later",node="old"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="later",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="later",node="a"}', values: 1099511627776x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="later",node="a"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="later",node="a"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="later",node="a"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="later",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="later",node="b"}', values: 1099511627776x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="later",node="b"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="later",node="b"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="later",node="b"}', values: 3x5}
      - {series: 'cidrel_replica_generation{cluster_id="later",node="c"}', values: 0x5}
      - {series: 'cidrel_replica_view{cluster_id="later",node="c"}', values: 1099511627776x5}
      - {series: 'cidrel_replica_is_learner{cluster_id="later",node="c"}', values: 0x5}
      - {series: 'cidrel_replica_is_normal{cluster_id="later",node="c"}', values: 1x5}
      - {series: 'cidrel_configured_replicas{cluster_id="later",node="c"}', values: 3x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CidrelNoRedundancy
        exp_alerts:
          - exp_labels: {cluster_id: equal, severity: critical}
            exp_annotations: {summary: equal cannot tolerate the failure of another replica}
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
      - {series: 'cidrel_ready{cluster_id="payments",job="cidrel",instance="c"}', values: 1x3 stale}
      - {series: 'cidrel_proxy_has_quorum{cluster_id="payments",job="cidrel",instance="c",node="proxy-0"}', values: 1x3 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoQuorum, exp_alerts: []}
      - eval_time: 6m
        alertname: CidrelNoQuorum
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: No proxy of payments reaches a leader and a majority}
  # Replicas and proxies have separate jobs, and all nodes of one cluster are down from minute 4.
  # Another cluster shares a job with it.
  - interval: 1m
    input_series:
      - {series: 'up{job="cidrel",instance="a"}', values: 1x3 0x200}
      - {series: 'up{job="ledger/proxies",instance="b"}', values: 1x3 0x200}
      - {series: 'up{job="ledger/proxies",instance="c"}', values: 1x204}
      - {series: 'up{job="other",instance="d"}', values: 0x204}
      - {series: 'cidrel_ready{cluster_id="payments",job="cidrel",instance="a"}', values: 1x3 stale}
      - {series: 'cidrel_ready{cluster_id="payments",job="ledger/proxies",instance="b"}', values: 1x3 stale}
      - {series: 'cidrel_ready{cluster_id="cards",job="ledger/proxies",instance="c"}', values: 1x204}
      - {series: 'cidrel_proxy_has_quorum{cluster_id="payments",job="ledger/proxies",instance="b"}', values: 1x3 stale}
      - {series: 'cidrel_proxy_has_quorum{cluster_id="cards",job="ledger/proxies",instance="c"}', values: 1x204}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelNoQuorum, exp_alerts: []}
      - {eval_time: 3m, alertname: CidrelNodeDown, exp_alerts: []}
      - eval_time: 200m
        alertname: CidrelNoQuorum
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations: {summary: No proxy of payments reaches a leader and a majority}
      - eval_time: 200m
        alertname: CidrelNodeDown
        exp_alerts:
          - exp_labels: {cluster_id: payments, job: cidrel, instance: a, severity: warning}
            exp_annotations: {summary: "a is down, or its event loop is stalled"}
          - exp_labels: {cluster_id: payments, job: ledger/proxies, instance: b, severity: warning}
            exp_annotations: {summary: "b is down, or its event loop is stalled"}
  # In minute 4, a restore changes the cluster_id, and service discovery removes a target.
  - interval: 1m
    input_series:
      - {series: 'up{job="nodes",instance="a"}', values: 1x9}
      - {series: 'up{job="nodes",instance="b"}', values: 1x3 stale}
      - {series: 'cidrel_ready{cluster_id="old",job="nodes",instance="a"}', values: 1x3 stale}
      - {series: 'cidrel_ready{cluster_id="old",job="nodes",instance="b"}', values: 1x3 stale}
      - {series: 'cidrel_ready{cluster_id="new",job="nodes",instance="a"}', values: _x4 1x5}
      - {series: 'cidrel_proxy_has_quorum{cluster_id="new",job="nodes",instance="a"}', values: _x4 1x5}
    alert_rule_test:
      - {eval_time: 7m, alertname: CidrelNoQuorum, exp_alerts: []}
      - {eval_time: 7m, alertname: CidrelNodeDown, exp_alerts: []}
  # No node has ever answered.
  - interval: 1m
    input_series:
      - {series: 'up{job="ledger/cidrel",instance="a"}', values: 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: CidrelNoQuorum
        exp_alerts:
          - exp_labels: {cluster_id: ledger/cidrel, severity: critical}
            exp_annotations: {summary: No proxy of ledger/cidrel reaches a leader and a majority}
  # Two replicas wait for a confirmation in minutes 3 to 6, and a third for a peer of its last stop.
  - interval: 1m
    input_series:
      - {series: 'cidrel_replica_awaits_disk_confirmation{cluster_id="payments",node="replica-0"}', values: 0x2 1x3 0x3}
      - {series: 'cidrel_replica_awaits_disk_confirmation{cluster_id="payments",node="replica-1"}', values: 0x2 1x3 0x3}
      - {series: 'cidrel_replica_awaits_shutdown_peer{cluster_id="payments",node="replica-2"}', values: 0x2 1x3 0x3}
    alert_rule_test:
      - {eval_time: 3m, alertname: CidrelDiskUnconfirmed, exp_alerts: []}
      - eval_time: 5m
        alertname: CidrelDiskUnconfirmed
        exp_alerts:
          - exp_labels: {cluster_id: payments, severity: critical}
            exp_annotations:
              summary: "payments waits after a reboot: start another replica, or run cidrel confirm-disk"
      - eval_time: 5m
        alertname: CidrelShutdownPeerMissing
        exp_alerts:
          - exp_labels: {cluster_id: payments, node: replica-2, severity: critical}
            exp_annotations: {summary: replica-2 waits for a replica that it reached at its last stop}
      - {eval_time: 8m, alertname: CidrelDiskUnconfirmed, exp_alerts: []}
      - {eval_time: 8m, alertname: CidrelShutdownPeerMissing, exp_alerts: []}
