// Package undo is the client side of a fault test of rollbacks in place. Again and again it damages a tenant's tables, and rolls them
// back beside writers and readers. Like package workload, it does not cause the faults. It checks that:
//
//  1. after each rollback, the tenant is the point with exactly the writes that came after one moment of the job;
//  2. no reader sees a part of the change;
//  3. another tenant, which shares shards with it, loses no write;
//  4. in the end all replicas agree.
package undo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	// The first tenantTables are rolled back. The others are the bystander's.
	tables, tenantTables = 4, 2
	shardSize            = 1 << 20
	// stepTime bounds each step, once the faults allow it.
	stepTime = 3 * time.Minute
)

// Config says where the test takes place.
type Config struct {
	Cluster string // an operator's cluster folder
	// Store is the URL under which backups go, as the cluster reaches it, and LocalStore as this process does.
	Store, LocalStore string
	Seed              uint64
	Record            *workload.Recorder
	// Strike is called once in most switches, while the tables are closed.
	Strike func(context.Context, *rand.Rand)
}

// Tally says what a test has reached.
type Tally struct {
	Rollbacks int `json:"rollbacks"`
	InPlace   int `json:"in_place"`
	Struck    int `json:"struck_switches"`
	// Splits and Merges count those in the rounds that were in place. Closed counts those of them that ended in mid-switch.
	Splits int `json:"splits"`
	Merges int `json:"merges"`
	Closed int `json:"splits_and_merges_in_switches"`
}

// A Test runs once.
type Test struct {
	Config
	Tally
	Admin api.AdminClient

	pool   *rpc.Pool
	client *client.Client
	data   *gen.Dataset
	random *rand.Rand
	source *api.RestoreRequest // names the point
	values atomic.Int64
	// shortestSwitch is about how long one takes with no fault.
	shortestSwitch time.Duration

	mu     sync.Mutex
	writes map[tableKey]*write // of the bystander, and of the tenant in this round
	// doubtful keys have had a write of unknown outcome, which may land at any time. They are neither written again nor checked.
	doubtful map[tableKey]bool
}

func under(store, name string) string {
	u, _ := url.Parse(store) // Store URLs have been normalized.
	return u.JoinPath(name).String()
}

// Prepare restores the tables. In odd seeds it starts a standing backup, whose notes the comparisons then use. The caller closes the test.
func Prepare(ctx context.Context, c Config) (_ *Test, err error) {
	folder, err := trust.Load(c.Cluster)
	if err != nil {
		return nil, err
	}
	t := &Test{
		Config: c, pool: rpc.NewPool(folder, nil), random: rand.New(rand.NewPCG(c.Seed, 40)), shortestSwitch: 200 * time.Millisecond,
		writes: map[tableKey]*write{}, doubtful: map[tableKey]bool{},
	}
	t.Admin, t.source = api.NewAdminClient(rpc.NewLeader(t.pool, folder.Coordinators)), &api.RestoreRequest{Url: under(c.Store, "seed")}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	if t.client, err = client.Open(c.Cluster, client.WithTimeout(4*time.Second)); err != nil {
		return nil, err
	}
	if t.data, err = gen.New(gen.Config{Tables: tables, TenantTables: tenantTables, Files: 10 * tables, Bytes: 6 << 20, Seed: c.Seed}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	store, err := objstore.Open(ctx, under(c.LocalStore, "seed"), objstore.Options{})
	if err != nil {
		return nil, err
	}
	_, err = t.data.Write(ctx, objstore.Retrying(store), gen.Whole, nil)
	if err = errors.Join(err, store.Close()); err == nil {
		_, err = t.restore(ctx, &api.RestoreRequest{Id: "seed"}, func(*api.Job) {})
	}
	if err != nil || c.Seed%2 == 0 {
		return t, err
	}
	r := &api.BackupRequest{Url: under(c.Store, "repo"), Id: "points", Repository: true, EveryMs: 1000, Token: rand.Uint64()}
	return t, workload.RetryCommand(ctx, &r.Token, func() error {
		job, err := t.Admin.Backup(ctx, r)
		if err == nil {
			job, err = t.Admin.GetJob(ctx, &api.GetJobRequest{Id: job.Id})
		}
		if t.source.Url, t.source.Point = r.Url, job.GetPoint(); err == nil && job.Points == 0 {
			return errors.New("the standing backup has no point")
		}
		return err
	})
}

// Close ends the connections.
func (t *Test) Close() {
	if t.client != nil {
		_ = t.client.Close()
	}
	t.pool.Close()
}

// restore submits a restore of the point, and shows the job to watch until it has opened its tables.
func (t *Test) restore(ctx context.Context, r *api.RestoreRequest, watch func(*api.Job)) (job *api.Job, err error) {
	r.Url, r.Point, r.ShardSize, r.Token = t.source.Url, t.source.Point, shardSize, rand.Uint64()
	err = workload.RetryCommand(ctx, &r.Token, func() error { _, err := t.Admin.Restore(ctx, r); return err })
	for err == nil && !job.Ended() && (job.GetTables() == 0 || job.TablesDone < job.Tables) {
		err = workload.Retry(ctx, func() (err error) {
			latest, err := t.Admin.GetJob(ctx, &api.GetJobRequest{Id: r.Id})
			if err == nil {
				job = latest
				watch(job)
			}
			return err
		})
		if err == nil && !parallel.Sleep(ctx, 3*time.Millisecond) {
			err = ctx.Err()
		}
	}
	if err != nil || job.TablesDone < job.Tables {
		return nil, fmt.Errorf("job %s is %s in the phase %q: %s: %w", r.Id, job.GetState(), job.GetPhase(), job.GetReason(), errors.Join(errUnfinished, err))
	}
	return job, nil
}

var errUnfinished = errors.New("it has not opened its tables")

// Round damages the tenant, rolls it back and checks it. faults is how long those may yet last.
func (t *Test) Round(ctx context.Context, faults time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, faults+stepTime)
	defer cancel()
	t.Rollbacks++
	marks := t.damage(ctx)
	busy, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	t.startWriters(ctx, busy, &clients)
	t.startReaders(busy, &clients, marks)
	var closed atomic.Bool
	var seen Tally
	clients.Go(func() { t.countReshaping(busy, &closed, &seen) })
	parallel.Sleep(ctx, time.Duration(t.random.Int64N(int64(2*time.Second)))) // the shards may be splitting by then

	var closedAt time.Time
	delay := time.Duration(t.random.Float64() * float64(t.shortestSwitch)) // so that some strikes come after the commit
	strike, tenant := t.random.IntN(4) > 0, plan.GroupName(t.data.TableName(0), gen.TenantSeparator)
	r := &api.RestoreRequest{Id: fmt.Sprint("back-", t.Rollbacks), Replace: true, Tables: []string{tenant + "*"}, GroupBy: gen.TenantSeparator}
	t.Record.Addf(history.Note, "submit %s", r.Id)
	submitted := time.Now()
	job, err := t.restore(ctx, r, func(job *api.Job) {
		if closed.Store(job.Phase == "switch"); !closed.Load() {
			closedAt = time.Now()
		} else if strike && time.Since(closedAt) >= delay {
			random := rand.New(rand.NewPCG(t.random.Uint64(), 0))
			clients.Go(func() { t.Strike(ctx, random) })
			strike, t.Struck = false, t.Struck+1
		}
	})
	if err != nil { // no disk stays full for as long as a rollback waits for room, so any refusal is false
		return err
	}
	opened := time.Now()
	t.Record.Addf(history.Note, "%s has opened its tables: %v", r.Id, job.InPlace)
	parallel.Sleep(ctx, 300*time.Millisecond)
	stop()
	if clients.Wait(); job.InPlace.GetTables() > 0 {
		took := time.Duration(job.InPlace.LongestPauseSeconds * float64(time.Second))
		t.shortestSwitch = min(t.shortestSwitch, took)
		t.InPlace, t.Splits, t.Merges, t.Closed = t.InPlace+1, t.Splits+seen.Splits, t.Merges+seen.Merges, t.Closed+seen.Closed
	}
	if err := t.check(ctx, submitted, opened); err != nil {
		return fmt.Errorf("after %s: %w", r.Id, err)
	}
	return nil
}

// countReshaping counts the shards that come and go, until ctx ends.
func (t *Test) countReshaping(ctx context.Context, closed *atomic.Bool, seen *Tally) {
	for before, wasClosed := 0, false; parallel.Sleep(ctx, 50*time.Millisecond); {
		shards := 0
		stream, err := t.Admin.ListShards(ctx, &api.ListShardsRequest{})
		if err != nil || rpc.Receive(stream, func(page *api.ListShardsResponse) { shards += len(page.Shards) }) != nil {
			continue
		}
		if before > 0 {
			splits, merges := max(shards-before, 0), max(before-shards, 0)
			if seen.Splits, seen.Merges = seen.Splits+splits, seen.Merges+merges; wasClosed && closed.Load() {
				seen.Closed += splits + merges
			}
		}
		before, wasClosed = shards, closed.Load()
	}
}

// Finish checks the replicas, once the faults have ended.
func (t *Test) Finish(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	return workload.Retry(ctx, func() error { return workload.CheckReplicas(ctx, t.Admin) })
}
