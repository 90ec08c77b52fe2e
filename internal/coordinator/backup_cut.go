package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// cutTimeout bounds one try at a cut. Nodes end their holds long before.
	cutTimeout = 30 * time.Second
	// holdRounds bounds how often a cut adds shards that have been written while it was being taken.
	holdRounds = 8
	// searchTimeout is how long a new leader waits for absent nodes that may have a cut's pieces.
	searchTimeout = 20 * time.Second
)

var errNoCut = errors.New("cannot take a cut yet")

// A takenCut is a plan, and the nodes that pin its pieces.
type takenCut struct {
	*backupjob.Plan
	held []*backupjob.Held
	// holding is the time from the first hold until the last mark.
	holding time.Duration
}

// cut makes one attempt at pinning the job's tables as of one moment.
func (r *backupRun) cut(ctx context.Context, parent string) error {
	if err := r.informed(ctx); err != nil {
		return err
	}
	take := r.takeCut
	if r.standing != nil {
		c, err := r.beginStandingCut(ctx, parent)
		if err != nil {
			return fmt.Errorf("%w: %w", errNoCut, err)
		}
		take = c.take
	}
	r.naming.Lock()
	defer r.naming.Unlock()
	cut, err := take(ctx)
	if backupjob.Refused(err) {
		return fatal{err}
	} else if err != nil {
		return fmt.Errorf("%w: %w", errNoCut, err)
	}
	taken := &pb.StepBackup_Taken{
		Tables: cut.Tables, Shards: cut.Shards, Pieces: int64(len(cut.held)), Bytes: cut.Bytes, Parent: parent,
		NotRestored: cut.NotRestored.Count, NotRestoredNames: cut.NotRestored.Names,
		NotSelected: cut.NotSelected, ClusterTables: cut.Tables + cut.NotRestored.Count + cut.NotSelected + cut.Excluded.Count,
		Excluded: cut.Excluded.Count, ExcludedNames: cut.Excluded.Names,
	}
	if r.standing != nil {
		taken.ChangesOnly, taken.HeldSeconds = cut.Changes != nil, cut.holding.Seconds()
	}
	if taken.ChangesOnly { // the size of new files follows that of the whole backup
		taken.Bytes = max(taken.Bytes, r.job.Backup.Standing.Newest.GetBytes())
	}
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: taken}}); err != nil {
		return err
	}
	r.beginWork(cut.held)
	r.work.changes = cut.Changes
	return nil
}

func (r *backupRun) takeCut(ctx context.Context) (_ *takenCut, err error) {
	cut := &takenCut{}
	if cut.Plan, err = backupjob.NewPlan(r.layout(), r.job.Backup); err != nil {
		return nil, err
	}
	if _, err := r.place(cut); err != nil {
		return nil, err
	}
	if err := r.beginAttempt(); err != nil {
		return nil, err
	}
	if err := r.pin(ctx, cut, nil); err != nil {
		return nil, err
	}
	return cut, cut.Stands(r.layout())
}

func (r *backupRun) beginAttempt() error {
	b, id := r.job.Backup, rand.Uint64()
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_Begin{Begin: id}}); err != nil {
		return err
	}
	b.Attempt, b.Cut = b.Attempt+1, id
	return nil
}

// place chooses the nodes for the pieces that have none yet, and returns those pieces.
func (r *backupRun) place(cut *takenCut) ([]*backupjob.Held, error) {
	if len(cut.held) == len(cut.Pieces) {
		return nil, nil
	}
	defer r.rlock()()
	more, err := cut.Place(r.view, len(cut.held), r.ryield)
	cut.held = append(cut.held, more...)
	return more, err
}

// A cutter takes one node through a cut.
type cutter struct {
	node string
	// needed says that the cut fails without the node, which leads a shard or vouches for others.
	needed bool
	// written, if the node vouches, is its latest list of writes.
	written *pb.WrittenSpans
	adds    []*pb.CutRequest // to send before the next step
	stream  grpc.BidiStreamingClient[pb.CutRequest, pb.CutResponse]
	err     error
}

// pin has every replica watch for the mark, then every leader hold its writes, and only when all of them do, has each
// commit the mark. Shards that the vouching nodes list meanwhile are added. It returns once the catalog is known to be current.
func (r *backupRun) pin(ctx context.Context, cut *takenCut, vouching map[string]*pb.WrittenSpans) error {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	unlock := r.rlock()
	revision := r.view.Revision()
	unlock()
	byNode := map[string]*cutter{}
	for node, written := range vouching {
		byNode[node] = &cutter{node: node, needed: true, written: written}
	}
	add := func(h *backupjob.Held) {
		for i, node := range h.Nodes {
			if byNode[node] == nil {
				byNode[node] = &cutter{node: node}
			}
			c := byNode[node]
			c.adds = append(c.adds, &pb.CutRequest{Cut: r.job.Backup.Cut, Revision: revision, Piece: h.Piece, Lead: i == 0})
			c.needed = c.needed || i == 0
		}
	}
	for _, h := range cut.held {
		add(h)
	}
	cutters := slices.Collect(maps.Values(byNode))
	err := together(cutters, cancel, func(c *cutter) (err error) {
		watched, node, stop := r.reach(ctx, c.node)
		context.AfterFunc(ctx, stop)
		if c.stream, err = node.Cut(watched); err != nil {
			return err
		}
		return c.ask(pb.CutRequest_ARM)
	})
	if err != nil {
		return err
	}
	for _, h := range cut.held {
		h.Nodes = slices.DeleteFunc(h.Nodes, func(node string) bool { return byNode[node].err != nil })
	}
	cutters = slices.DeleteFunc(cutters, func(c *cutter) bool { return !c.needed })
	step := func(step pb.CutRequest_Step) error {
		return together(cutters, cancel, func(c *cutter) error { return c.ask(step) })
	}
	began := time.Now()
	// The last round holds nothing new and finds nothing new, so its lists were read after every hold.
	for round, holdsMore := 0, true; ; round++ {
		if err := step(pb.CutRequest_HOLD); err != nil {
			return err
		}
		more, err := r.addWritten(cut, cutters, vouching)
		if err != nil {
			return err
		} else if len(more) == 0 && (!holdsMore || len(vouching) == 0) {
			break
		} else if round == holdRounds {
			return errors.New("more shards keep being written")
		}
		holdsMore = len(more) > 0
		for _, h := range more {
			add(h)
		}
	}
	if err := step(pb.CutRequest_MARK); err != nil {
		return err
	}
	cut.holding = time.Since(began)
	r.Log.Info("took a cut", "job", r.job.Id, "pieces", len(cut.held), "held_seconds", cut.holding.Seconds())
	if now, err := r.confirmed(ctx); now != r.leader {
		return cmp.Or(err, r.notLeader())
	}
	return nil
}

// addWritten adds to a cut the shards that the nodes have just listed, and returns their pieces.
func (r *backupRun) addWritten(cut *takenCut, cutters []*cutter, vouching map[string]*pb.WrittenSpans) ([]*backupjob.Held, error) {
	for _, c := range cutters {
		if c.written != nil {
			cut.AddWritten(c.written)
		}
	}
	more, err := r.place(cut)
	for _, h := range more {
		if i := slices.IndexFunc(h.Nodes, func(node string) bool { return vouching[node] == nil }); i >= 0 {
			return nil, fmt.Errorf("shard %d is moving to %s", h.Shard, h.Nodes[i])
		}
	}
	return more, err
}

// together runs do for all the nodes at once. The first failure of one that
// is needed is returned, and aborts the rest; the others can be done without.
func together(cutters []*cutter, abort func(), do func(*cutter) error) (first error) {
	var calls sync.WaitGroup
	var once sync.Once
	for _, c := range cutters {
		calls.Go(func() {
			if c.err = do(c); c.err != nil && c.needed {
				once.Do(func() { first = fmt.Errorf("on %s: %s", c.node, words(c.err)) })
				abort()
			}
		})
	}
	calls.Wait()
	return first
}

// ask has the node take a step, after the pieces that are to be added.
func (c *cutter) ask(step pb.CutRequest_Step) error {
	last := &pb.CutRequest{Step: step}
	if step == pb.CutRequest_HOLD {
		last.Since = c.written.GetEnd()
	}
	for _, request := range append(c.adds, last) {
		if c.stream.Send(request) != nil {
			break // Recv has the cause
		}
	}
	response, err := c.stream.Recv()
	if c.adds = nil; err != nil || last.Since == nil {
		return err
	}
	if c.written = response.Written; !c.written.GetComplete() {
		return errors.New("it can no longer tell what has been written")
	}
	return nil
}

// findCut gathers from the nodes a cut that an earlier leader took. It returns nil if some of it is lost.
func (r *backupRun) findCut(ctx context.Context) ([]*backupjob.Held, error) {
	b := r.job.Backup
	for deadline := time.Now().Add(searchTimeout); ; parallel.Sleep(ctx, tick) {
		var mu sync.Mutex
		held := make([]*backupjob.Held, b.Pieces)
		silent, err := r.askNodes(ctx, func(ctx context.Context, name string, node pb.BackupsClient) error {
			stream, err := node.Pieces(ctx, &pb.CutName{Cut: b.Cut})
			if err != nil {
				return err
			}
			return rpc.Receive(stream, func(h *pb.HeldPiece) {
				mu.Lock()
				defer mu.Unlock()
				if h.Piece != nil && uint64(h.Piece.Number) < uint64(len(held)) {
					held[h.Piece.Number] = held[h.Piece.Number].With(name, h)
				}
			})
		})
		switch {
		case err != nil:
			return nil, err
		case !slices.Contains(held, nil):
			return held, nil
		case len(silent) == 0 || time.Now().After(deadline):
			return nil, nil
		}
	}
}
