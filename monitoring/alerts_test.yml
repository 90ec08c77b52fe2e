rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster, with a short absence and a change of leader, raises nothing
    interval: 1m
    input_series:
      - {series: 'longshore_coordinator_leading{instance="c1"}', values: 1+0x4 0+0x10}
      - {series: 'longshore_coordinator_leading{instance="c2"}', values: 0+0x5 1+0x9}
      - {series: 'longshore_cluster_problems{instance="c1",kind="node_away",needs_operator="true"}', values: 0 1 1 1 0 stale}
      - {series: 'longshore_cluster_problems{instance="c2",kind="job_failed",needs_operator="true"}', values: _x6 0+0x9}
      - {series: 'longshore_cluster_problems{instance="c2",kind="shard_short_of_copy",needs_operator="false"}', values: _x6 7+0x9}
      - {series: 'longshore_cluster_last_backup_timestamp_seconds{instance="c2"}', values: _x6 60+0x9}
      - {series: 'longshore_job_newest_point_timestamp_seconds{instance="c2",id="b"}', values: _x6 300+60x9}
      - {series: 'longshore_job_point_interval_seconds{instance="c2",id="b"}', values: _x6 60+0x9}
      - {series: 'longshore_certificate_expiry_timestamp_seconds{instance="c1"}', values: 31536000+0x15}
      - {series: 'up{job="longshore",instance="c1"}', values: 1+0x15}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}

  - name: every coordinator is down, so the metric does not exist
    interval: 1m
    input_series:
      - {series: 'longshore_coordinator_leading{instance="c1"}', values: 1 1 stale}
      - {series: 'up{job="longshore",instance="c1"}', values: 1 1 0+0x10}
    alert_rule_test:
      - {alertname: LongshoreNoCoordinatorLeads, eval_time: 1m}
      - alertname: LongshoreNoCoordinatorLeads
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No coordinator leads, so jobs and repair have stopped and the other alerts are silent."}
      - alertname: LongshoreProcessNotScraped
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: longshore, instance: c1}
            exp_annotations: {summary: c1 does not answer Prometheus.}

  - name: a standby silences no alert of the cluster that it follows
    interval: 1m
    input_series:
      - {series: 'up{job="longshore",cluster="main",instance="a"}', values: 1 1 0+0x10}
      - {series: 'longshore_coordinator_leading{job="longshore",cluster="main",instance="a"}', values: 1 1 stale}
      - {series: 'up{job="longshore",cluster="standby",instance="b"}', values: 1+0x12}
      - {series: 'longshore_coordinator_leading{job="longshore",cluster="standby",instance="b"}', values: 1+0x12}
      - {series: 'longshore_cluster_last_backup_timestamp_seconds{cluster="standby"}', values: 0+0x12}
      - {series: 'longshore_cluster_last_backup_timestamp_seconds{cluster="third"}', values: -200000+0x12}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LongshoreNoCoordinatorLeads",cluster="main"}', value: 1}
          - {labels: '{alertname="LongshoreProcessNotScraped",cluster="main"}', value: 1}
          - {labels: '{alertname="LongshoreBackupIsOld",cluster="third"}', value: 1}

  - name: two clusters have no label that tells them apart
    interval: 1m
    input_series:
      - {series: 'longshore_coordinator_leading{instance="a"}', values: 1+0x10}
      - {series: 'longshore_coordinator_leading{instance="b"}', values: 1+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="LongshoreClustersAreNotToldApart"}', value: 1}]

  - name: coordinators run and none leads
    interval: 1m
    input_series:
      - {series: 'longshore_coordinator_leading{instance="c1"}', values: 0+0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="LongshoreNoCoordinatorLeads"}', value: 1}]

  - name: each problem raises one alert
    interval: 1m
    input_series:
      - {series: 'longshore_coordinator_leading{instance="c1"}', values: 1+0x130}
      - {series: 'longshore_cluster_problems{instance="c1",kind="shard_unavailable",needs_operator="true"}', values: 4+0x130}
      - {series: 'longshore_cluster_problems{instance="c1",kind="job_failed",needs_operator="true"}', values: 1+0x130}
      - {series: 'longshore_cluster_problems{instance="c1",kind="node_away",needs_operator="true"}', values: 2+0x130}
      - {series: 'longshore_cluster_problems{instance="c1",kind="shard_short_of_copy",needs_operator="false"}', values: 9+0x130}
      - {series: 'longshore_cluster_last_backup_timestamp_seconds{instance="c1"}', values: -200000+0x130}
      - {series: 'longshore_job_newest_point_timestamp_seconds{instance="c1",id="b"}', values: 0+0x130}
      - {series: 'longshore_job_point_interval_seconds{instance="c1",id="b"}', values: 60+0x130}
      - {series: 'longshore_cluster_problems{instance="c1",kind="standby_behind",needs_operator="true"}', values: 1+0x130}
      - {series: 'longshore_standby_wrong_tables{instance="c1",id="s"}', values: 0+0x60 1+0x69}
      - {series: 'longshore_cluster_problems{instance="c1",kind="standby_in_doubt",needs_operator="false"}', values: 0+0x60 1+0x69}
      - {series: 'longshore_certificate_expiry_timestamp_seconds{instance="c1"}', values: 86400+0x130}
    promql_expr_test:
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="LongshoreShardsUnavailable",kind="shard_unavailable"}', value: 1}
          - {labels: '{alertname="LongshoreJobFailed"}', value: 1}
          - {labels: '{alertname="LongshoreNeedsOperator",kind="node_away"}', value: 1}
          - {labels: '{alertname="LongshoreRepairIsSlow",kind="shard_short_of_copy"}', value: 1}
          - {labels: '{alertname="LongshoreBackupIsOld"}', value: 1}
          - {labels: '{alertname="LongshoreRecoveryPointIsLate"}', value: 1}
          - {labels: '{alertname="LongshoreStandbyIsBehind"}', value: 1}
          - {labels: '{alertname="LongshoreStandbyHasNoPoint"}', value: 1}
          - {labels: '{alertname="LongshoreStandbyWasWrong"}', value: 1}
          - {labels: '{alertname="LongshoreCertificateExpires"}', value: 1}
