package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A standing backup adds one point after another. This file has how it cuts only the shards that have changed, which
// backupjob/changes.go explains. All that it rests on is in memory, so a new leader begins with a cut of every shard.

// writtenTimeout is how long a node has to list its writes. The shards of one that does not are all cut.
const writtenTimeout = 2 * time.Second

// standing is what a run of a standing backup keeps between points.
type standing struct {
	recorded *catalog.Changes // guarded by mu
	// last is of the newest point that the run has added, and next of the latest cut. Either may be nil.
	last, next *baseline
	// manifest, unless it is nil, holds the entries of the point that it has read or written last.
	manifest *editedManifest
}

// A baseline is what is needed to tell the changes since a cut.
type baseline struct {
	cut       uint64
	point     string // once it is stored
	plan      *backupjob.Plan
	positions map[string]position // by node, from before the marks
	changed   *catalog.Changes    // since the plan's layout, but for those that are still in standing.recorded
	// onlyWritten says, by piece, that nothing but writes can have changed it since the last point.
	onlyWritten []bool
	// find is what the store must have before the point's root is stored, or nil for all that the root names.
	find []backup.Extent
}

// A position is a place in the list of a node's writes.
type position struct {
	*pb.WritePosition
	incarnation uint64
}

// recordChanges prepares the run of a standing backup, and returns the function that ends that.
func (r *backupRun) recordChanges() (end func()) {
	defer r.lock()()
	if r.record.Backup.Standing == nil {
		return func() {}
	}
	recorded, stop := r.view.Record()
	r.standing = &standing{recorded: recorded}
	return func() {
		r.forgetPoints()
		defer r.lock()()
		stop()
	}
}

// untilDue returns how long a standing backup has to wait for its next point.
func (r *backupRun) untilDue() time.Duration {
	b := r.job.Backup
	if r.standing == nil || b.Phase != pb.BackupRecord_IDLE || r.job.State != pb.JobRecord_RUNNING || catalog.NeedsCleanup(r.job) {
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
	*backupRun
	last *baseline // nil if every shard is to be cut
	next *baseline
	// vouching has what each node has written since the last point, if it can tell.
	vouching map[string]*pb.WrittenSpans
}

// beginStandingCut starts an attempt, and asks the nodes what they have written.
func (r *backupRun) beginStandingCut(ctx context.Context, parent string) (*standingCut, error) {
	s := r.standing
	if s.next = nil; s.last != nil && s.last.point != parent {
		s.last = nil
	}
	if err := r.beginAttempt(); err != nil {
		return nil, err
	}
	c := &standingCut{
		backupRun: r, last: s.last, vouching: map[string]*pb.WrittenSpans{},
		next: &baseline{cut: r.job.Backup.Cut, positions: map[string]position{}},
	}
	var mu sync.Mutex
	_, err := r.askNodes(ctx, func(ctx context.Context, name string, node pb.BackupsClient) error {
		ctx, cancel := context.WithTimeout(ctx, writtenTimeout)
		defer cancel()
		unlock := r.rlock()
		incarnation := r.incarnation(name)
		unlock()
		var since position
		if c.last != nil && c.last.positions[name].incarnation == incarnation {
			since = c.last.positions[name]
		}
		written, err := node.Written(ctx, cmp.Or(since.WritePosition, &pb.WritePosition{}))
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if c.next.positions[name] = (position{written.End, incarnation}); written.Complete {
			c.vouching[name] = written
		}
		return nil
	})
	return c, err
}

// take is [backupRun.takeCut] for a standing backup.
func (c *standingCut) take(ctx context.Context) (_ *takenCut, err error) {
	taken := &takenCut{}
	if taken.Plan, err = c.plan(); err != nil {
		return nil, err
	}
	if _, err := c.place(taken); err != nil {
		return nil, err
	}
	if err := c.pin(ctx, taken, c.vouching); err != nil {
		return nil, err
	}
	layout, changed, restarted := c.changes()
	for _, node := range restarted {
		if c.vouching[node] != nil {
			return nil, fmt.Errorf("%s has restarted", node)
		}
	}
	if err := taken.StandsAfter(layout, changed, func(node string) bool { return c.vouching[node] != nil }); err != nil {
		return nil, err
	}
	if c.last != nil {
		c.next.onlyWritten = taken.OnlyWritten(c.last.changed)
	}
	c.next.plan, c.next.changed, c.standing.next = taken.Plan, changed, c.next
	return taken, nil
}

// changes returns the present layout, the changes since the last call, and the nodes that have restarted since they were asked.
func (c *standingCut) changes() (_ *catalog.Catalog, _ *catalog.Changes, restarted []string) {
	defer c.lock()()
	for node, p := range c.next.positions {
		if p.incarnation != c.incarnation(node) {
			restarted = append(restarted, node)
		}
	}
	return c.view.Layout(), c.takeChanges(), restarted
}

// takeChanges returns the catalog's changes since the last call. The caller holds the lock.
func (c *standingCut) takeChanges() *catalog.Changes {
	changed := c.standing.recorded.Take()
	if c.last != nil {
		c.last.changed.Add(changed)
	}
	return changed
}

func (c *standingCut) plan() (*backupjob.Plan, error) {
	unlock := c.lock()
	layout, shards := c.view.Layout(), map[uint64]*pb.Shard{}
	if c.takeChanges(); c.last != nil {
		for id := range c.last.changed.Shards {
			shards[id] = c.view.Shard(id)
		}
		for _, node := range c.view.Nodes() {
			if c.vouching[node.Name] == nil {
				for id := range c.view.Holding(node.Name).Shards {
					shards[id] = c.view.Shard(id)
				}
			}
		}
	}
	unlock()
	if c.last == nil {
		return backupjob.NewPlan(layout, c.job.Backup)
	}
	plan, err := c.last.plan.Next(layout, c.job.Backup, c.last.changed.Tables)
	if err != nil {
		return nil, err
	}
	for _, s := range shards {
		if s != nil { // the keys of one that has gone are in another that has changed
			plan.AddShard(s)
		}
	}
	for _, written := range c.vouching {
		plan.AddWritten(written)
	}
	return plan, nil
}

// present returns the baseline of the job's present cut, or nil if the run has not taken that. s may be nil.
func (s *standing) present(b *pb.BackupRecord) *baseline {
	if s == nil || s.next == nil || s.next.cut != b.Cut {
		return nil
	}
	return s.next
}

// addPoint records a point that is stored, and makes it the one that the next is compared with.
func (r *backupRun) addPoint() error {
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_NextFolder{NextFolder: backup.NewID()}}); err != nil {
		return err
	}
	s := r.standing
	if s.last = s.present(r.job.Backup); s.last != nil {
		s.last.point, s.last.find = r.job.Point, nil
		s.last.plan.Forget()
	}
	r.note(func(n *backupjob.Notes) { *n = backupjob.Notes{} })
	return nil
}

// forgetPoints has the next point compare and check everything.
func (r *backupRun) forgetPoints() {
	if s := r.standing; s != nil {
		s.last, s.next = nil, nil
		r.keepManifest(nil)
	}
}
