// Package workload is the client side of a fault test: restores, an operator who meddles with them,
// and readers, writers and scanners, all recorded. It needs only a cluster folder and a place for
// backups, and neither knows nor causes the cluster's faults.
//
// Call Prepare, then Start as the faults begin, and Finish once they have all ended.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Config says where a workload runs.
type Config struct {
	Cluster string // an operator's cluster folder
	// Store is the URL under which backups go, as the cluster reaches it. LocalStore is the same
	// place as this process does.
	Store, LocalStore string
	Dial              rpc.DialFunc // nil for the operating system's
	Seed              uint64
	// Slowdown, if above 1, multiplies the pauses between requests and between recovery points, which makes long faults cheap.
	Slowdown int
	// Duration is how long the faults will last. The main restore is paced to take most of it.
	Duration time.Duration
	// Scale multiplies the size of the main restore.
	Scale int64
	// Small halves the data, but for the large and late restores.
	Small bool
	// Tiny adds a restore of files so small that nodes rewrite them.
	Tiny bool
	// Large adds two restores of large files, some 500 to 800 MiB in all.
	Large bool
	// Grow makes sure that a client makes shards split and merge, which is otherwise up to the seed.
	Grow bool
	// SlowFailover says that the trial's fault may take up to 10 s to be noticed, and not only to be overcome.
	SlowFailover bool
	// LateBytes, if not zero, is the size of the backup that RestoreLate restores.
	LateBytes int64
	// First has the main restore ask for its largest table first.
	First bool
	// Grouped has the main and the cancelled restore open their tables in groups of four.
	Grouped bool
	// ReadyCopies is that of every restore.
	ReadyCopies uint32
	// Unlimited leaves the main restore without a rate limit. The caller paces it, with StoreRate.
	Unlimited bool
	Record    *Recorder
	Paths     *Paths // filled in by Finish
}

// Paths says how far the restores went beyond plain downloads.
type Paths struct {
	TinyFiles int64 `json:"tiny_files"`
	PeerBytes int64 `json:"peer_bytes"`
	Hedged    int64 `json:"hedged"`
	Moved     int64 `json:"moved_replicas"`
}

// plan is what a seed chooses to do besides the main restore.
type plan struct {
	Source                                     api.Source
	Grow, Churn, Pause, Cancel, Damage, Backup bool
}

// A Workload runs once.
type Workload struct {
	// StorePathBroken says that one node cannot reach the store, and will not for the rest of a job.
	StorePathBroken atomic.Bool

	Admin api.AdminClient

	config Config
	record *Recorder
	random *rand.Rand // for the goroutine that calls the exported methods
	plan   plan
	prefix string // of every table's name and job's id

	pool      *rpc.Pool
	directory api.DirectoryClient
	clients   []*client.Client
	nodes     atomic.Pointer[[]nodeKV]

	live, main, doomed *job       // restored before the faults; under them; and cancelled
	tiny               *job       // beside main, if Config.Tiny
	late               *job       // after the faults, if Config.LateBytes
	large              []largeJob // beside main, if Config.Large
	tables             []*table   // of all of them, largest first, but for the churned
	churned            []*table
	writes             atomic.Int64
	healed             atomic.Bool
	grown              int
	written            []Written // guarded by writtenMu
	writtenMu          sync.Mutex

	stopClients, stopChurn  context.CancelFunc
	abort                   context.CancelFunc
	clientsDone, actorsDone sync.WaitGroup
}

// Prepare writes the backups, and restores the tables that are live from the start. The caller
// closes the workload.
func Prepare(ctx context.Context, c Config) (_ *Workload, err error) {
	folder, err := trust.Load(c.Cluster)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(c.Seed, 1))
	chance := func(percent int) bool { return random.IntN(100) < percent }
	w := &Workload{
		config: c, record: c.Record, random: random, pool: rpc.NewPool(folder, c.Dial), abort: func() {},
		prefix: fmt.Sprintf("c%04x-", rand.N(1<<16)), // so that a seed can run again on one cluster
		plan: plan{
			Source: pick(random, []api.Source{api.Source_SOURCE_AUTO, api.Source_SOURCE_STORE, api.Source_SOURCE_PEERS}),
			Grow:   chance(50) || c.Grow, Churn: chance(60), Pause: chance(30), Cancel: chance(40), Damage: chance(20), Backup: chance(50),
		},
	}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	w.record.Addf(history.Note, "workload %s %+v", w.prefix, w.plan)
	leader := rpc.NewLeader(w.pool, folder.Coordinators)
	w.Admin, w.directory = api.NewAdminClient(leader), api.NewDirectoryClient(leader)
	for range 3 {
		opened, err := client.Open(c.Cluster, client.WithTimeout(longTimeout), client.WithDialer(c.Dial))
		if err != nil {
			return nil, err
		}
		w.clients = append(w.clients, opened)
	}
	if err := w.generate(ctx); err != nil {
		return nil, err
	}
	finding, cancel := context.WithTimeout(ctx, jobTime)
	defer cancel()
	if err := w.FindNodes(finding); err != nil {
		return nil, err
	}
	if c.LateBytes > 0 {
		if err := w.generateLate(ctx); err != nil {
			return nil, err
		}
	}
	if c.Large {
		if err := w.generateLarge(ctx); err != nil {
			return nil, err
		}
	}
	ctx, cancel = context.WithTimeout(ctx, jobTime)
	defer cancel()
	if err := errors.Join(w.submit(ctx, w.live), w.await(ctx, w.live.request.Id, "succeeded")); err != nil {
		return nil, fmt.Errorf("restore the live tables: %w", err)
	}
	for _, t := range w.live.tables {
		t.reported.Store(true)
	}
	slices.SortStableFunc(w.tables, func(a, b *table) int { return cmp.Compare(b.size(), a.size()) })
	return w, nil
}

// Start starts the clients and the operator. It returns as the main restore is being submitted.
func (w *Workload) Start(ctx context.Context) {
	ctx, w.abort = context.WithCancel(ctx)
	var clients, churn context.Context
	clients, w.stopClients = context.WithCancel(ctx)
	churn, w.stopChurn = context.WithCancel(ctx)
	w.startClients(ctx, clients)
	w.Go(ctx, "the main restore", w.runMain)
	if w.plan.Pause {
		w.Go(ctx, "pausing and resuming", w.pauseMain)
	}
	if w.plan.Cancel {
		w.Go(ctx, "the cancelled restore", w.runDoomed)
	}
	if w.plan.Backup {
		w.Go(ctx, "the backup", w.backUp)
	}
	if w.plan.Churn {
		w.Go(ctx, "changing tables", func(ctx context.Context, random *rand.Rand) error { return w.churn(ctx, churn, random) })
	}
	if w.tiny != nil {
		w.actorsDone.Go(func() { w.errand(ctx, "the restore of tiny files", w.runTiny) })
	}
	for _, j := range w.large {
		w.actorsDone.Go(func() {
			w.errand(ctx, "the restore "+j.request.Id, func(ctx context.Context) error { return w.runLarge(ctx, j) })
		})
	}
}

// NodesRate returns the bytes a second at which three copies of the main backup, and of the tiny
// and large files, last through the faults.
func (w *Workload) NodesRate() int64 {
	bytes := w.main.backup.Summary.StoredBytes
	if w.tiny != nil {
		bytes += w.tiny.backup.Summary.StoredBytes
	}
	for _, j := range w.large {
		bytes += j.backup.Summary.StoredBytes
	}
	return int64(3 * float64(bytes) / w.config.Duration.Seconds())
}

// StoreRate returns the store's bandwidth at which the restores last through the faults.
func (w *Workload) StoreRate() int64 {
	if w.config.Unlimited && w.plan.Source != api.Source_SOURCE_STORE {
		return w.NodesRate() / 3 // only this holds replicas that share a download back
	}
	return w.NodesRate()
}

// Go runs an operator's errand, for which Finish waits. If it fails, so does the run, unless
// ctx was cancelled, for which the caller records the reason.
func (w *Workload) Go(ctx context.Context, what string, errand func(context.Context, *rand.Rand) error) {
	random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
	w.actorsDone.Go(func() { w.errand(ctx, what, func(ctx context.Context) error { return errand(ctx, random) }) })
}

func (w *Workload) errand(ctx context.Context, what string, do func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, w.config.Duration+serveTime+jobTime)
	defer cancel()
	if err := do(ctx); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		w.record.Addf(history.Failed, "%s: %v", what, err)
	}
}

func (w *Workload) sized(amount int64) int64 {
	if w.config.Small {
		return amount / 2
	}
	return amount
}

func (w *Workload) slowed(pause time.Duration) time.Duration {
	return pause * time.Duration(max(w.config.Slowdown, 1))
}

// Close stops whatever still runs.
func (w *Workload) Close() {
	w.abort()
	w.actorsDone.Wait()
	w.clientsDone.Wait()
	for _, c := range w.clients {
		_ = c.Close()
	}
	w.pool.Close()
}

// Retry calls try until it works or ctx ends. Its error is the last that ctx did not cause.
func Retry(ctx context.Context, try func() error) (err error) {
	for {
		latest := try()
		if latest == nil || err == nil || ctx.Err() == nil {
			err = latest
		}
		if err == nil || !parallel.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
