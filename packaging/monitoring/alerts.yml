# Only the controller sets the varve_cluster_* gauges. A former controller leaves them at NaN, which
# max() ignores.
groups:
  - name: varve
    rules:
      - record: varve:available_bytes
        expr: max(varve_cluster_available_bytes)
      - record: varve:seconds_until_full
        expr: varve:available_bytes / ((0 - deriv(max(varve_cluster_available_bytes)[1h:1m])) > 0)
      - record: varve:dedup_ratio
        expr: max(varve_cluster_referenced_bytes) / (max(varve_cluster_unique_bytes) > 0)

      - alert: VarveUnavailable
        expr: >-
          max(varve_cluster_health{health="unavailable"}) == 1
          or absent(varve_cluster_health == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Writes cannot be acknowledged or folded, or no controller reports.
      - alert: VarveDegraded
        expr: max(varve_cluster_health{health="degraded"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A node or etcd member is down, or some data has fewer than three copies.
      - alert: VarveSeveralNodesDown
        expr: sum(max by (state) (varve_cluster_nodes{state=~"down|lost"})) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Two or more nodes are down. Another failure before repair can lose data.
      - alert: VarveRepairStalled
        expr: >-
          max(varve_cluster_under_replicated_partitions) > 0
          and sum(rate(varve_store_repaired_bytes_total[10m])) == 0
        for: 20m
        labels: {severity: page}
        annotations:
          summary: Partitions lack copies, and nothing is being repaired.
      - alert: VarveLowSpace
        expr: varve:available_bytes / max(varve_cluster_capacity_bytes) < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Less than 20% of the block store is free.
      - alert: VarveFullWithinADay
        expr: varve:seconds_until_full < 24 * 3600
        for: 30m
        labels: {severity: page}
        annotations:
          summary: At the last hour's rate of growth, writes fail with ENOSPC within a day.
      - alert: VarveSlowWrites
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(varve_write_latency_seconds_bucket[5m])))
          > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile of write latency on {{ $labels.instance }} is above 50 ms.
      - alert: VarveCollectionFailing
        expr: >-
          sum(increase(varve_gc_cycles_total{result="error"}[12h])) > 0
          unless sum(increase(varve_gc_cycles_total{result="ok"}[12h])) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Every garbage collection cycle of the last 12 hours has failed.
      - alert: VarveDamagedCopies
        expr: increase(varve_store_damaged_objects_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A device of {{ $labels.instance }} returned damaged data.
      - alert: VarveClockOffset
        expr: abs(varve_clock_offset_seconds) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.instance }} is more than 1 s from cluster time.
      - alert: VarveCredentialExpiring
        expr: varve_credential_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within 90 days.
      - alert: VarveEtcdCertificateExpiring
        expr: max by (member) (varve_etcd_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of etcd member {{ $labels.member }} expires within 90 days.
      - alert: VarveBackupBehind
        expr: time() - varve_backup_saved_timestamp_seconds > 120
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The backup or standby at {{ $labels.instance }} lacks writes that are over 2 minutes old.
      - alert: VarveBackupStopped
        expr: >-
          max by (instance) (present_over_time(varve_backup_saved_timestamp_seconds[1d]))
          unless on (instance) varve_backup_saved_timestamp_seconds
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The backup or standby at {{ $labels.instance }} no longer reports.
      - alert: VarveBackupLacksShard
        expr: >-
          count by (job) (count by (job, shard) (varve_backup_saved_timestamp_seconds))
          < max by (job) (varve_backup_shards)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No process serves some shards of the backup or standby of job {{ $labels.job }}.
      - alert: VarveBackupErrors
        expr: varve_backup_failed_rounds_total > varve_backup_failed_rounds_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: A round of the backup or standby at {{ $labels.instance }} has failed; see its log.
