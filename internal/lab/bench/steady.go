package bench

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/procfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	memoryGrowth = "memory_growth"
	logGrowth    = "log_growth"
	// The block cache may grow with the data, so this one leaves it out.
	uncachedGrowth = "memory_outside_cache_growth"
	// An amount counts as flat if its peak in the second half of a job is at most flatGrowth times that in the first.
	flatGrowth = 1.25
	// leastFootprint is what a log database fills before it begins to reuse its files.
	leastFootprint = 32 * mb
)

// writeToReadyTables writes to each of the job's tables from when it is ready, and watches the nodes' memory and logs.
func writeToReadyTables(r *run, _ *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
	return func(ctx context.Context) (map[string]float64, error) {
		d := r.backup.Dataset
		ready := make([]atomic.Bool, d.Tables)
		clients := workload{client: r.Client, dataset: d, rate: denseClientRate, writes: 1, usable: func(t int) bool { return ready[t].Load() }}
		results := make(chan latencies)
		go func() { results <- clients.run(r.ctx, ctx) }()
		var memory, uncached, logs []float64
		var lateLogs, cache float64
		for parallel.Sleep(ctx, diskInterval) {
			for table, err := range r.Client.Tables(ctx, "table-*") {
				if t, known := d.TableIndex(table.Name); err == nil && known && table.State == client.StateReady {
					ready[t].Store(true)
				}
			}
			resident, logged := r.largestFootprints()
			memory, logs = append(memory, resident), append(logs, logged)
			most := r.largestGauges(ctx)
			lateLogs, cache, uncached = max(lateLogs, most.lateLogs), max(cache, most.cache), append(uncached, most.uncached)
		}
		seen := <-results
		r.options.Logf("%v", seen)
		r.note(seen.wrong)
		figures := map[string]float64{
			"client_operations": float64(len(seen.all)), "client_p99_ms": milliseconds(seen.p99()), clientErrors: float64(seen.errors),
		}
		for figure, samples := range map[string][]float64{memoryGrowth: memory, uncachedGrowth: uncached, logGrowth: logs} {
			if half := len(samples) / 2; half > 0 {
				figures[figure] = slices.Max(samples[half:]) / max(leastFootprint, slices.Max(samples[:half]))
			}
		}
		figures["log_peak_mb"] = slices.Max(append(logs, 0)) / mb
		figures["late_log_peak_mb"] = lateLogs / mb
		figures["block_cache_peak_mb"] = cache / mb
		figures["memory_outside_cache_peak_mb"] = slices.Max(append(uncached, 0)) / mb
		return figures, nil
	}
}

// gauges are bytes that a node reports: of its late replicas' logs, in its block cache, and resident outside that cache.
type gauges struct{ lateLogs, cache, uncached float64 }

// largestGauges returns the largest of each gauge among the nodes. A node that does not answer counts as none.
func (r *run) largestGauges(ctx context.Context) (most gauges) {
	for _, node := range r.Cluster.Nodes() {
		metrics, _ := r.call(ctx, http.MethodGet, node, "/metrics")
		cache := gauge(metrics, "longshore_node_block_cache_bytes")
		most.lateLogs = max(most.lateLogs, gauge(metrics, "longshore_node_late_log_bytes"))
		most.cache = max(most.cache, cache)
		most.uncached = max(most.uncached, gauge(metrics, "process_resident_memory_bytes")-cache)
	}
	return most
}

// gauge returns the value of a metric without labels, or 0 if it is missing.
func gauge(metrics []byte, name string) float64 {
	_, rest, _ := bytes.Cut(metrics, []byte("\n"+name+" "))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	value, _ := strconv.ParseFloat(string(text), 64)
	return value
}

// largestFootprints returns the most bytes that a node now has in memory, and in its log folder.
func (r *run) largestFootprints() (resident, logged float64) {
	for _, node := range r.Cluster.Nodes() {
		// Processes and files come and go, and then count as nothing.
		pid, _ := r.Cluster.Pid(node.Name)
		if p, err := procfs.NewProc(pid); err == nil {
			status, _ := p.NewStatus()
			resident = max(resident, float64(status.VmRSS))
		}
		var size int64
		files, _ := os.ReadDir(filepath.Join(r.Cluster.DataDir(node.Name), "log"))
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				size += info.Size()
			}
		}
		logged = max(logged, float64(size))
	}
	return resident, logged
}
