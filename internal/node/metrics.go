package node

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/space"
)

type metrics struct {
	requests  *prometheus.CounterVec
	seconds   *prometheus.HistogramVec
	sessions  prometheus.Counter
	snapshots prometheus.Counter
}

func newMetrics(n *node) *metrics {
	registry := prometheus.WrapRegistererWithPrefix("longshore_node_", n.server.Metrics())
	registry.MustRegister(census{n})
	with := promauto.With(registry)
	return &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "requests_total", Help: "Client requests that this node answered itself.",
		}, []string{"method", "outcome"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_seconds", Help: "Time taken to answer a client request.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 18),
		}, []string{"method"}),
		sessions:  with.NewCounter(prometheus.CounterOpts{Name: "sessions_total", Help: "Sessions begun with a leading coordinator."}),
		snapshots: with.NewCounter(prometheus.CounterOpts{Name: "snapshots_installed_total", Help: "Snapshots that filled a replica."}),
	}
}

func (m *metrics) request(method string, reason api.Reason, took time.Duration) {
	outcome := "ok"
	if reason != api.Reason_REASON_UNSPECIFIED {
		outcome = strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_"))
	}
	m.requests.WithLabelValues(method, outcome).Inc()
	m.seconds.WithLabelValues(method).Observe(took.Seconds())
}

var (
	replicasDesc = prometheus.NewDesc("replicas", "Replicas of sealed shards, by phase.", []string{"phase"}, nil)
	leadersDesc  = prometheus.NewDesc("leaders", "Shards that this node leads.", nil, nil)
	revisionDesc = prometheus.NewDesc("orders_revision", "The catalog revision that this node has followed.", nil, nil)
	freeDesc     = prometheus.NewDesc("free_bytes", "Disk space left for restores and snapshots.", nil, nil)
	cacheDesc    = prometheus.NewDesc("block_cache_bytes", "What the block cache holds.", nil, nil)

	lateLogsDesc    = prometheus.NewDesc("late_log_bytes", "The logs that late replicas keep until they have their data.", nil, nil)
	longestLateDesc = prometheus.NewDesc("longest_late_log_bytes", "The longest of those logs.", nil, nil)
)

// census counts replicas when it is scraped.
type census struct{ n *node }

func (c census) Describe(descs chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{replicasDesc, leadersDesc, revisionDesc, freeDesc, cacheDesc, lateLogsDesc, longestLateDesc} {
		descs <- desc
	}
}

func (c census) Collect(out chan<- prometheus.Metric) {
	var all []*replica
	c.n.mu.RLock()
	revision := c.n.orders.revision
	for _, replicas := range c.n.replicas {
		all = append(all, replicas...)
	}
	c.n.mu.RUnlock()

	var phases [replication.Stopped + 1]float64
	var leaders float64
	for _, r := range all {
		status := r.status()
		phases[status.Phase]++
		if status.Leading {
			leaders++
		}
	}
	for phase := range replication.Stopped {
		out <- prometheus.MustNewConstMetric(replicasDesc, prometheus.GaugeValue, phases[phase], phase.String())
	}
	out <- prometheus.MustNewConstMetric(leadersDesc, prometheus.GaugeValue, leaders)
	out <- prometheus.MustNewConstMetric(revisionDesc, prometheus.GaugeValue, float64(revision))
	out <- prometheus.MustNewConstMetric(cacheDesc, prometheus.GaugeValue, float64(c.n.engine.CachedBytes()))
	total, longest := c.n.host.WholeLogBytes()
	out <- prometheus.MustNewConstMetric(lateLogsDesc, prometheus.GaugeValue, float64(total))
	out <- prometheus.MustNewConstMetric(longestLateDesc, prometheus.GaugeValue, float64(longest))
	if usage, err := c.n.engine.Usage(); err == nil {
		out <- prometheus.MustNewConstMetric(freeDesc, prometheus.GaugeValue, float64(usage.Room(space.Loads)))
	}
}
