package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// lookEvery is how often a standby looks for a new point, and lookTimeout how long the store has to name one.
	lookEvery   = 2 * time.Second
	lookTimeout = 20 * time.Second
	// takeOverTimeout is how long a promotion waits for the store to let it take the repository over.
	takeOverTimeout = 10 * time.Second
)

var followBackoff = parallel.Backoff{First: 250 * time.Millisecond, Most: 10 * time.Second}

// A follower is the leader's part in a standby. It takes one step after another, each chosen by the job's record and the
// repository, so a new leader just carries on.
type follower struct {
	*Runner
	record *pb.JobRecord        // the catalog's own
	notes  restore.StandbyNotes // guarded by mu

	job *pb.JobRecord // a copy, from the start of the step
	// next is the point that the last load was for, until it is applied. Without it, a standby whose loads take longer than
	// its source's interval would always lack the newest point, and never apply one.
	next *readPoint
	// whole is the point that this follower has found the standby to have. An operator may have dropped tables before it began.
	whole string
	// goal is the first point that it has found newest since a promotion.
	goal goal
}

// A goal is what one promotion has to reach. Only a take-over stops the source's points, so none must wait for the very newest before that.
type goal struct {
	promotion uint64
	point     string
	// unclaimed says that the store has not allowed the take-over.
	unclaimed bool
}

// A readPoint is a recovery point whose manifest has been read.
type readPoint struct {
	located
	*manifest.Contents
}

// startFollowers gives a follower to each standby that runs and has none.
func (rn *Runner) startFollowers(v *health.View) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, job := range v.RunningStandbys() {
		if rn.followers[job.Number] == nil && rn.Context().Err() == nil {
			f := &follower{Runner: rn, record: job}
			rn.followers[job.Number] = f
			rn.Go(f.run)
		}
	}
}

func (f *follower) run() {
	for failures := 0; f.refresh(); {
		ctx, end := f.untilOverruled()
		rest, err := f.step(ctx)
		trouble := ""
		if err != nil && ctx.Err() == nil {
			f.Log.Info("a standby's step will be tried again", "job", f.job.Id, "error", err)
			trouble, rest, failures = status.Convert(err).Message(), followBackoff.After(failures), failures+1
		} else {
			failures = 0
		}
		f.note(func(n *restore.StandbyNotes) { n.Trouble = trouble })
		parallel.Sleep(ctx, rest)
		end()
	}
}

// refresh copies the record and reports whether the job runs, or else ends the follower.
func (f *follower) refresh() (runs bool) {
	f.Read(func(*health.View) {
		if f.job.GetEndedRevision() != f.record.EndedRevision { // it has been cancelled and resumed
			f.whole = ""
		}
		f.job = proto.CloneOf(f.record)
		if runs = f.job.State == pb.JobRecord_RUNNING && f.Context().Err() == nil; !runs {
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.followers, f.job.Number)
		}
	})
	return runs
}

// untilOverruled returns a context that ends once an operator has paused, resumed, promoted or cancelled the job.
func (f *follower) untilOverruled() (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var watching sync.WaitGroup
	was := f.job
	watching.Go(func() {
		defer cancel()
		_ = f.Await(ctx, func(*health.View) bool {
			now := f.record
			return now.State != was.State || now.Held != was.Held || now.Following.Stage != was.Following.Stage || now.Following.Promotions != was.Following.Promotions
		})
	})
	return ctx, func() {
		cancel()
		watching.Wait()
	}
}

func (f *follower) note(change func(*restore.StandbyNotes)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.notes)
}

func (f *follower) advance(step *pb.StepStandby) error { return f.Propose(stepOf(f.job, step)) }

// step does what comes next, and returns how long to rest afterwards.
func (f *follower) step(ctx context.Context) (rest time.Duration, _ error) {
	switch stage := f.job.Following.Stage; {
	case stage == pb.Following_DONE:
		return 0, f.finish(ctx)
	case stage >= pb.Following_OPENING:
		if err := f.Await(ctx, func(v *health.View) bool { return !v.Removing(f.record) }); err != nil {
			return 0, err
		}
		return 0, f.advance(&pb.StepStandby{Step: &pb.StepStandby_NextPiece{NextPiece: true}})
	case f.job.Held:
		return time.Hour, nil
	}
	return f.follow(ctx)
}

// promote takes the next step of a promotion whose goal has been applied. It takes the repository over only now, so that a promotion
// which cannot end does the source no harm. Then it applies any point that came first, and opens the tables.
func (f *follower) promote(ctx context.Context, newest located) error {
	const advice = "to open the tables all the same, run `longshore job promote %s%s`"
	state := f.job.Following
	switch claims := catalog.TakesOver(f.job) && !f.goal.unclaimed; {
	case claims && state.Claimed < state.Promotions:
		if err := f.takeOver(ctx, newest.home.URL); !errors.Is(err, repository.ErrNotOwner) {
			return err
		}
		return fmt.Errorf("another cluster has taken the repository over, and may be serving; "+advice, f.job.Id, " --now")
	case claims && newest.home.Tenure(state.Source) != "" && state.Source != f.clusterID():
		return fmt.Errorf("the source has taken the repository back since the promotion; "+advice, f.job.Id, "")
	case claims && newest.point != f.whole:
		return f.fetch(ctx, newest)
	}
	return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Open{Open: state.Promotions}})
}

// takeOver does not wait long for the store. The tables must open all the same, and the cluster's next backup tries again.
func (f *follower) takeOver(ctx context.Context, url string) error {
	limited, cancel := context.WithTimeout(ctx, takeOverTimeout)
	defer cancel()
	err := f.owner.TakeOverFrom(limited, url, f.KeyFor(f.job.Request.Plaintext), f.job.Following.Source)
	if err == nil {
		return f.advance(&pb.StepStandby{Step: &pb.StepStandby_TookOver{TookOver: f.job.Following.Promotions}})
	} else if ctx.Err() != nil || errors.Is(err, repository.ErrNotOwner) {
		return err
	}
	f.Log.Warn("a standby cannot take its repository over", "job", f.job.Id, "error", err)
	f.goal.unclaimed = true
	return nil
}

// follow moves the standby one step towards the repository's newest point.
func (f *follower) follow(ctx context.Context) (rest time.Duration, _ error) {
	load := jobs.Get(f, func(v *health.View) *pb.JobRecord { return proto.CloneOf(v.UnfinishedLoad(f.record)) })
	if load == nil && f.next != nil { // this needs no store
		next := f.next
		f.next = nil
		if lacking, err := f.apply(next); lacking == nil {
			return 0, err
		}
	}
	newest, err := f.look(ctx)
	promoted := f.job.Following.Stage == pb.Following_CATCHING_UP
	if promotion := f.job.Following.Promotions; promoted && err == nil && f.goal.promotion != promotion {
		f.goal = goal{promotion: promotion, point: newest.point}
	}
	switch {
	case err != nil && load == nil:
		return 0, err
	case err == nil && load.GetState() == pb.JobRecord_FAILED && newest.point != load.Point: // the newer point may not have the damaged file
		return 0, f.Propose(&pb.Command{Kind: &pb.Command_ControlJob{ControlJob: &pb.ControlJob{Job: load.Number, Action: api.ControlJobRequest_ACTION_CANCEL}}})
	case load != nil:
		ctx, cancel := context.WithTimeout(ctx, lookEvery)
		defer cancel()
		_ = f.Await(ctx, func(v *health.View) bool { return v.UnfinishedLoad(f.record) == nil }) // the next step looks again
		return 0, nil
	case promoted && f.whole >= f.goal.point:
		return 0, f.promote(ctx, newest)
	case newest.point == f.whole && !f.job.Following.CaughtUp:
		return 0, f.advance(&pb.StepStandby{Step: &pb.StepStandby_CaughtUp{CaughtUp: true}})
	case newest.point == f.whole:
		return lookEvery, nil
	}
	return 0, f.fetch(ctx, newest)
}

// look returns the repository's newest point, or why the standby may not apply that.
func (f *follower) look(ctx context.Context) (located, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	began := time.Now()
	found := f.identify(ctx, f.job.Request, repository.Choice{})
	// No copy is ahead of its original, and until a promotion any later point is better than none. So a silent location need not count.
	if slices.ContainsFunc(found, func(at manifest.Identity) bool {
		return at.Err == nil && (!at.IsCopy() || f.job.Following.Stage == pb.Following_FOLLOWING)
	}) {
		found = slices.DeleteFunc(found, func(at manifest.Identity) bool { return at.Silent() && !at.ShowedHistory() })
	}
	newest, err := f.locateAmong(ctx, f.job.Request, repository.Choice{}, found, true)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the store has not answered within %v", lookTimeout)
	}
	if err != nil {
		return newest, fmt.Errorf("cannot find the newest point: %w; a standby takes no --point, but `longshore job promote %s --now` opens the one that it has", err, f.job.Id)
	}
	f.note(func(n *restore.StandbyNotes) { n.Newest, n.Looked = newest.point, began })
	// The standby may be the last copy of its point, so it gives that up only for a later one of the same cluster.
	const advice = "`longshore job promote %s --now` opens the point that it has, or cancel it with --discard and follow anew"
	source := f.job.Following.Source
	switch tenure := newest.home.Tenure(source); {
	case newest.point == "":
	case newest.root.Point.Cluster != source:
		return newest, fmt.Errorf("the newest point, %s, is from cluster %s, and the standby follows %s; "+advice, newest.point, newest.root.Point.Cluster, source, f.job.Id)
	case f.job.Point != "" && newest.home.Rejects(f.job.Point):
		return newest, fmt.Errorf("a take-over has gone on without the standby's point; "+advice, f.job.Id)
	case newest.point < f.job.Point:
		return newest, fmt.Errorf("the repository's newest point, %s, is older than the standby's; "+advice, newest.point, f.job.Id)
	case tenure != "" && tenure != cmp.Or(f.job.Following.Owner, tenure) && f.job.Following.Stage == pb.Following_FOLLOWING:
		return newest, fmt.Errorf("the source, or a copy of its disks, has taken the repository over; if it has the right data, as after a power cut, "+
			"run `longshore job resume %s`; otherwise "+advice, f.job.Id, f.job.Id)
	case tenure != "" && tenure != f.job.Following.Owner:
		if err := f.advance(&pb.StepStandby{Step: &pb.StepStandby_Owner{Owner: tenure}}); err != nil {
			return newest, err
		}
	}
	return newest, checkFollowable(newest)
}

// fetch reads a point, and applies it or starts a load of the tables that the standby lacks.
func (f *follower) fetch(ctx context.Context, at located) error {
	contents, err := f.readPoint(ctx, f.job.Request, at)
	if err != nil {
		return fmt.Errorf("cannot read point %s: %w", at.point, err)
	}
	if _, err := f.adoptRevocationsAt(ctx, f.job.Request, at, f.job.Request.AllowMissingRevocations); err != nil {
		return err
	}
	point := &readPoint{at, contents}
	if at.only, err = f.apply(point); at.only == nil {
		return err
	}
	if err := f.startLoad(ctx, at); err != nil {
		return fmt.Errorf("cannot load point %s: %w", at.point, err)
	}
	f.next = point
	return nil
}

// apply makes a point the standby's, or returns the tables that it lacks for that.
func (f *follower) apply(p *readPoint) (lacking map[string][]byte, _ error) {
	r := f.job.Request
	layout := f.Layout()
	if err := checkCovers(layout, f.job, p); err != nil {
		return nil, err
	}
	d := restore.Compare(layout, f.job.Number, math.MaxInt64, r.Prefix, p.Tables)
	if len(d.Lacking) > 0 {
		return d.Lacking, nil
	}
	for _, name := range d.Apply.Renamed {
		if err := backup.CheckTableName(name); err != nil {
			return nil, fmt.Errorf("with --prefix: %w", err)
		}
	}
	if p.point != f.job.Point || len(d.Apply.Leaving)+len(d.Apply.Renamed) > 0 || f.hasLoaded() {
		d.Apply.Point, d.Apply.Digest, d.Apply.Selection = p.point, p.digest, describeSelection(r, int64(len(p.Tables)), p.BackupTables, p.Excluded)
		if d.Apply.Frozen = p.root.Point.Frozen; p.root.Missing.Count > 0 {
			d.Apply.Lacks = &api.MissingTables{Count: p.root.Missing.Count, Names: p.root.Missing.Names}
		}
		if err := f.advance(&pb.StepStandby{Step: &pb.StepStandby_Apply{Apply: d.Apply}}); err != nil {
			return nil, err
		}
		f.Log.Info("a standby has applied a point", "job", f.job.Id, "point", p.point, "discarded_tables", len(d.Apply.Leaving))
	}
	f.whole = p.point
	return nil, nil
}

// checkCovers refuses a point that may have left out a table which the standby has. Only a backup that would have taken a table shows that it was dropped.
func checkCovers(layout *catalog.Catalog, standby *pb.JobRecord, p *readPoint) error {
	point, missing := p.root.Point, p.root.Missing
	selected, err := backup.Selection{Include: point.Include, Exclude: point.Exclude}.Matcher()
	if err != nil || point.Scope() == "" && missing.Count == 0 {
		return err
	}
	for t := range layout.TablesIn(keys.TablesSpan(0, math.MaxInt64)) {
		if t.Standby != standby.Number {
			continue
		}
		name := strings.TrimPrefix(t.Name, standby.Request.Prefix)
		_, present := slices.BinarySearchFunc(p.Tables, name, func(t plan.Content, name string) int { return strings.Compare(t.Name, name) })
		if !present && (!selected(name) || slices.Contains(missing.Names, name) || missing.Count > int64(len(missing.Names))) {
			return fmt.Errorf("the backup of point %s may have left out the table %q, which the standby has, so it waits for a point with all its tables", point.ID, name)
		}
	}
	return nil
}

// hasLoaded reports whether the standby has tables that belong to no point.
func (f *follower) hasLoaded() bool {
	first := f.job.Following.LastTable + 1
	for t := range f.Layout().TablesIn(keys.TablesSpan(first, math.MaxInt64-first)) {
		if t.Standby == f.job.Number {
			return true
		}
	}
	return false
}

// startLoad opens a restore of some of a point's tables for the standby.
func (f *follower) startLoad(ctx context.Context, at located) error {
	r := proto.CloneOf(f.job.Request)
	r.Id, r.Token, r.Since, r.Follow, r.Point = "", jobs.TokenOrNew(0), 0, false, at.point
	s := &submission{Runner: f.Runner, r: r, submitted: time.Now(), found: at, standby: f.job.Number}
	defer s.end()
	if err := s.admit(ctx); err != nil {
		return err
	}
	err := s.hold(ctx)
	if err == nil {
		err = f.planInTurn(func() error {
			_, err := s.open(s.plan())
			return err
		})
	}
	if err != nil { // a proposal whose outcome is unknown has ended the leadership, and then this does nothing
		f.releaseHolds(r, at.urls, 0)
	}
	return err
}

func (f *follower) clusterID() string {
	return fmt.Sprintf("%016x", jobs.Get(f, (*health.View).Cluster))
}
