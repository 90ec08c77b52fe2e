package restores

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// This file has the calls by which nodes stage a patch's files, and write them to the shards.

const (
	// foundFileBytes is the size at which a file of a comparison's writes ends.
	foundFileBytes = 8 << 20
	// A node that moves no byte of a file for stageSilence is given up, and so is the round after stageTries of those.
	stageSilence = 10 * time.Second
	stageTries   = 4
	// A node that has failed to stage a file, as one does that cannot reach the store, is not asked again for so long.
	shunTime = 5 * time.Minute
	// applySilence is longer than a write may take.
	applySilence = 45 * time.Second
)

var errSilent = errors.New("it has got no further")

// A stager has nodes stage the files of one patch, about one each at a time.
type stager struct {
	*round
	ctx          context.Context
	abort        func()
	group        *errgroup.Group
	nodes        int
	readBackSpan keys.Span
	turn         int
	found        *pb.StageRequest // not yet sent
	foundBytes   int

	mu       sync.Mutex
	files    []*pb.PatchFile
	deltas   map[uint64]*pb.Totals
	readBack *pb.Totals
}

func (r *round) newStager(ctx context.Context) *stager {
	s := &stager{round: r, readBackSpan: readBackSpan(r.job), found: new(pb.StageRequest), deltas: map[uint64]*pb.Totals{}, readBack: &pb.Totals{}}
	s.nodes = max(1, jobs.Get(r, func(v *health.View) int { return len(v.Usable()) }))
	ctx, s.abort = context.WithCancel(ctx)
	s.group, s.ctx = errgroup.WithContext(ctx)
	s.group.SetLimit(s.nodes)
	s.turn = rand.IntN(s.nodes)
	return s
}

func (s *stager) stageListed(task []restore.Changed) {
	request := new(pb.StageRequest)
	for _, changed := range task {
		listed := &pb.ListedChanges{Table: changed.Table}
		for i := range changed.Slices {
			listed.Slices = append(listed.Slices, repository.SliceMessage(&changed.Slices[i]))
		}
		request.Listed = append(request.Listed, listed)
	}
	s.start(request)
}

// stageFound takes a comparison's writes, and what they add to their table's totals. They lie on one side of the end of readBackSpan.
func (s *stager) stageFound(found *pb.FoundWrites, delta backup.Totals) {
	size := proto.Size(found)
	if s.foundBytes+size > foundFileBytes {
		s.flush()
	}
	s.found.Found, s.foundBytes = append(s.found.Found, found), s.foundBytes+size
	if s.readBackSpan.Contains(keys.Encode(found.Table, found.Writes[0].Key)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.readBack.Add(pb.TotalsOf(delta))
	}
}

func (s *stager) flush() {
	if len(s.found.Found) > 0 {
		s.start(s.found)
		s.found, s.foundBytes = new(pb.StageRequest), 0
	}
}

// wait returns once every file has been staged. If its caller or any file has failed, it returns the first cause.
func (s *stager) wait(failure error) error {
	defer s.abort()
	if failure == nil || s.ctx.Err() != nil {
		s.flush()
		return errors.Join(s.group.Wait(), context.Cause(s.Context()))
	}
	s.abort()
	_ = s.group.Wait()
	return failure
}

// start stages a file. It waits while each node has one.
func (s *stager) start(request *pb.StageRequest) {
	s.turn++
	turn := s.turn
	request.Patch, request.Source = s.Apply.Patch, s.source(s.nodes)
	request.ReadBack = &pb.KeySpan{Start: s.readBackSpan.Start, End: s.readBackSpan.End}
	s.group.Go(func() error {
		for tries := 0; ; tries++ {
			node, partner, err := s.pair(turn, tries)
			if err == nil {
				request.Partner = partner.Address
				if err = s.call(request, node.Name, partner.Name); err == nil || status.Code(err) == codes.DataLoss || s.ctx.Err() != nil {
					return err
				}
				err = fmt.Errorf("%s cannot download its changes and copy them to %s: %s", node.Name, partner.Name, status.Convert(err).Message())
				s.note(func(*restore.StandbyNotes) { s.shunned[node.Name] = time.Now() })
			}
			if s.hindered(err.Error()); tries+1 == stageTries || !parallel.Sleep(s.ctx, followBackoff.After(tries)) {
				return err
			}
		}
	})
}

// pair chooses the two nodes for a file. They are in different zones, if there are several.
func (s *stager) pair(turn, tries int) (node, partner *pb.NodeRecord, _ error) {
	usable := jobs.Get(s, (*health.View).Usable)
	if len(usable) < 2 {
		return nil, nil, errors.New("fewer than two nodes can store its changes")
	}
	var able []*pb.NodeRecord
	s.note(func(*restore.StandbyNotes) {
		able = slices.DeleteFunc(slices.Clone(usable), func(n *pb.NodeRecord) bool { return time.Since(s.shunned[n.Name]) < shunTime })
	})
	if len(able) == 0 {
		able = usable
	}
	node = able[(turn+tries)%len(able)]
	partners := slices.DeleteFunc(slices.Clone(usable), func(n *pb.NodeRecord) bool { return n.Zone == node.Zone })
	if len(partners) == 0 {
		partners = slices.DeleteFunc(usable, func(n *pb.NodeRecord) bool { return n == node })
	}
	return node, partners[(turn+tries)%len(partners)], nil
}

// call has a node stage a file.
func (s *stager) call(request *pb.StageRequest, node, partner string) error {
	ctx, conn, end := s.Reach(s.ctx, node)
	defer end()
	ctx, heard, stop := untilSilent(ctx, stageSilence)
	defer stop()
	stream, err := pb.NewPatchesClient(conn).Stage(ctx, request)
	for response := new(pb.StageResponse); err == nil; response, err = stream.Recv() {
		if response.Active {
			heard()
			s.moved("", response.StoreBytes)
		}
		if staged := response.Staged; staged != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			staged.File.Nodes = []string{node, partner}
			s.files = append(s.files, staged.File)
			for id, delta := range staged.Deltas {
				delta.Add(s.deltas[id])
				s.deltas[id] = delta
			}
			s.readBack.Add(staged.ReadBack)
			return nil
		}
	}
	return causeOf(ctx, err)
}

// untilSilent returns a context that ends once heard has not been called for some time.
func untilSilent(ctx context.Context, silence time.Duration) (_ context.Context, heard, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(silence, func() { cancel(fmt.Errorf("%w for %v", errSilent, silence)) })
	return ctx, func() { timer.Reset(silence) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

// causeOf returns why a call has failed.
func causeOf(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// errLost means that neither of a file's nodes has it any more.
var errLost = errors.New("a file of the patch is lost")

// writePatch has the nodes write the files of the committed patch, and closes it. It needs no store.
func (f *follower) writePatch(ctx context.Context) error {
	if err := f.Informed(ctx); err != nil {
		return err
	}
	defer f.enter("")
	f.enter("patch")
	state := f.job.Following
	turns := map[string]chan struct{}{} // a node writes one file at a time
	for _, file := range state.Files {
		for _, node := range file.Nodes {
			turns[node] = make(chan struct{}, 1)
		}
	}
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(4 * len(turns))
	for _, file := range state.Files {
		group.Go(func() error { return f.writeFile(writing, file, turns) })
	}
	if err := group.Wait(); errors.Is(err, errLost) {
		f.Log.Warn("a standby has lost a file of a patch, and will compare all its tables", "job", f.job.Id)
		return f.advance(&pb.StepStandby{Step: &pb.StepStandby_LosePatch{LosePatch: state.Patch}})
	} else if err != nil {
		return err
	}
	return f.advance(&pb.StepStandby{Step: &pb.StepStandby_ClosePatch{ClosePatch: state.Patch}})
}

// writeFile asks a file's nodes in turn until one has written it. A node that is only silent may still have it.
func (f *follower) writeFile(ctx context.Context, file *pb.PatchFile, turns map[string]chan struct{}) error {
	holders := slices.Clone(file.Nodes)
	for tries := 0; ; tries++ {
		var present []string
		f.Read(func(v *health.View) {
			holders = slices.DeleteFunc(holders, func(node string) bool { return v.Node(node) == nil || v.Node(node).State == pb.NodeRecord_GONE })
			present = slices.DeleteFunc(slices.Clone(holders), func(node string) bool { return v.Away(node) > 0 })
		})
		switch {
		case len(holders) == 0:
			return errLost
		case len(present) == 0:
			f.hindered(fmt.Sprintf("only %v can have some changes of the point that it is applying; start a node of those, or remove them", holders))
		default:
			node := present[tries%len(present)]
			err := f.writeFrom(ctx, file, node, turns[node])
			if err == nil {
				return nil
			} else if status.Code(err) == codes.NotFound {
				holders = slices.DeleteFunc(holders, func(other string) bool { return other == node })
			}
			f.hindered(fmt.Sprintf("%s cannot write its part of the point's changes: %s", node, status.Convert(err).Message()))
		}
		if !parallel.Sleep(ctx, writeBackoff.After(tries)) {
			return ctx.Err()
		}
	}
}

var writeBackoff = parallel.Backoff{First: 20 * time.Millisecond, Most: time.Second}

func (f *follower) writeFrom(ctx context.Context, file *pb.PatchFile, node string, turn chan struct{}) error {
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, conn, end := f.Reach(ctx, node)
	defer end()
	ctx, heard, stop := untilSilent(ctx, applySilence)
	defer stop()
	stream, err := pb.NewPatchesClient(conn).Apply(ctx)
	for request := (&pb.ApplyRequest{Patch: f.job.Following.Patch, File: file}); err == nil; {
		_ = stream.Send(request) // Recv has any error
		var question *pb.ApplyResponse
		if question, err = stream.Recv(); errors.Is(err, io.EOF) {
			f.moved("", 0)
			return nil
		} else if err != nil {
			break
		}
		if heard(); question.Trouble == "" {
			f.moved("", 0)
			f.hindered(node + " waits for shards to take the point's changes")
		} else {
			f.hindered("a shard does not take the point's changes: " + question.Trouble)
		}
		request = jobs.Get(f, func(v *health.View) *pb.ApplyRequest { return restore.Routes(v, f.job.Number, question.Spans) })
	}
	return causeOf(ctx, err)
}
