package restores

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A round takes a standby to a later point, or starts a load of the tables that it lacks for that. A table's changes are found
// in the cheapest way that applies:
//
//  1. The points since the table's own list them, in slices. Only those are downloaded.
//  2. The two points' manifests show which ranges may differ. Those are compared.
//  3. All of it is compared.
//
// Whatever the way, the changes must add up to the table's totals in the point before anything is written.
type round struct {
	*follower
	points *manifest.Points
	held   []restore.Held

	at     located // the point to reach
	target *backup.Backup
	chain  *restore.Chain // which ends at that point
	restore.Difference
	found []restore.SpanWrites // by its comparisons
}

// fetch makes one round towards the newest point.
func (f *follower) fetch(newest located) error {
	return f.lasting(func(ctx context.Context) error { return f.makeRound(ctx, newest) })
}

func (f *follower) makeRound(ctx context.Context, newest located) (err error) {
	r := &round{follower: f, points: f.openPoints(ctx, newest), held: restore.HeldBy(f.Layout(), f.job), at: newest}
	defer r.points.Close()
	if err = r.choose(ctx); err == nil {
		err = r.reach(ctx)
	}
	if ctx.Err() == nil {
		f.failed, f.unlisted = err != nil, damagedOrGone(err) || errors.Is(err, errLeftOut) && r.at.point != newest.point
	}
	if err != nil {
		return fmt.Errorf("cannot apply point %s: %s", r.at.point, status.Convert(err).Message())
	}
	return nil
}

func (f *follower) openPoints(ctx context.Context, at located) *manifest.Points {
	return manifest.OpenPoints(ctx, f.manifestRequest(f.job.Request, at))
}

func damagedOrGone(err error) bool {
	return errors.Is(err, backup.ErrDamaged) || errors.Is(err, backup.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, repository.ErrNoPoint) || status.Code(err) == codes.DataLoss
}

// choose opens the point to reach, and reads the changes that lead to it. That is the newest, with two exceptions. A point for which
// tables have been loaded comes first, or else a standby whose loads take longer than its source's interval would never apply one.
// And a long way is taken in parts, as is one that does not fit.
func (r *round) choose(ctx context.Context) (err error) {
	id, oldest := r.at.point, r.at.point
	bases := map[string]bool{}
	for _, h := range r.held {
		if h.Point != "" {
			bases[h.Point], oldest = true, min(oldest, h.Point)
		}
		if h.Point > r.job.Point && h.Point < r.at.point && !r.failed {
			id = h.Point // the last table's
		}
	}
	r.needs(oldest)
	line, err := r.ancestry(ctx, id, oldest)
	if err != nil {
		return err
	}
	first := slices.IndexFunc(line, func(point string) bool { return bases[point] })
	if first < 0 {
		first = len(line) - 1
	}
	r.chain = restore.NewChain(line[first])
	for _, point := range line[first+1:] {
		if (r.chain.Full() || r.room.stepwise && r.target != nil) && id == r.at.point {
			break
		}
		if r.target, err = r.points.Open(ctx, point); err != nil {
			return err
		}
		diff, err := r.target.Diff(ctx)
		if err != nil {
			return err
		}
		r.chain.Add(point, diff)
	}
	if r.target == nil {
		if r.target, err = r.points.Open(ctx, id); err != nil {
			return err
		}
	}
	if r.chain.Last == r.at.point && !bytes.Equal(r.target.Digest[:], r.at.digest) {
		return errors.New("its root has just changed")
	}
	r.at.point, r.at.digest, r.at.root = r.chain.Last, r.target.Digest[:], r.target
	return nil
}

// ancestry returns a point and its ancestors back to oldest, from the earliest. Each but that one lists its changes.
func (r *round) ancestry(ctx context.Context, id, oldest string) (line []string, _ error) {
	for point := range r.parents {
		if point <= oldest {
			delete(r.parents, point)
		}
	}
	if b := r.at.root; b.ListsChanges() {
		r.parents[b.Point.ID] = b.Point.Parent
	}
	for line = []string{id}; id > oldest && !r.unlisted; line = append(line, id) {
		parent, known := r.parents[id]
		if !known {
			b, err := r.points.Open(ctx, id)
			if damagedOrGone(err) && len(line) > 1 {
				line = line[:len(line)-1]
				break
			} else if err != nil {
				return nil, err
			} else if b.ListsChanges() {
				parent = b.Point.Parent
			}
			r.parents[id] = parent
		}
		if parent < oldest || parent >= id {
			break
		}
		id = parent
	}
	slices.Reverse(line)
	return line, nil
}

// reach applies the chosen point, or starts a load for it.
func (r *round) reach(ctx context.Context) error {
	request, b := r.job.Request, r.target
	tables, excluded, err := b.Select(ctx, r.manifestRequest(request, r.at).Selection)
	if errors.Is(err, backup.ErrNoMatch) && r.job.Point != "" { // applying it would leave the standby nothing
		return fmt.Errorf("it has no table that the standby selects, as after a rename or a drop at the source, so %w; "+
			"`longshore job promote %s --now` opens the point that it has", errLeftOut, r.job.Id)
	} else if err != nil {
		return err
	}
	if _, err := r.adoptRevocationsAt(ctx, request, r.at, request.AllowMissingRevocations); err != nil {
		return err
	}
	if err := r.checkCovers(tables); err != nil {
		return err
	}
	r.Difference = restore.Compare(r.held, request.Prefix, tables)
	for _, name := range r.Apply.Renamed {
		if err := backup.CheckTableName(name); err != nil {
			return fmt.Errorf("with --prefix: %w", err)
		}
	}
	if err := r.stage(ctx); err != nil {
		return err
	}
	if len(r.Lacking) > 0 {
		r.releaseRoom(&r.room.claim)
		return r.startLoad(ctx)
	}
	apply := r.Apply
	if err := jobs.Get(r, func(v *health.View) error { return checkHolders(v, apply.Files) }); err != nil {
		return err // the next round stages them again
	}
	loaded := slices.ContainsFunc(r.held, func(h restore.Held) bool { return h.Id > r.job.Following.LastTable })
	if r.at.point != r.job.Point || loaded || apply.Patch != 0 || len(apply.Leaving)+len(apply.Renamed) > 0 {
		apply.Point, apply.Digest, apply.Selection = r.at.point, r.at.digest, describeSelection(request, int64(len(tables)), b.Summary.Tables, excluded)
		if apply.Frozen, apply.Scope = b.Point.Frozen, b.Point.Scope(); b.Missing.Count > 0 {
			apply.Lacks = &api.MissingTables{Count: b.Missing.Count, Names: b.Missing.Names}
		}
		if err := r.advance(&pb.StepStandby{Step: &pb.StepStandby_Apply{Apply: apply}}); err != nil {
			return err
		}
		r.Log.Info("a standby has committed a point", "job", r.job.Id, "point", r.at.point, "files", len(apply.Files), "discarded_tables", len(apply.Leaving))
	}
	r.whole = r.at.point
	r.needs(r.whole)
	clear(r.suspects)
	r.room.stepwise, r.room.unfit = false, nil
	return nil
}

var errLeftOut = errors.New("it waits for a point with all its tables")

// checkCovers refuses a point that may have left out a table which the standby has. Only a backup that would have taken a table shows that it was dropped.
func (r *round) checkCovers(tables []backup.Table) error {
	point, missing := r.target.Point, r.target.Missing
	selected, err := backup.Selection{Include: point.Include, Exclude: point.Exclude}.Matcher()
	if err != nil || point.Scope() == "" && missing.Count == 0 {
		return err
	}
	for _, t := range r.held {
		name := strings.TrimPrefix(t.Name, r.job.Request.Prefix)
		_, present := slices.BinarySearchFunc(tables, name, func(t backup.Table, name string) int { return strings.Compare(t.Name, name) })
		if !present && (!selected(name) || slices.Contains(missing.Names, name) || missing.Count > int64(len(missing.Names))) {
			return fmt.Errorf("its backup may have left out the table %q, which the standby has, so %w", name, errLeftOut)
		}
	}
	return nil
}

// startLoad opens a restore of the tables that the standby lacks.
func (r *round) startLoad(ctx context.Context) error {
	request, at := proto.CloneOf(r.job.Request), r.at
	request.Id, request.Token, request.Since, request.Point = "", jobs.TokenOrNew(0), 0, at.point
	request.Follow, request.Replace, request.DiscardWrites = false, false, false
	at.only = func(name string) bool { return r.Lacking[name] }
	s := &submission{Runner: r.Runner, r: request, submitted: time.Now(), found: at, standby: r.job.Number}
	defer s.end()
	if err := s.admit(ctx); err != nil {
		return err
	}
	err := s.hold(ctx)
	if err == nil {
		err = r.planInTurn(func() error {
			_, writePlan, err := s.open(s.plan())
			if err == nil {
				writePlan()
			}
			return err
		})
	}
	if err != nil { // a proposal whose outcome is unknown has ended the leadership, and then this does nothing
		r.releaseHolds(request, at.urls, 0)
	}
	return err
}
