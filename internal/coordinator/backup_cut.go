package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// searchTimeout is how long a new leader waits for absent nodes that may have a cut's pieces.
	searchTimeout = 20 * time.Second
)

var errNoCut = errors.New("cannot take a cut yet")

// cut makes one attempt at pinning the job's tables as of one moment.
func (r *backupRun) cut(ctx context.Context, parent string) error {
	if err := r.informed(ctx); err != nil {
		return err
	}
	r.naming.Lock()
	defer r.naming.Unlock()
	plan, held, err := r.takeCut(ctx)
	if backupjob.Refused(err) {
		return fatal{err}
	} else if err != nil {
		return fmt.Errorf("%w: %w", errNoCut, err)
	}
	taken := &pb.StepBackup_Taken{
		Tables: int64(len(plan.Tables)), Shards: plan.Shards, Pieces: int64(len(held)), Bytes: plan.Bytes, Parent: parent,
		NotRestored: plan.NotRestored.Count, NotRestoredNames: plan.NotRestored.Names,
		NotSelected: plan.NotSelected, ClusterTables: int64(len(plan.Tables)) + plan.NotRestored.Count + plan.NotSelected + plan.Excluded.Count,
		Excluded: plan.Excluded.Count, ExcludedNames: plan.Excluded.Names,
	}
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_Taken_{Taken: taken}}); err != nil {
		return err
	}
	r.beginWork(held)
	return nil
}

func (r *backupRun) takeCut(ctx context.Context) (*backupjob.Plan, []*backupjob.Held, error) {
	b := r.job.Backup
	plan, err := backupjob.NewPlan(r.layout(), b.Request)
	if err != nil {
		return nil, nil, err
	}
	unlock := r.rlock()
	held, err := plan.Place(r.view, r.ryield)
	unlock()
	if err != nil {
		return nil, nil, err
	}
	id := rand.Uint64()
	if err := r.advance(&pb.StepBackup{Step: &pb.StepBackup_Begin{Begin: id}}); err != nil {
		return nil, nil, err
	}
	b.Attempt, b.Cut = b.Attempt+1, id
	if err := r.pin(ctx, held); err != nil {
		return nil, nil, err
	}
	if now, err := r.confirmed(ctx); now != r.leader {
		return nil, nil, cmp.Or(err, r.notLeader())
	}
	return plan, held, plan.Stands(r.layout())
}

// A cutter takes one node through a cut.
type cutter struct {
	node   string
	leads  bool
	adds   []*pb.CutRequest
	stream grpc.BidiStreamingClient[pb.CutRequest, pb.CutResponse]
	err    error
}

// pin has every replica watch for the mark, then every leader hold its writes,
// and only when all of them do, has each commit the mark.
func (r *backupRun) pin(ctx context.Context, held []*backupjob.Held) error {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	unlock := r.rlock()
	revision := r.view.Revision()
	unlock()
	byNode := map[string]*cutter{}
	var cutters []*cutter
	for _, h := range held {
		for i, node := range h.Nodes {
			if byNode[node] == nil {
				byNode[node] = &cutter{node: node}
				cutters = append(cutters, byNode[node])
			}
			c := byNode[node]
			c.adds = append(c.adds, &pb.CutRequest{Cut: r.job.Backup.Cut, Revision: revision, Piece: h.Piece, Lead: i == 0})
			c.leads = c.leads || i == 0
		}
	}
	err := together(cutters, cancel, func(c *cutter) (err error) {
		watched, node, stop := r.reach(ctx, c.node)
		context.AfterFunc(ctx, stop)
		if c.stream, err = node.Cut(watched); err != nil {
			return err
		}
		return c.ask(append(c.adds, &pb.CutRequest{Step: pb.CutRequest_ARM})...)
	})
	if err != nil {
		return err
	}
	for _, h := range held {
		h.Nodes = slices.DeleteFunc(h.Nodes, func(node string) bool { return byNode[node].err != nil })
	}
	leaders := slices.DeleteFunc(cutters, func(c *cutter) bool { return !c.leads })
	began := time.Now()
	for _, step := range []pb.CutRequest_Step{pb.CutRequest_HOLD, pb.CutRequest_MARK} {
		if err := together(leaders, cancel, func(c *cutter) error { return c.ask(&pb.CutRequest{Step: step}) }); err != nil {
			return err
		}
	}
	r.Log.Info("took a cut", "job", r.job.Id, "pieces", len(held), "held_seconds", time.Since(began).Seconds())
	return nil
}

// together runs do for all the nodes at once. The first failure of one that
// leads a shard is returned, and aborts the rest; the others can be done without.
func together(cutters []*cutter, abort func(), do func(*cutter) error) (first error) {
	var calls sync.WaitGroup
	var once sync.Once
	for _, c := range cutters {
		calls.Go(func() {
			if c.err = do(c); c.err != nil && c.leads {
				once.Do(func() { first = fmt.Errorf("on %s: %s", c.node, words(c.err)) })
				abort()
			}
		})
	}
	calls.Wait()
	return first
}

func (c *cutter) ask(requests ...*pb.CutRequest) error {
	for _, request := range requests {
		if c.stream.Send(request) != nil {
			break // Recv has the cause
		}
	}
	_, err := c.stream.Recv()
	return err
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
