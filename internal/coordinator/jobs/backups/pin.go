package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file takes the nodes through the steps of a cut. upload.Server.Cut explains why the result is one.

const (
	// cutTimeout bounds one try at a cut. Nodes end their holds long before.
	cutTimeout = 30 * time.Second
	// holdRounds bounds how often a cut adds shards that have been written while it was being taken.
	holdRounds = 8
	// electionWait is how long a cut waits while none of its unchecked shards gets a leader. Table changes wait with it.
	electionWait = 3 * time.Second
	// slowHold is how long a node may take to answer all of one try's HOLD steps before it counts as slow. A hold lasts 0.75 s at most.
	slowHold = 500 * time.Millisecond
)

// pinning is one try at pinning a cut's pieces.
type pinning struct {
	*run
	cut      *takenCut
	revision uint64
	abort    context.CancelFunc
	nodes    map[string]*cutNode
	shards   map[uint64]*cutShard
}

// A cutNode is one node's part in a cut.
type cutNode struct {
	name string
	// written, if the node vouches for shards that the cut leaves out, is its latest list of writes.
	written    *pb.WrittenSpans
	adds       []*pb.CutRequest // to send before the next step
	tables     int              // in the last of those, with long keys counted as more
	marked     map[uint64]bool  // to send with it
	stream     grpc.BidiStreamingClient[pb.CutRequest, pb.CutResponse]
	answer     *pb.CutResponse    // to the last step, or nil
	err        error              // once set, the node takes no more part
	last       pb.CutRequest_Step // that it was asked to take
	listedLate bool               // since its last HOLD, it has listed a shard that the cut lacked
	holding    time.Duration      // how long it has taken to answer HOLD
}

// mention names a shard in the node's next step.
func (n *cutNode) mention(shard uint64, marked bool) {
	if n.marked == nil {
		n.marked = map[uint64]bool{}
	}
	n.marked[shard] = marked
}

// A cutShard is one shard's part in a cut.
type cutShard struct {
	nodes []string // that have pinned it
	index uint64   // of their pins
	// marked says that the cut has the shard as of its mark, because the pins differ or it has changed since.
	marked bool
	// knowing are the nodes that know which of its keys have been written since the parent point.
	knowing []string
	since   map[uint64][]string // as in [backupjob.Held]
}

// pin has the replicas pin the cut's pieces as of one moment. Shards that the vouching nodes list meanwhile are added.
// It returns once the catalog is known to be current.
func (r *run) pin(ctx context.Context, cut *takenCut, vouching map[string]*pb.WrittenSpans) error {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	began, revision := time.Now(), jobs.Get(r, (*health.View).Revision)
	p := &pinning{run: r, cut: cut, revision: revision, abort: cancel, nodes: map[string]*cutNode{}, shards: make(map[uint64]*cutShard, len(cut.held))}
	for node, written := range vouching {
		p.nodes[node] = &cutNode{name: node, written: written}
	}
	defer p.noteSlowNodes()
	p.add(cut.held)
	for _, phase := range []func(context.Context) error{p.holdWrites, p.check, p.keep} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	r.Log.Info("took a cut", "job", r.job.Id, "pieces", len(cut.held), "changes_only", cut.Changes != nil, "marked_shards", cut.marked,
		"held_seconds", cut.heldSeconds, "seconds", time.Since(began).Seconds())
	return r.Confirm(ctx)
}

// add has pieces pinned before the next step.
func (p *pinning) add(pieces []*backupjob.Held) {
	for _, h := range pieces {
		room := make([]string, 2*catalog.Copies)
		p.shards[h.Shard] = &cutShard{nodes: room[:0:catalog.Copies], knowing: room[catalog.Copies:catalog.Copies]}
		favourite, many := h.Favourite(), p.linked()
		for _, node := range h.Nodes {
			if p.nodes[node] == nil {
				p.nodes[node] = &cutNode{name: node}
			}
			if n := p.nodes[node]; !p.slow[node] || n.last < pb.CutRequest_HOLD { // a slow one is asked to hold only once
				p.addTo(n, h.Piece, many, node == favourite)
			}
		}
	}
}

// addTo gives a node a piece. With many, that may share a message with others.
func (p *pinning) addTo(n *cutNode, piece *pb.Piece, many, favoured bool) {
	const tablesPerMessage = 512 // gRPC clears a buffer of 1 MiB for each message of over 32 KiB
	if !many || len(n.adds) == 0 || n.tables >= tablesPerMessage {
		n.adds, n.tables = append(n.adds, &pb.CutRequest{Cut: p.job.Backup.Cut, Revision: p.revision}), 0
	}
	last := n.adds[len(n.adds)-1]
	if !many {
		last.Piece = piece
		return
	}
	last.Pieces, n.tables = append(last.Pieces, piece), n.tables+len(piece.Tables)+(len(piece.Start)+len(piece.End))/backup.MaxTableName
	if favoured {
		last.Favoured = append(last.Favoured, piece.Shard)
	}
}

// holdWrites fixes the cut's moment, at which all the nodes have pinned their replicas and hold back new writes.
// Nodes that were slow in the last try begin their holds first, so that the others' do not run out while they answer.
func (p *pinning) holdWrites(ctx context.Context) error {
	if _, err := p.listingStep(ctx, pb.CutRequest_PIN, everyNode); err != nil {
		return err
	}
	if len(p.slow) > 0 {
		if _, err := p.listingStep(ctx, pb.CutRequest_HOLD, func(n *cutNode) bool { return p.slow[n.name] }); err != nil {
			return err
		}
	}
	for range holdRounds {
		if more, err := p.listingStep(ctx, pb.CutRequest_HOLD, func(n *cutNode) bool { return !p.slow[n.name] }); err != nil {
			return err
		} else if more {
			continue
		}
		p.cut.moment = time.Now()
		// Only these lists are read after the moment, so they are the ones that vouch.
		if more, err := p.listingStep(ctx, pb.CutRequest_RELEASE, everyNode); err != nil || !more {
			return err
		}
		break
	}
	return errors.New("more shards keep being written")
}

func everyNode(*cutNode) bool { return true }

// noteSlowNodes remembers for the next try which nodes were slow, unless half of them were. If one that was already
// asked first has failed the try, it cannot hold the writes of the shards that it leads, so the cluster works around it.
func (p *pinning) noteSlowNodes() {
	slow := map[string]bool{}
	for name, n := range p.nodes {
		if n.holding <= slowHold {
			continue
		}
		if slow[name] = true; p.slow[name] && (n.answer.GetFailure() != "" || n.listedLate) {
			p.Update(func(v *health.View) { v.NoteLateHold(name) })
		}
	}
	if p.slow = slow; 2*len(slow) >= len(p.nodes) {
		p.slow = nil
	}
}

// listingStep takes a step, and reports whether the nodes have listed shards that the cut lacked. It adds those.
func (p *pinning) listingStep(ctx context.Context, step pb.CutRequest_Step, asked func(*cutNode) bool) (more bool, _ error) {
	if err := p.step(ctx, step, asked); err != nil {
		return false, err
	}
	for _, n := range p.nodes {
		if before := len(p.cut.Pieces); n.written != nil && asked(n) {
			p.cut.AddWritten(n.written)
			n.listedLate = len(p.cut.Pieces) > before || n.listedLate && step == pb.CutRequest_RELEASE
		}
	}
	pieces, err := p.place(p.cut)
	for _, h := range pieces {
		if i := slices.IndexFunc(h.Nodes, func(node string) bool { return p.nodes[node] == nil || p.nodes[node].written == nil }); i >= 0 {
			return false, fmt.Errorf("shard %d is moving to %s", h.Shard, h.Nodes[i])
		}
	}
	p.add(pieces)
	return len(pieces) > 0, err
}

// check has each shard checked by whichever replica leads it by then.
func (p *pinning) check(ctx context.Context) error {
	unchecked := maps.Clone(p.shards)
	// A node that leads nothing takes the step once too, since it may skip none.
	asked := func(n *cutNode) bool { return n.marked != nil || n.last != pb.CutRequest_CHECK }
	for progressed, first := time.Now(), p.cut.tracking != nil; len(unchecked) > 0 || first; first = false {
		if err := p.ReadInPieces(func(v *health.View, pause func() error) error { return p.askLeaders(v, pause, unchecked) }); err != nil {
			return err
		} else if err := p.step(ctx, pb.CutRequest_CHECK, asked); err != nil {
			return err
		}
		for _, n := range p.nodes {
			for id, marked := range n.answer.GetMarked() {
				if s := unchecked[id]; s != nil {
					s.marked, progressed = marked, time.Now()
					delete(unchecked, id)
				}
			}
		}
		if len(unchecked) > 0 && (time.Since(progressed) > electionWait || !parallel.Sleep(ctx, decide.Tick)) {
			return p.blameNodes(fmt.Errorf("shard %d has no leader that takes part", slices.Min(slices.Collect(maps.Keys(unchecked)))))
		}
	}
	return nil
}

// askLeaders has the next step name each shard to its leader.
func (p *pinning) askLeaders(v *health.View, pause func() error, shards map[uint64]*cutShard) error {
	count := 0
	for _, h := range p.cut.held { // in key order, which is far quicker than a map's
		id, s := h.Shard, shards[h.Shard]
		if s == nil {
			continue
		}
		if count++; count%health.PieceShards == 0 {
			if err := pause(); err != nil {
				return err
			}
		}
		record := v.Shard(id)
		if record == nil {
			return fmt.Errorf("shard %d has been merged or removed", id)
		}
		if leader, _ := v.Leader(record); slices.Contains(s.nodes, leader.GetNode()) {
			p.nodes[leader.Node].mention(id, s.marked)
		}
	}
	return nil
}

// keep tells the nodes which of their pins count, and leaves each piece with the nodes that have it.
func (p *pinning) keep(ctx context.Context) error {
	for id, s := range p.shards {
		if !s.marked {
			continue
		}
		p.cut.marked++
		for _, node := range s.nodes {
			p.nodes[node].mention(id, true)
		}
	}
	if p.cut.tracking != nil {
		p.cut.tracking.ShardGaps = p.cut.ShardGaps()
	}
	if err := p.step(ctx, pb.CutRequest_KEEP, func(n *cutNode) bool { return n.last == pb.CutRequest_CHECK }); err != nil {
		return err
	}
	for name, n := range p.nodes {
		if n.err != nil {
			p.Log.Info("a node has dropped out of a cut", "job", p.job.Id, "node", name, "error", n.err)
		}
		for _, id := range n.answer.GetKnown() {
			if s := p.shards[id]; s != nil && slices.Contains(s.nodes, name) {
				s.knowing = append(s.knowing, name)
			}
		}
		for id, base := range n.answer.GetBases() {
			if s := p.shards[id]; s != nil && slices.Contains(s.nodes, name) {
				if s.since == nil {
					s.since = map[uint64][]string{}
				}
				s.since[base] = append(s.since[base], name)
			}
		}
	}
	for _, h := range p.cut.held {
		s := p.shards[h.Shard]
		h.Nodes = slices.DeleteFunc(h.Nodes, func(node string) bool { return p.nodes[node].err != nil || !slices.Contains(s.nodes, node) })
		if !h.Recovered {
			h.Since = s.since
		}
		if h.Knowing = s.knowing; len(h.Nodes) == 0 {
			return p.blameNodes(fmt.Errorf("no node has pinned shard %d", h.Shard))
		}
	}
	return nil
}

// blameNodes adds to err why a node has dropped out, if one has.
func (p *pinning) blameNodes(err error) error {
	for _, name := range slices.Sorted(maps.Keys(p.nodes)) {
		if cause := p.nodes[name].err; cause != nil {
			return fmt.Errorf("%w; on %s: %s", err, name, words(cause))
		}
	}
	return err
}

// step has some nodes take a step at once. The cut goes on without one that fails, unless that has yet to vouch.
func (p *pinning) step(ctx context.Context, step pb.CutRequest_Step, asked func(*cutNode) bool) (first error) {
	var calls parallel.Tasks
	var once sync.Once
	for _, n := range p.nodes {
		if n.answer = nil; n.err != nil || !asked(n) {
			continue
		}
		request := &pb.CutRequest{Step: step, Marked: n.marked}
		if n.marked, n.last = nil, step; step <= pb.CutRequest_RELEASE {
			request.Since = n.written.GetEnd()
		} else if step == pb.CutRequest_KEEP {
			request.Cut, request.Revision, request.Tracking = p.job.Backup.Cut, p.revision, p.cut.tracking
		}
		calls.Go(func() {
			if n.err = p.ask(ctx, n, request); n.err != nil && request.Since != nil || n.answer.GetFailure() != "" {
				once.Do(func() { first = fmt.Errorf("on %s: %s", n.name, cmp.Or(n.answer.GetFailure(), words(n.err))) })
				p.abort()
			}
		})
	}
	calls.Wait()
	for _, n := range p.nodes {
		p.cut.heldSeconds = max(p.cut.heldSeconds, n.answer.GetHeldSeconds())
		for id, index := range n.answer.GetIndexes() {
			if s := p.shards[id]; s != nil && index != 0 {
				s.nodes, s.index, s.marked = append(s.nodes, n.name), index, s.marked || s.index != 0 && s.index != index
			}
		}
	}
	return first
}

// ask has one node take a step, after the pieces that are to be added.
func (p *pinning) ask(ctx context.Context, n *cutNode, last *pb.CutRequest) (err error) {
	if began := time.Now(); last.Step == pb.CutRequest_HOLD {
		defer func() { n.holding += time.Since(began) }()
	}
	if n.stream == nil {
		watched, node, stop := p.reach(ctx, n.name)
		context.AfterFunc(ctx, stop)
		if n.stream, err = node.Cut(watched); err != nil {
			return err
		}
	}
	for _, request := range append(n.adds, last) {
		if n.stream.Send(request) != nil {
			break // Recv has the cause
		}
	}
	n.answer, err = n.stream.Recv()
	if n.adds = nil; err != nil || last.Since == nil {
		return err
	}
	if n.written = n.answer.Written; !n.written.GetComplete() {
		return errors.New("it can no longer tell what has been written")
	}
	return nil
}
