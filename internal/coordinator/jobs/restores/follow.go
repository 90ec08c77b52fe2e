package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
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
	record    *pb.JobRecord        // the catalog's own
	notes     restore.StandbyNotes // guarded by mu, like the next two
	stepEnded time.Time
	stuck     bool // as for [restore.PromotionWaits]

	job *pb.JobRecord // a copy, from the start of the step
	// whole is the point that this follower has found the standby to have. An operator may have dropped tables before it began.
	whole     string
	bookmarks []*repository.Bookmarks // by URL
	// goal is the first point that it has found newest since a promotion.
	goal goal
	// tookOver says that it has taken the repository over, and has been promoted ever since, however often the order was repeated.
	tookOver bool

	// failed says that the last round did, and unlisted that the next should not rely on any point but the newest.
	failed, unlisted bool
	// parents has those of the points that it has read, if they list their changes.
	parents map[string]string
	// suspects are the tables whose changes have not led to a point's totals.
	suspects      map[uint64]bool
	readBackAfter time.Time
	room          followerRoom
	// isOwn tells which live tables not to adopt, once that has been needed.
	isOwn func(*pb.TableRecord) bool
	// needed is the point to hold. It is guarded by mu.
	needed string
}

// A goal is what one promotion has to reach. Only a take-over stops the source's points, so none must wait for the very newest before that.
type goal struct {
	promotion uint64
	point     string
	// unclaimed says that the store has not allowed the take-over.
	unclaimed bool
}

// startFollowers gives a follower to each standby that runs and has none.
func (rn *Runner) startFollowers(v *health.View) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	for _, job := range v.RunningStandbys() {
		if rn.followers[job.Number] == nil && rn.Context().Err() == nil {
			rn.followers[job.Number] = &follower{Runner: rn, record: job} // until the task has begun
			rn.Go(job.Number, func() {
				f := &follower{
					Runner: rn, record: job, parents: map[string]string{}, suspects: map[uint64]bool{}, readBackAfter: time.Now().Add(readBackEvery),
				}
				parallel.Locked(&rn.mu, func() { rn.followers[job.Number] = f })
				f.run()
			})
		}
	}
}

func (f *follower) run() {
	layout, job := f.Snapshot(f.record)
	running, stop := context.WithCancel(f.Context())
	defer stop()
	defer f.releaseRoom(&f.room.claim)
	f.keepHold(running, job, layout.Revision())
	f.Go(job.Number, func() { f.watchRuin(running, job) })
	failures := 0
	turn := func() {
		ctx, end := f.untilOverruled(true)
		defer end()
		rest, err := f.step(ctx)
		f.releaseUnlessPatching()
		trouble := ""
		if err != nil && ctx.Err() == nil {
			f.Log.Info("a standby's step will be tried again", "job", f.job.Id, "error", err)
			trouble, rest, failures = status.Convert(err).Message(), followBackoff.After(failures), failures+1
		} else {
			failures = 0
		}
		f.note(func(n *restore.StandbyNotes) { n.Trouble, f.stepEnded = trouble, time.Now() })
		parallel.Sleep(ctx, rest)
	}
	for f.refresh() {
		turn()
	}
	stop()
	f.releaseFollowHold(job, layout.Revision())
}

// refresh copies the record and reports whether the job runs, or else ends the follower.
func (f *follower) refresh() (runs bool) {
	f.Read(func(*health.View) {
		if f.job.GetEndedRevision() != f.record.EndedRevision || f.record.Following.Doubt != "" { // the first shows that it has been cancelled and resumed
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

// untilOverruled returns a context that ends once the step that the job needs has changed, as by an operator's command.
// Unless it is brief, the step goes on through a promotion that has to catch up, since it does just that.
func (f *follower) untilOverruled(brief bool) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var watching parallel.Tasks
	was := f.job
	watching.Go(func() {
		defer cancel()
		_ = f.Await(ctx, func(*health.View) bool {
			now := f.record
			return now.State != was.State || now.Held != was.Held || now.RateLimit != was.RateLimit || now.Following.Now != was.Following.Now && !catalog.Patching(now) ||
				now.Following.Doubt != was.Following.Doubt && now.Following.Doubt != "" ||
				now.Following.Stage != was.Following.Stage && now.Following.Stage != pb.Following_CATCHING_UP || brief && now.Following.Promotions != was.Following.Promotions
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

// enter notes which phase of a patch the follower is in, or none.
func (f *follower) enter(phase string) {
	f.note(func(n *restore.StandbyNotes) { n.Phase, n.Moved, n.Obstacle = phase, time.Now(), "" })
}

// moved notes progress, and a change of phase unless that is empty.
func (f *follower) moved(phase string, storeBytes int64) {
	f.note(func(n *restore.StandbyNotes) {
		n.Phase, n.Moved, n.Obstacle, n.StoreBytes = cmp.Or(phase, n.Phase), time.Now(), "", n.StoreBytes+storeBytes
		if time.Since(f.stepEnded) > 2*followBackoff.Most { // a try may get on at first, and yet fail as the last did
			n.Trouble = ""
		}
	})
}

// hindered notes what is to blame if there is no more progress.
func (f *follower) hindered(obstacle string) {
	f.note(func(n *restore.StandbyNotes) { n.Obstacle = obstacle })
}

// lasting runs a step that a promotion need not interrupt.
func (f *follower) lasting(step func(context.Context) error) error {
	ctx, end := f.untilOverruled(false)
	defer end()
	if err := step(ctx); ctx.Err() == nil {
		return err
	}
	return nil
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
		// Tables that are in doubt may differ from the point before anything is written.
		if state := f.job.Following; stage == pb.Following_OPENING && state.NextTable == f.job.FirstTable && catalog.TakesOver(f.job) && state.Doubt == "" {
			f.owner.NoteUnwritten(ctx, f.job)
		}
		return 0, f.advance(&pb.StepStandby{Step: &pb.StepStandby_NextPiece{NextPiece: true}})
	case catalog.Patching(f.job):
		return 0, f.lasting(f.writePatch)
	case f.job.Held:
		return time.Hour, nil
	case f.job.Following.Now && stage == pb.Following_CATCHING_UP:
		if err := f.awaitServing(ctx); err != nil {
			return 0, err
		}
		return 0, f.advance(&pb.StepStandby{Step: &pb.StepStandby_Open{Open: f.job.Following.Promotions}})
	case f.job.Following.Adopting:
		return f.adopt()
	}
	return f.follow(ctx)
}

// promote takes the next step of a promotion whose goal has been applied. It takes the repository over only now, so that a promotion
// which cannot end does the source no harm. Then it applies any point that came first, and opens the tables.
func (f *follower) promote(ctx context.Context, newest located) error {
	const advice = "to open the tables all the same, run `longshore job promote %s%s`"
	if err := f.awaitServing(ctx); err != nil {
		return err
	}
	state := f.job.Following
	lacks := state.Frozen && !state.Rehearsal && lacksSelected(f.job)
	early := state.AwaitsFreeze && !state.Frozen
	switch claims := catalog.TakesOver(f.job) && !f.goal.unclaimed; {
	case !newest.atHome && !state.Rehearsal && !f.mayUseCopy():
		return notAtHome(f.job)
	case !newest.atHome && !state.Rehearsal && !restore.FollowsCopies(f.job): // so that the summary claims no more than a copy
		return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Copies{Copies: &pb.Urls{Urls: f.job.URLs()}}})
	case (lacks || early) && newest.point != f.whole:
		return f.fetch(newest)
	case early:
		return fmt.Errorf("the source was not frozen at point %s, the newest that the standby can read; "+
			"freeze it and add a point, or let a lagging copy catch up, or "+advice, f.job.Point, f.job.Id, "")
	case lacks:
		return fmt.Errorf("the source was frozen for a move, but point %s is partial and lacks some of its tables; add a whole point, or "+advice, f.job.Point, f.job.Id, " --now")
	case claims && state.Claimed < state.Promotions:
		if err := f.takeOver(ctx, newest.home.URL); !errors.Is(err, repository.ErrNotOwner) {
			return err
		}
		return fmt.Errorf("another cluster has taken the repository over, and may be serving; "+advice, f.job.Id, " --now")
	case claims && newest.home.Tenure(state.Source) != "" && state.Source != f.clusterID():
		return fmt.Errorf("the source has taken the repository back since the promotion; "+advice, f.job.Id, "")
	case claims && newest.point != f.whole:
		return f.fetch(newest)
	}
	return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Open{Open: state.Promotions}})
}

// lacksSelected reports whether a standby's point may have left out a table that it selects.
func lacksSelected(job *pb.JobRecord) bool {
	missing := job.BackupLacks
	selected, err := backup.Selection{Include: job.Request.Tables, Exclude: job.Request.Exclude}.Matcher()
	return err != nil || missing.GetCount() > int64(len(missing.GetNames())) || slices.ContainsFunc(missing.GetNames(), selected)
}

// mayUseCopy reports whether an operator has allowed the present promotion from a copy.
func (f *follower) mayUseCopy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := f.job.Following
	return state.Stage == pb.Following_CATCHING_UP && (state.FromCopy || f.fromCopy[f.job.Number] == state.Promotions)
}

// takeOver does not wait long for the store. The tables must open all the same, and the cluster's next backup tries again.
func (f *follower) takeOver(ctx context.Context, url string) error {
	limited, cancel := context.WithTimeout(ctx, takeOverTimeout)
	defer cancel()
	err := f.owner.TakeOverFrom(limited, url, f.KeyFor(f.job.Request.Plaintext), f.job.Following.Source)
	if err == nil {
		f.tookOver = true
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
	if load == nil && f.readBackDue() {
		return 0, f.readBack(ctx)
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
	return 0, f.fetch(newest)
}

// look returns the repository's newest point, or why the standby may not apply that.
func (f *follower) look(ctx context.Context) (located, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	began := time.Now()
	for len(f.bookmarks) < len(requestURLs(f.job.Request)) {
		f.bookmarks = append(f.bookmarks, new(repository.Bookmarks))
	}
	state := f.job.Following
	f.tookOver = state.Stage == pb.Following_CATCHING_UP && (f.tookOver || state.TookOver && state.Claimed == state.Promotions)
	choice := repository.Choice{TakenOver: f.tookOver}
	found := f.identify(ctx, f.job.Request, choice, f.bookmarks...)
	if err := f.noteCopies(found); err != nil {
		return located{}, err
	}
	found = f.withoutSilent(found)
	newest, err := f.locateAmong(ctx, f.job.Request, choice, found, true)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the store has not answered within %v (%s)", lookTimeout, objstore.Advice(ctx))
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
	case tenure != "" && tenure != cmp.Or(f.job.Following.Owner, tenure):
		if tenure != f.job.Following.Disputed {
			if err := f.advance(&pb.StepStandby{Step: &pb.StepStandby_Disputed{Disputed: tenure}}); err != nil {
				return newest, err
			}
		}
		return newest, fmt.Errorf("the source, or a copy of its disks, has taken the repository over, or has recovered a shard and may have lost writes; if it has the right data, as after a power cut, "+
			"run `longshore job resume %s`; otherwise "+advice, f.job.Id, f.job.Id)
	case tenure != "" && tenure != f.job.Following.Owner:
		if err := f.advance(&pb.StepStandby{Step: &pb.StepStandby_Owner{Owner: tenure}}); err != nil {
			return newest, err
		}
	}
	return newest, checkFollowable(newest)
}

// noteCopies records which locations are copies, for when they fall silent. One that this cluster has taken over stays what it was.
func (f *follower) noteCopies(found []manifest.Identity) error {
	known, copies, own := f.job.Following.Copies.GetUrls(), &pb.Urls{}, f.clusterID()
	for _, at := range found {
		unchanged := !at.ShowedHistory() || at.OwnerCluster() == own && f.job.Following.Source != own
		if at.IsCopy() || unchanged && slices.Contains(known, at.URL) {
			copies.Urls = append(copies.Urls, at.URL)
		}
	}
	if slices.Equal(known, copies.Urls) || f.mayUseCopy() {
		return nil
	}
	return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Copies{Copies: copies}})
}

// withoutSilent leaves out the silent locations that need not count. Until a promotion, any later point is better than none.
// Then only a copy may be passed over, as it is never ahead of its original, unless an operator has said that any will do.
func (f *follower) withoutSilent(found []manifest.Identity) []manifest.Identity {
	anyWillDo := f.job.Following.Stage == pb.Following_FOLLOWING || f.mayUseCopy()
	if !slices.ContainsFunc(found, func(at manifest.Identity) bool { return at.Err == nil && (anyWillDo || !at.IsCopy()) }) {
		return found
	}
	return slices.DeleteFunc(found, func(at manifest.Identity) bool {
		return at.Silent() && !at.ShowedHistory() && (anyWillDo || slices.Contains(f.job.Following.Copies.GetUrls(), at.URL))
	})
}

func (rn *Runner) clusterID() string {
	return fmt.Sprintf("%016x", jobs.Get(rn, (*health.View).Cluster))
}
