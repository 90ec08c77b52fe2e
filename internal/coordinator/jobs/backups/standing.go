package backups

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standing backup adds one point after another. This file has how it cuts only the shards that have changed, which
// backupjob/changes.go explains. Every coordinator keeps the [catalog.Baseline] that this rests on, so a new leader goes on from it.

// writtenTimeout is how long a node has to list its writes. The shards of one that does not are all cut.
const writtenTimeout = 2 * time.Second

// standing is what a run of a standing backup keeps between points.
type standing struct {
	// last is the cut of the newest point that the run has added, or nil.
	last *pointCut
	// cutFailed says that the last try at a cut has failed, perhaps for the sake of a shard that could have waited.
	cutFailed bool
	// readAhead is the last point that [run.readAhead] has tried.
	readAhead string
}

// A pointCut is what a run remembers of a cut that it has taken.
type pointCut struct {
	cut  uint64
	plan *backupjob.Plan
	// parent is the parent point's cut, if nodes have been noting the keys that were written since, or else 0.
	parent uint64
	// readmits says that the cut has the tables that earlier points left out for being late.
	readmits bool
	// upkeep says that the point also does work that can wait: folds that are not urgent, and the audit.
	upkeep bool
	// audited has the shards that are compared although their keys are known. audit, if set, is where the audit then stands.
	audited map[uint64]bool
	audit   *pb.Audit
	point   *storedPoint // as far as it has got
	// find is what the store must have before the point's root is stored, or nil for all that the root names.
	find []backup.Extent
	// findsNew says that find has all that the parent does not name.
	findsNew bool
}

// untilDue returns how long a standing backup has to wait for its next point.
func untilDue(job *pb.JobRecord) time.Duration {
	b := job.Backup
	if b.Standing == nil || b.Phase != pb.BackupRecord_IDLE || job.State != pb.JobRecord_RUNNING || catalog.NeedsCleanup(job) {
		return 0
	}
	wait := time.Until(time.UnixMilli(b.Standing.DueMs))
	if wait > time.Duration(b.Request.EveryMs)*time.Millisecond { // the clock has been set back
		return 0
	}
	return wait
}

// A standingCut is one try at a standing backup's cut.
type standingCut struct {
	*run
	parent    string
	last      *catalog.Baseline           // nil if every shard is to be cut
	positions map[string]*pb.NodePosition // by node, from before the cut
	// vouching has what each node has written since the last point, if it can tell.
	vouching map[string]*pb.WrittenSpans
}

// beginStandingCut asks the nodes what they have written.
func (r *run) beginStandingCut(ctx context.Context, parent string) (*standingCut, error) {
	r.next = nil
	c := &standingCut{run: r, parent: parent, positions: map[string]*pb.NodePosition{}, vouching: map[string]*pb.WrittenSpans{}}
	if last, _ := r.baselines(); last != nil && last.Point == parent {
		c.last = last
	}
	var mu sync.Mutex
	_, err := r.askNodes(ctx, func(ctx context.Context, name string, node pb.BackupsClient) error {
		ctx, cancel := context.WithTimeout(ctx, writtenTimeout)
		defer cancel()
		incarnation := r.incarnation(name)
		var since *pb.WritePosition
		if c.last != nil && c.last.Positions[name].GetIncarnation() == incarnation {
			since = c.last.Positions[name].GetPosition()
		}
		written, err := node.Written(ctx, cmp.Or(since, &pb.WritePosition{}))
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if c.positions[name] = (&pb.NodePosition{Position: written.End, Incarnation: incarnation}); written.Complete {
			c.vouching[name] = written
		}
		return nil
	})
	return c, err
}

func (r *run) baselines() (point, attempt *catalog.Baseline) {
	r.Read(func(v *health.View) { point, attempt = v.Baselines(r.job.Number) })
	return point, attempt
}

// take is [run.takeCut] for a standing backup.
func (c *standingCut) take(ctx context.Context) (_ *takenCut, err error) {
	defer func() { c.standing.cutFailed = err != nil }()
	if err := c.beginAttempt(); err != nil {
		return nil, err
	}
	taken := &takenCut{positions: c.positions}
	_, attempt := c.baselines()
	if attempt == nil || attempt.Cut != c.job.Backup.Cut {
		return nil, catalog.ErrStale
	}
	if !c.aside.isNeeded(attempt.Layout) {
		c.stopAside()
	}
	readmits := c.aside == nil || c.aside.ended()
	if taken.Plan, err = c.plan(attempt.Layout, readmits); err != nil {
		return nil, err
	}
	next := &pointCut{cut: attempt.Cut, plan: taken.Plan, parent: c.baseline(), readmits: readmits || !taken.Lacks(), audited: map[uint64]bool{}}
	if c.linked() {
		taken.tracking = &pb.Tracking{Parent: next.parent, Aside: c.job.Backup.Standing.Aside.GetCut()}
		c.addUpkeep(next, attempt.Layout)
	}
	if _, err := c.place(taken); err != nil {
		return nil, err
	}
	if err := c.pin(ctx, taken, c.vouching); err != nil {
		return nil, err
	}
	c.Update(func(v *health.View) { err = c.accept(v, taken, attempt) })
	if err == nil {
		c.next = next
	}
	return taken, err
}

// baseline returns the parent point's cut, if nodes have been noting the keys that were written since, or else 0.
func (c *standingCut) baseline() uint64 {
	if s := c.job.Backup.Standing; s.Newest.GetId() == c.parent {
		return s.Baseline
	}
	return 0
}

// addUpkeep adds the shards that are due for a fold or an audit. A frozen cluster's points have none, since its clients wait for them.
func (c *standingCut) addUpkeep(next *pointCut, layout *catalog.Catalog) {
	var shards int
	c.Read(func(v *health.View) { next.upkeep, shards = !v.Frozen() && !c.standing.cutFailed, v.ShardCount() })
	if !next.upkeep {
		return
	}
	if m := c.manifest; next.plan.Changes != nil && m != nil && m.Last().Point.ID == c.parent {
		for _, due := range m.Due(false) {
			next.plan.AddSpan(keys.Around(keys.Encode(due.SourceID, due.Start)))
		}
	}
	b := c.job.Backup
	var due []*pb.Shard
	due, next.audit = backupjob.DueAudits(layout, shards, b.Standing.Audit, time.Duration(b.Request.EveryMs)*time.Millisecond, time.Now())
	for _, s := range due {
		next.plan.AddShard(s)
		next.audited[s.Id] = true
	}
}

// accept fails unless a pinned cut still has all that may have changed.
func (c *standingCut) accept(v *health.View, taken *takenCut, attempt *catalog.Baseline) error {
	for node := range c.vouching {
		if c.positions[node].Incarnation != v.Node(node).GetIncarnation() {
			return fmt.Errorf("%s has restarted", node)
		}
	}
	return taken.StandsAfter(v.Layout(), attempt.Changed, c.vouches)
}

func (c *standingCut) plan(layout *catalog.Catalog, readmit bool) (*backupjob.Plan, error) {
	last, err := c.lastPlan()
	if err != nil {
		return nil, err
	} else if last == nil {
		plan, err := backupjob.NewPlan(layout, c.job.Backup)
		if c.stopAside(); err == nil && (c.baseline() != 0 || c.inherits(plan, c.parent)) { // with a baseline, only this coordinator has forgotten
			plan.Unbased()
		}
		return plan, err
	}
	var (
		tables map[uint64]struct{}
		spans  []keys.Span
	)
	c.Read(func(v *health.View) { tables, spans = c.unvouched(v) })
	if len(spans) > 0 {
		c.Log.Info("a point reads shards whose records have changed or whose nodes cannot vouch", "job", c.job.Id, "shards", len(spans), "vouching_nodes", len(c.vouching))
	}
	plan, err := last.Next(layout, c.job.Backup, tables, readmit)
	if err != nil {
		return nil, err
	}
	for _, span := range spans {
		plan.AddSpan(span)
	}
	plan.AddWritten(slices.Collect(maps.Values(c.vouching))...)
	return plan, nil
}

// lastPlan returns a plan with the last point's tables, which a new leader has to make again, or nil if it cannot.
func (c *standingCut) lastPlan() (*backupjob.Plan, error) {
	if c.last == nil {
		return nil, nil
	}
	if s := c.standing; s.last == nil || s.last.cut != c.last.Cut {
		plan, err := backupjob.Survey(c.last.Layout, c.job.Backup)
		if err != nil {
			return nil, fatal{err}
		} else if plan.Tables != c.job.Backup.Standing.Newest.GetTables() { // the point has left late ones out
			return nil, nil
		}
		s.last = &pointCut{cut: c.last.Cut, plan: plan}
	}
	return c.standing.last.plan, nil
}

func (c *standingCut) vouches(node string) bool { return c.vouching[node] != nil }

// unvouched returns the tables whose records have changed since the last point, and the spans
// of the shards whose records have changed by more than moves, or that have had a member which does not vouch.
func (c *standingCut) unvouched(v *health.View) (tables map[uint64]struct{}, spans []keys.Span) {
	for _, change := range c.last.Changed.Shards {
		if change.MayHideWrites(c.vouches) {
			spans = append(spans, change.Span)
		}
	}
	for _, node := range v.Nodes() {
		if !c.vouches(node.Name) {
			for id := range v.Holding(node.Name).Shards {
				spans = append(spans, v.Shard(id).Span())
			}
		}
	}
	return maps.Clone(c.last.Changed.Tables), spans
}

// present returns what the run remembers of the job's present cut, or nil.
func (r *run) present() *pointCut {
	if r.next == nil || r.next.cut != r.job.Backup.Cut {
		return nil
	}
	return r.next
}

// noteChecks completes the step that commits a point of the run's own cut.
func (r *run) noteChecks(step *pb.StepBackup_Commit) {
	cut, compared := r.next, map[uint64]bool{}
	for _, h := range r.work.held {
		if !r.work.keyed.has(h.Number) {
			compared[h.Shard] = true
		}
	}
	if r.linked() {
		step.ShardsCompared, step.Audit = int64(len(compared)), cut.audit
	}
	if cut.point != nil {
		cut.point.commit = step
	}
}

// addPoint records a point that is stored, and makes it the one that the next is compared with.
func (r *run) addPoint() error {
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_NextFolder{NextFolder: backup.NewID()}, Mended: r.mends()}); err != nil {
		return err
	}
	s := r.standing
	if s.last = r.present(); s.last != nil {
		s.last.find = nil
		s.last.plan.Forget()
	}
	if s.last == nil || s.last.readmits && r.aside != nil && r.aside.job.Backup.Cut != s.last.cut {
		r.stopAside()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.notes = (backupjob.Notes{}); s.last != nil && s.last.point != nil && s.last.point.commit != nil && !s.last.plan.Lacks() {
		point := s.last.point
		if point.chain = point.attempt; s.last.findsNew && r.stored != nil && r.stored.commit.Point == point.taken.Parent {
			point.chain = r.stored.chain
		}
		r.stored = point
	}
	return nil
}

// forgetPoints has the next point compare and check everything.
func (r *run) forgetPoints() {
	if r.next = nil; r.standing != nil {
		r.standing.last = nil
	}
	r.keepManifest(nil)
	r.stopAside()
}
