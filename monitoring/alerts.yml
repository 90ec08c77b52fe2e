# Prometheus alert rules for Longshore. They expect the scrape job to be named `longshore`, and the
# targets of each cluster to have a label `cluster` if there are several.
# docs/monitoring.md lists each kind of problem. Test changes with: promtool test rules alerts_test.yml
groups:
  - name: longshore
    rules:
      # absent() also fires when Prometheus has no targets at all.
      - alert: LongshoreNoCoordinatorLeads
        expr: >
          group by (cluster) (up{job="longshore"}) unless on (cluster) longshore_coordinator_leading == 1
          or on () absent(longshore_coordinator_leading == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so jobs and repair have stopped and the other alerts are silent.

      - alert: LongshoreClustersAreNotToldApart
        expr: count by (cluster) (longshore_coordinator_leading == 1) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Several clusters have the same label `cluster`, or none, so one can silence the alerts of another.

      - alert: LongshoreShardsUnavailable
        expr: max by (cluster, kind) (longshore_cluster_problems{kind=~"shard_unavailable|shard_last_copy|shard_no_copy"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards cannot be read ({{ $labels.kind }}). Run `longshore status`."

      - alert: LongshoreJobFailed
        expr: max by (cluster) (longshore_cluster_problems{kind="job_failed"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A restore or backup has failed. Run `longshore status`.

      # Every other kind of problem for which `longshore status` exits with 1.
      - alert: LongshoreNeedsOperator
        expr: max by (cluster, kind) (longshore_cluster_problems{needs_operator="true", kind!~"shard_unavailable|shard_last_copy|shard_no_copy|job_failed|standby_behind"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.kind }}: {{ $value }}. Run `longshore status`."

      - alert: LongshoreRepairIsSlow
        expr: max by (cluster, kind) (longshore_cluster_problems{needs_operator="false"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has not cleared {{ $labels.kind }} in two hours. Run `longshore status`."

      - alert: LongshoreProcessNotScraped
        expr: up{job="longshore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."

      # The time is 0 on a cluster that has tables and no backup of them all, so that raises it too.
      - alert: LongshoreBackupIsOld
        expr: time() - max by (cluster) (longshore_cluster_last_backup_timestamp_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: No backup of all the tables has data from the last two days.

      - alert: LongshoreRecoveryPointIsLate
        expr: time() - max by (cluster, id) (longshore_job_newest_point_timestamp_seconds) > 2 * max by (cluster, id) (longshore_job_point_interval_seconds) + 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standing backup {{ $labels.id }} has fallen behind. Run `longshore job show {{ $labels.id }}`."

      - alert: LongshoreStandbyIsBehind
        expr: max by (cluster) (longshore_cluster_problems{kind="standby_behind"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A standby has lacked a point for over five minutes. Run `longshore status`.

      - alert: LongshoreStandbyHasNoPoint
        expr: max by (cluster) (longshore_cluster_problems{kind="standby_in_doubt"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A standby could not be promoted without its store. Run `longshore status`.

      # The count moves to another instance with the leadership, and never falls.
      - alert: LongshoreStandbyWasWrong
        expr: max by (cluster, id) (longshore_standby_wrong_tables) > min by (cluster, id) (min_over_time(longshore_standby_wrong_tables[1d]))
        labels: {severity: warning}
        annotations:
          summary: "The standby {{ $labels.id }} has had wrong data, which it mends. Check its disks, and the leading coordinator's log."

      - alert: LongshoreCertificateExpires
        expr: longshore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under 30 days left."
