package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

const (
	livePrefix       = "live/"
	liveBytesPerNode = 4 * mb   // a few shards to lead
	coldBytesPerNode = 100 * mb // several times a node's block cache

	warmUpTime    = 3 * time.Second
	referenceTime = 10 * time.Second
	afterTime     = 2 * time.Minute

	// During a restore, client p99 may double or grow by p99Grace, whichever is more.
	p99Grace = 10 * time.Millisecond
)

// liveTables describes the tables that clients use during a restore.
func liveTables(s Scenario) gen.Config {
	perNode := int64(liveBytesPerNode)
	if s.ColdGets {
		perNode = coldBytesPerNode
	}
	return gen.Config{Tables: 4, Files: 16 * int64(s.Nodes), Bytes: perNode * int64(s.Nodes), Seed: ^s.Data.Seed, UniformTables: true}
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// timeJobBesideClients is timeJob with a workload on other tables, whose latency it compares
// with that on an idle cluster.
func (r *run) timeJobBesideClients(work task) error {
	r.options.Logf("Timing clients on the idle cluster.")
	if err := r.applyCaps(); err != nil {
		return err
	}
	s := r.scenario
	clients := workload{client: r.Client, dataset: r.Backups[1].Dataset, prefix: livePrefix, rate: s.Clients, writes: s.WriteShare, coldGets: s.ColdGets}
	if s.HotShare > 0 {
		clients.hotValue = make([]byte, int(s.HotShare*float64(s.NodeRate)/(s.WriteShare*float64(s.Clients))))
		_, _ = rand.NewChaCha8([32]byte{}).Read(clients.hotValue) // it cannot fail
	}
	r.note(clients.runFor(r.ctx, warmUpTime).wrong)
	var idle latencies
	if err := r.contested(0, func() error { idle = clients.runFor(r.ctx, referenceTime); return nil }); err != nil {
		return err
	}
	r.note(idle.wrong)

	restoring, restored := context.WithCancel(r.ctx)
	seen := make(chan latencies)
	go func() { seen <- clients.run(r.ctx, restoring) }()
	suspected := r.countSuspicions()
	err := r.contested(s.Volume.Rate, func() error { return r.timeJob(work) })
	restored()
	busy := <-seen
	r.recordClients(busy)
	r.set(peersSuspected, float64(r.countSuspicions()-suspected))
	r.set(clientP99OverIdle, milliseconds(busy.p99()-idle.p99()))
	if s.HotShare > 0 {
		r.set(restShare, *r.FloorSeconds/(1-s.HotShare)/r.Seconds)
	}
	r.set("client_idle_p99_ms", milliseconds(idle.p99()))
	r.set("client_idle_p50_ms", milliseconds(idle.percentile(50)))
	r.set(clientP50Ratio, float64(busy.percentile(50))/float64(idle.percentile(50)))
	r.set("put_p99_ms", milliseconds(busy.putP99()))
	r.set(putP99Ratio, float64(busy.putP99())/float64(idle.putP99()))
	r.set(clientP99OverAllowed, float64(busy.p99())/float64(max(2*idle.p99(), idle.p99()+p99Grace)))
	return err
}

// suspicion is what a node logs when it takes a peer for dead or stalled, which is what starts elections.
var suspicion = regexp.MustCompile(`peer liveness changed.*live"?[:=]false`)

func (r *run) countSuspicions() (count int) {
	for _, node := range r.Cluster.Nodes() {
		log, _ := os.ReadFile(r.Cluster.LogFile(node.Name)) // Every node that has started has a log.
		count += len(suspicion.FindAllIndex(log, -1))
	}
	return count
}

func (r *run) recordClients(seen latencies) {
	r.note(seen.wrong)
	r.set("client_operations", float64(len(seen.all)))
	r.set("client_p50_ms", milliseconds(seen.percentile(50)))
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
	clients := workload{client: r.Client, dataset: r.backup.Dataset, rate: max(1, int(clientRate*r.Scale))}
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
