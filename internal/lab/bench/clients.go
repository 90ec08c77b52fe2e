package bench

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

const (
	livePrefix       = "live/"
	liveBytesPerNode = 4 * mb // a few shards to lead

	warmUpTime    = 3 * time.Second
	referenceTime = 10 * time.Second
	afterTime     = 2 * time.Minute

	// During a restore, client p99 may double or grow by p99Grace, whichever is more.
	p99Grace = 10 * time.Millisecond
)

// liveTables describes the tables that clients use during a restore.
func liveTables(s Scenario) gen.Config {
	return gen.Config{Tables: 4, Files: 16 * int64(s.Nodes), Bytes: liveBytesPerNode * int64(s.Nodes), Seed: ^s.Data.Seed, UniformTables: true}
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// timeJobBesideClients is timeJob with a workload on other tables, whose latency it compares
// with that on an idle cluster.
func (r *run) timeJobBesideClients(submit submit) error {
	r.options.Logf("Restoring the live tables, and timing clients on the idle cluster.")
	live := r.Backups[1]
	if err := r.restoreUntimed(&api.RestoreRequest{Id: "live", Url: live.URL, Prefix: livePrefix}); err != nil {
		return err
	}
	r.SetNodeRate(r.scenario.NodeRate)
	clients := workload{r.Client, live.Dataset, livePrefix, r.scenario.Clients}
	r.note(clients.runFor(r.ctx, warmUpTime).wrong)
	idle := clients.runFor(r.ctx, referenceTime)
	r.note(idle.wrong)

	restoring, restored := context.WithCancel(r.ctx)
	seen := make(chan latencies)
	go func() { seen <- clients.run(r.ctx, restoring) }()
	err := r.timeJob(submit)
	restored()
	busy := <-seen
	r.recordClients(busy)
	r.set("client_idle_p99_ms", milliseconds(idle.p99()))
	r.set(clientP99OverAllowed, float64(busy.p99())/float64(max(2*idle.p99(), idle.p99()+p99Grace)))
	return err
}

func (r *run) recordClients(seen latencies) {
	r.note(seen.wrong)
	r.set("client_operations", float64(len(seen.all)))
	r.set("client_p99_ms", milliseconds(seen.p99()))
	r.set(clientErrors, float64(seen.errors))
	r.set(clientStalls, float64(seen.stalls()))
}

// runCosted runs a workload, and records the nodes' CPU per operation, which a busy machine disturbs less than latency.
func (r *run) runCosted(figure string, clients workload, d time.Duration) latencies {
	before := r.readUsage()
	seen := clients.runFor(r.ctx, d)
	r.set(figure, milliseconds(seconds(between(before, r.readUsage(), r.Cluster.Nodes()).cpu))/float64(len(seen.all)))
	return seen
}

// useRestoredTables runs a workload on the tables as the restore left them, and again after compaction.
func (r *run) useRestoredTables() error {
	r.options.Logf("Using the restored tables.")
	clients := workload{r.Client, r.backup.Dataset, "", max(1, int(clientRate*r.Scale))}
	fresh := r.runCosted("client_cpu_ms", clients, max(time.Duration(float64(afterTime)*r.Scale), referenceTime))
	r.recordClients(fresh)
	r.stopWatchingDisk() // the forced compaction is not the restore's doing

	r.options.Logf("Compacting, and using them again.")
	var compactions errgroup.Group
	for _, node := range r.Cluster.Nodes() {
		compactions.Go(func() error {
			_, err := r.debug(r.ctx, http.MethodPost, node, "compact")
			return err
		})
	}
	if err := compactions.Wait(); err != nil {
		r.options.Logf("There is no comparison with compacted data: %v.", err)
		return nil
	}
	r.note(clients.runFor(r.ctx, warmUpTime).wrong)
	compacted := r.runCosted("client_compacted_cpu_ms", clients, referenceTime)
	r.note(compacted.wrong)
	r.set("client_compacted_p99_ms", milliseconds(compacted.p99()))
	r.set(clientP99OverCompacted, float64(fresh.p99())/float64(compacted.p99()))
	return nil
}
