package coordinator

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

func metric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("longshore_"+name, help, labels, nil)
}

var (
	leadingMetric        = metric("coordinator_leading", "1 on the leading coordinator, which alone has the cluster's and the jobs' metrics.")
	catalogBytesMetric   = metric("catalog_written_bytes_total", "Bytes of catalog log and checkpoints written.")
	nodesMetric          = metric("cluster_nodes", "Active nodes.", "state")
	tablesMetric         = metric("cluster_tables", "Tables in any state.")
	shardsMetric         = metric("cluster_shards", "Shards in any state.")
	problemsMetric       = metric("cluster_problems", "How many coordinators, nodes, shards or jobs have each kind of problem that the status command lists.", "kind", "needs_operator")
	lastBackupMetric     = metric("cluster_last_backup_timestamp_seconds", "The moment whose data the last backup of every table holds, or 0 if there are tables and no such backup.")
	shardRequestsMetric  = metric("busiest_shard_requests_per_second", "Clients' requests to one of the 20 busiest shards.", "shard")
	shardBytesMetric     = metric("busiest_shard_bytes_per_second", "What clients read from and write to it.", "shard")
	tableRequestsMetric  = metric("busiest_table_requests_per_second", "Clients' requests to one of the 20 busiest tables.", "table")
	tableBytesMetric     = metric("busiest_table_bytes_per_second", "What clients read from and write to it.", "table")
	jobBytesMetric       = metric("job_bytes", "Stored bytes of a running job.", "id")
	jobBytesDoneMetric   = metric("job_done_bytes", "Stored bytes that a running job has done.", "id")
	jobTablesMetric      = metric("job_tables", "Tables of a running job.", "id")
	jobTablesDoneMetric  = metric("job_done_tables", "Tables that a running job has reported.", "id")
	jobSecondsLeftMetric = metric("job_seconds_left", "Expected time until a running job ends, or -1 if it is unknown.", "id")
	jobReadyLeftMetric   = metric("job_ready_seconds_left", "Expected time until a running restore opens its last table, or -1 if it is unknown.", "id")
	jobLateMetric        = metric("job_late_replicas", "Replicas of verified shards that a running restore has yet to load.", "id")
	jobPointMetric       = metric("job_newest_point_timestamp_seconds", "The moment whose data a standing backup's newest point holds.", "id")
	standbyPointMetric   = metric("standby_point_timestamp_seconds", "The moment whose data a standby holds.", "id")
	standbyBehindMetric  = metric("standby_behind_seconds", "How much later the repository's newest point is than the standby's.", "id")
	standbyLookedMetric  = metric("standby_looked_timestamp_seconds", "When a standby last saw its repository's newest point.", "id")
	standbyFlawsMetric   = metric("standby_wrong_tables", "Tables that a standby's rolling read-back has found wrong so far.", "id")
	jobEveryMetric       = metric("job_point_interval_seconds", "How often a standing backup is to add a point.", "id")
	jobPausedMetric      = metric("job_paused", "1 while a job is paused, unless it only waits its turn.", "id")
)

// collector reads the metrics from the catalog's counters when they are asked for.
type collector struct{ *coordinator }

// Describe implements prometheus.Collector. It names nothing, since the set changes with leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	if p := parallel.Catch(func() { c.collect(out) }); p != nil {
		out <- prometheus.NewInvalidMetric(leadingMetric, errors.New(c.reportPanic(p)))
	}
}

func (c collector) collect(out chan<- prometheus.Metric) {
	var metrics []prometheus.Metric
	gauge := func(desc *prometheus.Desc, value int64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...))
	}
	flag := map[bool]int64{true: 1}
	l := c.leader.Load()
	gauge(leadingMetric, flag[l != nil])
	if l != nil {
		var informed bool
		l.read(func() {
			gauge(nodesMetric, int64(len(l.view.Usable())), "live")
			gauge(nodesMetric, int64(len(l.view.Absent())), "away")
			gauge(tablesMetric, int64(l.view.TableCount()))
			gauge(shardsMetric, int64(l.view.ShardCount()))
			for _, record := range slices.Concat(l.view.Running(), l.view.RunningBackups(), l.view.RunningStandbys()) {
				job := l.describe(record)
				gauge(jobBytesMetric, job.Bytes, job.Id)
				if l.view.KnowsProgress(record) {
					gauge(jobBytesDoneMetric, job.BytesDone, job.Id)
				}
				gauge(jobTablesMetric, job.Tables, job.Id)
				gauge(jobTablesDoneMetric, job.TablesDone, job.Id)
				gauge(jobSecondsLeftMetric, int64(job.SecondsLeft), job.Id)
				gauge(jobReadyLeftMetric, int64(job.ReadySecondsLeft), job.Id)
				gauge(jobLateMetric, job.LateReplicas, job.Id)
				gauge(jobPausedMetric, flag[job.State == api.JobPaused && !l.view.OnlyQueued(record)], job.Id)
				if following := job.Following; following != nil && job.Points > 0 {
					gauge(standbyPointMetric, job.AsOfUnixMs/1000, job.Id)
					gauge(standbyFlawsMetric, following.Flaws, job.Id)
					if following.NewestPoint != "" { // a leader that has yet to see the repository cannot tell
						gauge(standbyBehindMetric, int64(following.BehindSeconds), job.Id)
						gauge(standbyLookedMetric, following.LookedUnixMs/1000, job.Id)
					}
				} else if job.Points > 0 {
					gauge(jobPointMetric, job.AsOfUnixMs/1000, job.Id)
					gauge(jobEveryMetric, job.EveryMs/1000, job.Id)
				}
			}
			informed = l.view.Informed()
		})
		ctx, cancel := context.WithTimeout(l.ctx, silence)
		defer cancel()
		observed, _ := c.observing(ctx) // nil if this coordinator no longer leads
		// Until it has heard from the nodes, a new leader would take every shard for unhealthy.
		if status, err := l.status(ctx); observed == l && informed && err == nil {
			for _, p := range status.Problems {
				gauge(problemsMetric, p.Count, p.Kind, strconv.FormatBool(p.NeedsOperator))
			}
			for _, s := range status.BusiestShards {
				gauge(shardRequestsMetric, s.RequestsPerSecond, strconv.FormatUint(s.Id, 10))
				gauge(shardBytesMetric, s.BytesPerSecond, strconv.FormatUint(s.Id, 10))
			}
			for _, t := range status.BusiestTables {
				gauge(tableRequestsMetric, t.RequestsPerSecond, t.Name)
				gauge(tableBytesMetric, t.BytesPerSecond, t.Name)
			}
			if status.LastBackup != nil || status.Tables > 0 {
				gauge(lastBackupMetric, status.LastBackup.GetAsOfUnixMs()/1000)
			}
		}
	}
	out <- prometheus.MustNewConstMetric(catalogBytesMetric, prometheus.CounterValue, float64(c.quorum.BytesWritten()))
	for _, m := range metrics {
		out <- m
	}
}
