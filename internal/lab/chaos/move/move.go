// Package move is the client side of a fault test of a standby: a source with writers, changing tables and a standing backup,
// a cluster that follows it, and a planned or an unplanned move. Like package workload, it neither knows nor causes the faults.
//
// Call Prepare, and Start as the faults begin. Then call Planned or Lost, and Finish once the faults have ended. It checks that:
//
//  1. no table of the standby answers before the promotion;
//  2. afterwards all are at one moment of the source, which is the stated point's, and only clients change them;
//  3. a planned move loses no acknowledged write, and the promotion says truly whether the source was frozen;
//  4. the bounds on balance and small shards hold, and all replicas agree.
package move

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/ledger"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	standbyID, standingID = "standby", "points"
	seedName, repoName    = "seed", "repo"

	shardSize = 1 << 20
	// The first steadyTables take the writers. The others are renamed, dropped and replaced.
	tables, steadyTables = 12, 9
	// stepTime bounds each step, once the faults allow it.
	stepTime = 3 * time.Minute
)

// A Site is one of the two clusters.
type Site struct {
	Cluster string       // an operator's cluster folder
	Store   string       // the URL under which backups go, as this cluster reaches it
	Dial    rpc.DialFunc // nil for the operating system's
}

// Config says where a move takes place.
type Config struct {
	Old, New   Site
	LocalStore string // the store as this process reaches it
	Seed       uint64
	// Slowdown, if above 1, multiplies the pauses between requests and between points, which makes long faults cheap.
	Slowdown int
	// Duration is how long the faults will last.
	Duration time.Duration
	Record   *workload.Recorder
}

type site struct {
	Site
	pool   *rpc.Pool
	admin  api.AdminClient
	client *client.Client
}

// A Move runs once.
type Move struct {
	Config
	old, new site
	data     *gen.Dataset
	random   *rand.Rand // for the goroutine that calls the exported methods

	promoting atomic.Bool
	tookOver  atomic.Bool  // the source has used --take-over
	frozenAt  atomic.Int64 // when the freeze returned, in Unix nanoseconds
	values    atomic.Int64

	mu     sync.Mutex
	ledger ledger.Ledger
	writes map[tableKey][]ledger.Write
	churn  churn

	stopClients, abort, stopWatching context.CancelFunc
	clients, watching                sync.WaitGroup
}

func (s *site) connect(to Site) error {
	folder, err := trust.Load(to.Cluster)
	if err != nil {
		return err
	}
	s.Site, s.pool = to, rpc.NewPool(folder, to.Dial)
	s.admin = api.NewAdminClient(rpc.NewLeader(s.pool, folder.Coordinators))
	s.client, err = client.Open(to.Cluster, client.WithTimeout(4*time.Second), client.WithDialer(to.Dial))
	return err
}

func under(store, name string) string {
	u, _ := url.Parse(store) // Store URLs have been normalized.
	return u.JoinPath(name).String()
}

// Prepare fills the source, and starts its standing backup and the standby. The caller closes the move.
func Prepare(ctx context.Context, c Config) (_ *Move, err error) {
	nothing := func() {}
	m := &Move{Config: c, random: rand.New(rand.NewPCG(c.Seed, 30)), writes: map[tableKey][]ledger.Write{}, stopClients: nothing, abort: nothing, stopWatching: nothing}
	defer func() {
		if err != nil {
			m.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if m.data, err = gen.New(gen.Config{Tables: tables, Files: 3 * tables, Bytes: 8 << 20, Seed: c.Seed}); err != nil {
		return nil, err
	}
	if err := errors.Join(m.old.connect(c.Old), m.new.connect(c.New)); err != nil {
		return nil, err
	}
	m.churn = newChurn(m.data)
	err = m.withStore(ctx, seedName, func(store objstore.RetryingStore) error {
		_, err := m.data.Write(ctx, store, gen.Whole, nil)
		return err
	})
	if err == nil {
		err = m.restore(ctx, &api.RestoreRequest{Id: seedName})
	}
	if err != nil {
		return nil, fmt.Errorf("fill the source: %w", err)
	}
	if err := m.standBy(ctx); err != nil {
		return nil, err
	}
	if err = m.follow(ctx, &api.RestoreRequest{}); err == nil {
		_, err = m.new.await(ctx, standbyID, hasPoint)
	}
	return m, err
}

func hasPoint(job *api.Job) bool { return job.Points > 0 }

// standBy returns once the source has a standing backup with a point.
func (m *Move) standBy(ctx context.Context) error {
	r := &api.BackupRequest{Url: under(m.old.Store, repoName), Id: standingID, Repository: true, EveryMs: m.slowed(time.Second).Milliseconds(), Token: rand.Uint64()}
	err := m.addPoint(ctx, false)
	if err == nil {
		err = workload.RetryCommand(ctx, &r.Token, func() error { _, err := m.old.admin.Backup(ctx, r); return err })
	}
	if err == nil {
		_, err = m.old.await(ctx, standingID, hasPoint)
	}
	if err != nil {
		return fmt.Errorf("start a standing backup: %w", err)
	}
	return nil
}

func (m *Move) follow(ctx context.Context, r *api.RestoreRequest) error {
	var response *api.RestoreResponse
	r.Url, r.Id, r.Follow, r.ShardSize, r.Token = under(m.new.Store, repoName), standbyID, true, shardSize, rand.Uint64()
	if err := workload.RetryCommand(ctx, &r.Token, func() (err error) { response, err = m.new.admin.Restore(ctx, r); return err }); err != nil {
		return fmt.Errorf("start the standby: %w", err)
	}
	if r.DiscardWrites {
		return m.dropLeftovers(ctx, response.Warnings)
	}
	return nil
}

// Reverse follows Finish. It makes the new cluster the source, and the old one its standby, which revive starts again if it was destroyed.
// The calls from Start on can then be repeated, for a planned move.
func (m *Move) Reverse(ctx context.Context, revive func() error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	m.stopWatching()
	m.watching.Wait()
	m.Record.Addf(history.Note, "the clusters change places")
	m.old, m.new = m.new, m.old
	lost := m.frozenAt.Swap(0) == 0
	m.promoting.Store(false)
	err := m.standBy(ctx)
	if err == nil && lost {
		err = revive()
	}
	if err != nil {
		return err
	}
	err = workload.Retry(ctx, func() error { // its jobs would keep the tables busy
		jobs, err := m.new.admin.ListJobs(ctx, &api.ListJobsRequest{})
		for _, job := range jobs.GetJobs() {
			if !job.Ended() {
				_, refusal := m.new.admin.ControlJob(ctx, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_CANCEL})
				err = errors.Join(err, refusal)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("cancel the old cluster's jobs: %w", err)
	}
	return m.follow(ctx, &api.RestoreRequest{Replace: true, DiscardWrites: lost})
}

// dropLeftovers drops the tables that a lost cluster made after its last point, as an operator would once the standby has
// named them. One that stays unnamed, or stays after a planned move, fails the move when its name is next used.
func (m *Move) dropLeftovers(ctx context.Context, warnings []string) error {
	for _, warning := range warnings {
		_, list, found := strings.Cut(warning, "they are not known to be the repository's: ")
		if !found {
			continue
		}
		for name := range strings.SplitSeq(list, ", ") {
			r := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Name: name, Token: rand.Uint64()}
			if err := workload.RetryCommand(ctx, &r.Token, func() error { _, err := m.new.admin.ChangeTable(ctx, r); return err }); err != nil {
				return fmt.Errorf("drop the leftover %s: %w", name, err)
			}
		}
	}
	return nil
}

// Close stops whatever still runs.
func (m *Move) Close() {
	m.abort()
	m.stopWatching()
	m.clients.Wait()
	m.watching.Wait()
	for _, s := range []site{m.old, m.new} {
		if s.client != nil {
			_ = s.client.Close()
		}
		if s.pool != nil {
			s.pool.Close()
		}
	}
}

func (m *Move) slowed(pause time.Duration) time.Duration {
	return pause * time.Duration(max(m.Slowdown, 1))
}

func (m *Move) withStore(ctx context.Context, name string, use func(objstore.RetryingStore) error) error {
	store, err := objstore.Open(ctx, under(m.LocalStore, name), objstore.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(objstore.Retrying(store)), store.Close())
}

// await returns a job once it has ended or is as wanted, and fails unless it is as wanted.
func (s *site) await(ctx context.Context, id string, wanted func(*api.Job) bool) (job *api.Job, _ error) {
	unwanted := func() error {
		return fmt.Errorf("job %s is %s in the phase %q: %s", id, job.State, job.Phase, job.Reason)
	}
	err := workload.Retry(ctx, func() error {
		latest, err := s.admin.GetJob(ctx, &api.GetJobRequest{Id: id})
		if err != nil {
			return err
		} else if job = latest; !job.Ended() && !wanted(job) {
			return unwanted()
		}
		return nil
	})
	if err == nil && !wanted(job) {
		err = unwanted()
	}
	return job, err
}

func succeeded(job *api.Job) bool { return job.State == api.JobSucceeded }

// restore runs a restore of the generated backup on the source.
func (m *Move) restore(ctx context.Context, r *api.RestoreRequest) error {
	r.Url, r.ShardSize, r.Token = under(m.old.Store, seedName), shardSize, rand.Uint64()
	err := workload.RetryCommand(ctx, &r.Token, func() error { _, err := m.old.admin.Restore(ctx, r); return err })
	if err == nil {
		_, err = m.old.await(ctx, r.Id, func(job *api.Job) bool { return job.Tables > 0 && job.TablesDone == job.Tables })
	}
	return err
}

// addPoint has the source add a point, as an operator would: after a power cut of all its coordinators, that needs a take-over.
func (m *Move) addPoint(ctx context.Context, full bool) error {
	takeOver := false
	return workload.Retry(ctx, func() error {
		r := &api.BackupRequest{Url: under(m.old.Store, repoName), Repository: true, Full: full, TakeOver: takeOver, Token: rand.Uint64()}
		m.tookOver.CompareAndSwap(false, takeOver)
		job, err := m.old.admin.Backup(ctx, r)
		if err == nil {
			job, err = m.old.await(ctx, job.Id, func(job *api.Job) bool { return succeeded(job) || mayBeClone(job.Reason) })
		}
		if err == nil && !succeeded(job) {
			_, _ = m.old.admin.ControlJob(ctx, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_CANCEL}) // or the next try is refused
			err = errors.New(job.Reason)
		}
		takeOver = takeOver || err != nil && mayBeClone(err.Error())
		m.Record.Addf(history.Note, "backup, full %v, take-over %v: point %q, %v", full, r.TakeOver, job.GetPoint(), err)
		return err
	})
}

// resumeIfAsked tells a standby that the source's take-over was right.
func (m *Move) resumeIfAsked(ctx context.Context, job *api.Job) {
	if m.tookOver.Load() && job.State == api.JobPaused && strings.Contains(job.Reason, "job resume") {
		_, _ = m.new.admin.ControlJob(ctx, &api.ControlJobRequest{Id: job.Id, Action: api.ControlJobRequest_ACTION_RESUME}) // it asks again
	}
}

func mayBeClone(reason string) bool {
	return strings.Contains(reason, repository.ErrMayBeClone.Error())
}

// Start starts the source's clients and operator, and the clients that try the standby too early.
func (m *Move) Start(ctx context.Context) {
	running, stop := m.startWriters(ctx, &m.old)
	m.loop(running, stop, "changing tables", 500*time.Millisecond, m.changeTables)
	m.loop(running, stop, "adding a full point", 10*time.Second, func(_ context.Context, random *rand.Rand) error {
		if random.IntN(3) == 0 {
			_ = m.addPoint(stop, true) // it fails only if it is stopped
		}
		return nil
	})
	ctx, m.stopWatching = context.WithCancel(ctx)
	for range 2 {
		m.watching.Go(func() { m.watchHidden(ctx) })
	}
}

// loop repeats a client's step until stop ends, with pauses of a mean length. A step's requests end with ctx.
func (m *Move) loop(ctx, stop context.Context, what string, pause time.Duration, step func(context.Context, *rand.Rand) error) {
	random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
	m.clients.Go(func() {
		for parallel.Sleep(stop, time.Duration(random.Int64N(int64(2*m.slowed(pause))))) {
			if err := step(ctx, random); err != nil && ctx.Err() == nil {
				m.Record.Addf(history.Failed, "%s: %v", what, err)
				return
			}
		}
	})
}

// watchHidden tries the standby's tables until the promotion is ordered.
func (m *Move) watchHidden(ctx context.Context) {
	if _, err := m.new.await(ctx, standbyID, hasPoint); err != nil { // until then it may have tables of its own
		return
	}
	for !m.promoting.Load() && parallel.Sleep(ctx, m.slowed(20*time.Millisecond)) {
		table := m.data.TableName(rand.N(tables))
		if _, err := m.new.client.Get(ctx, table, []byte("any")); errors.Is(err, client.ErrNoSuchKey) && !m.promoting.Load() {
			m.Record.Addf(history.Failed, "the standby's table %s has answered before the promotion", table)
			return
		}
	}
}

// Planned freezes the source under its clients, adds a point and promotes the standby. Clients then use that.
// If calm says that the standby has had no fault lately, the bounds must hold as the promotion ends.
func (m *Move) Planned(ctx context.Context, calm bool) error {
	step, cancel := context.WithTimeout(ctx, m.Duration+stepTime)
	defer cancel()
	freeze := &api.FreezeRequest{Now: m.random.IntN(2) == 0}
	err := workload.Retry(step, func() error {
		freeze.Token = rand.Uint64()
		_, err := m.old.admin.Freeze(step, freeze)
		m.Record.Addf(history.Note, "freeze: %v", err)
		freeze.Now = true // a standing backup that needs a take-over would hold it up
		return err
	})
	if err != nil {
		return fmt.Errorf("freeze: %w", err)
	}
	m.frozenAt.Store(time.Now().UnixNano())
	if err := m.addPoint(step, false); err != nil {
		return fmt.Errorf("add the last point: %w", err)
	}
	return m.promote(ctx, false, calm)
}

// Lost promotes the standby of a source that has been destroyed, with --now if the store has too.
func (m *Move) Lost(ctx context.Context, now, calm bool) error { return m.promote(ctx, now, calm) }

func (m *Move) promote(ctx context.Context, now, calm bool) error {
	m.abort()
	m.clients.Wait()
	step, cancel := context.WithTimeout(ctx, m.Duration+stepTime)
	defer cancel()
	m.promoting.Store(true)
	var before rig.Shape // the last that was seen before the success
	if calm {
		before, _ = rig.ShapeOf(step, m.new.admin) // an empty one excuses nothing
	}
	r := &api.ControlJobRequest{Id: standbyID, Action: api.ControlJobRequest_ACTION_PROMOTE, Now: now, Token: rand.Uint64()}
	r.FromCopy = m.new.Store != m.old.Store // each may have its own view of the store
	m.Record.Addf(history.Note, "promote, now %v", now)
	if err := workload.RetryCommand(step, &r.Token, func() error { _, err := m.new.admin.ControlJob(step, r); return err }); err != nil {
		return fmt.Errorf("promote: %w", err)
	}
	if calm {
		before = m.watchShape(step, before)
	}
	job, err := m.new.await(step, standbyID, func(job *api.Job) bool {
		m.resumeIfAsked(step, job)
		return succeeded(job)
	})
	if err != nil {
		return fmt.Errorf("promote: %w", err)
	}
	m.Record.Addf(history.Note, "the standby has opened point %s, after %d points", job.Point, job.Points)
	if calm {
		if err := m.checkBoundsAtSuccess(step, job, before); err != nil {
			return fmt.Errorf("at the promotion: %w", err)
		}
	}
	if err := m.checkOpened(step, job, now); err != nil {
		return err
	}
	m.startWriters(ctx, &m.new)
	return nil
}

// Finish checks the new cluster again, after its own clients' writes.
func (m *Move) Finish(ctx context.Context) error {
	m.stopClients()
	m.clients.Wait()
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if _, err := m.checkTables(ctx); err != nil {
		return fmt.Errorf("at the end: %w", err)
	}
	return errors.Join(workload.Retry(ctx, func() error { return workload.CheckReplicas(ctx, m.new.admin) }), workload.Retry(ctx, func() error { return m.checkBounds(ctx) }))
}

// A Kind says how a move is made.
type Kind struct {
	Planned   bool
	StoreLost bool // with the source
	Calm      bool // the standby's own faults end before the move
	Back      bool // a planned move back follows
}

// KindOf returns a seed's kind. Any twelve seeds in a row have all.
func KindOf(seed uint64) Kind { return Kind{seed%3 == 0, seed%3 == 2, seed%2 == 0, (seed+1)%4 < 2} }

func (k Kind) String() string {
	text := map[Kind]string{{Planned: true}: "planned", {}: "unplanned", {StoreLost: true}: "unplanned, without the store"}[Kind{Planned: k.Planned, StoreLost: k.StoreLost}]
	if k.Calm {
		text += ", to a calm standby"
	}
	if k.Back {
		text += ", and back"
	}
	return text
}

// Admins returns the operators' connections to the source and to the standby.
func (m *Move) Admins() [2]api.AdminClient { return [2]api.AdminClient{m.old.admin, m.new.admin} }

// AwaitCalm returns once the standby has mended what its faults did. It must do so while it follows.
func (m *Move) AwaitCalm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if err := workload.Retry(ctx, func() error { return m.checkBounds(ctx) }); err != nil {
		return fmt.Errorf("while the standby follows: %w", err)
	}
	return nil
}
