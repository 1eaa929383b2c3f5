rule_files:
  - alerts.yml
tests:
  - name: a healthy cluster whose former controller reports NaN
    interval: 1m
    input_series:
      - {series: 'varve_cluster_health{health="ok",instance="a"}', values: 1x30}
      - {series: 'varve_cluster_health{health="unavailable",instance="a"}', values: 0x30}
      - {series: 'varve_cluster_health{health="unavailable",instance="b"}', values: "NaN NaN NaN"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}

  - name: no controller
    interval: 1m
    alert_rule_test:
      - alertname: VarveUnavailable
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Writes cannot be acknowledged or folded, or no controller reports.

  - name: free space falls by 60 bytes a minute
    interval: 1m
    input_series:
      - {series: varve_cluster_available_bytes, values: "36000-60x120"}
    promql_expr_test:
      - expr: round(varve:seconds_until_full)
        eval_time: 100m
        exp_samples: [{labels: "{}", value: 30000}]
    alert_rule_test:
      - alertname: VarveFullWithinADay
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: At the last hour's rate of growth, writes fail with ENOSPC within a day.

  - name: one certificate expires in 89 days and another in 91
    interval: 1m
    input_series:
      - {series: 'varve_credential_expiry_timestamp_seconds{instance="a"}', values: "7689600x5"}
      - {series: 'varve_credential_expiry_timestamp_seconds{instance="b"}', values: "7862400x5"}
    alert_rule_test:
      - alertname: VarveCredentialExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: A certificate of a expires within 90 days.

  - name: one etcd member's certificate expires in 89 days, and another was seen before its renewal
    interval: 1m
    input_series:
      - {series: 'varve_etcd_certificate_expiry_timestamp_seconds{instance="a",member="x"}', values: "7689600x5"}
      - {series: 'varve_etcd_certificate_expiry_timestamp_seconds{instance="a",member="y"}', values: "7689600x5"}
      - {series: 'varve_etcd_certificate_expiry_timestamp_seconds{instance="b",member="y"}', values: "7862400x5"}
    alert_rule_test:
      - alertname: VarveEtcdCertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, member: x}
            exp_annotations:
              summary: The certificate of etcd member x expires within 90 days.

  - name: a backup fails from minute 70, and its process ends at minute 80
    interval: 1m
    input_series:
      - {series: 'varve_backup_saved_timestamp_seconds{instance="a"}', values: 0+60x70 4200x9}
      - {series: 'varve_backup_failed_rounds_total{instance="a"}', values: 0x70 1+2x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"VarveBackup.*"}', eval_time: 69m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname=~"VarveBackup.*",alertstate="firing"})
        eval_time: 78m
        exp_samples:
          - {labels: '{alertname="VarveBackupBehind"}', value: 1}
          - {labels: '{alertname="VarveBackupErrors"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertname=~"VarveBackup.*",alertstate="firing"})
        eval_time: 95m
        exp_samples: [{labels: '{alertname="VarveBackupStopped"}', value: 1}]

  - name: the second of two shards gets a process at minute 10
    interval: 1m
    input_series:
      - {series: 'varve_backup_shards{job="b",instance="a"}', values: 2x20}
      - {series: 'varve_backup_saved_timestamp_seconds{job="b",instance="a",shard="0"}', values: 0+60x20}
      - {series: 'varve_backup_saved_timestamp_seconds{job="b",instance="c",shard="1"}', values: _x10 600+60x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"VarveBackup.*",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="VarveBackupLacksShard"}', value: 1}]
      - {expr: 'ALERTS{alertname=~"VarveBackup.*"}', eval_time: 15m, exp_samples: []}
