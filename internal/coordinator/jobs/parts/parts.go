// Package parts has the leaders of shards work on ranges of tables.
//
// Each node gets one stream, down which go its parts in order, well ahead of their turn. It works on many at once, and answers
// in order. So the coordinator takes all the answers in order just by reading the right stream, and a slow taker holds the nodes back.
// When a stream fails, what is left of its parts is divided among the shards and their leaders again.
package parts

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/btree"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
)

// mostAhead bounds the pieces that are under way, each counted with its entries and slices. They take about 500 bytes each.
const mostAhead = 1 << 16

var retryBackoff = parallel.Backoff{First: 20 * time.Millisecond, Most: time.Second}

// ErrTableChanged means that a table has gone, or has passed the version at which it was to be read.
var ErrTableChanged = errors.New("the table has been dropped, renamed or replaced")

// A Part is a range of a live table, which may be hidden and lie in many shards.
type Part struct {
	// Table may be zero, for one that has no pairs. Any node then does the work.
	Table, Version uint64
	// Pair has the range, and the backups' entries for it. Its Was counts only if Baseline is set: see [pb.TablePart].
	diff.Pair
	Baseline uint64
}

// within returns the part of p from start up to end.
func (p Part) within(start, end []byte) Part {
	p.Want, p.Was = p.Want.Within(start, end), p.Was.Within(start, end)
	return p
}

// Work says what the nodes are to do. Run calls only Open concurrently.
type Work[Request, Reply any] struct {
	// Open begins a call that compare.Serve answers, and sends whatever precedes the parts.
	Open func(context.Context, grpc.ClientConnInterface) (grpc.BidiStreamingClient[Request, Reply], error)
	// Store has the nodes' paths to the backup that they read. A node whose path is broken loses the lead of its shards.
	Store jobs.StorePaths
	// Request returns the message for a part that lies in one shard. message describes that part.
	Request func(part *Part, message *pb.TablePart) *Request
	// Take gets each reply, in order of the parts and of their keys. It returns the key at which the next reply begins, or nil after
	// a part's last. It gets no key twice. An error ends the run.
	Take func(part *Part, node string, reply *Reply) (next []byte, _ error)
	// AnyOrder lets Take get the replies of one node ahead of another's, so that a part with many does not hold the other nodes up.
	AnyOrder bool
	// Failed hears why the first unfinished part has failed, and for how long there have only been failures. An error ends the run.
	Failed func(part *Part, err error, lasted time.Duration) error
	// Unwanted, if set, reports whether a part is no longer needed, which it must then stay.
	Unwanted func(*Part) bool
	// Fatal, if set, gets each error that would end the run at once. It may make the part unwanted and return nil.
	Fatal func(*Error) error
}

// A piece is a part that lies in one shard.
type piece[Request, Reply any] struct {
	Part
	number int                   // of the part that it comes from
	call   *call[Request, Reply] // nil if the keys have no shard
	weight int
}

func (p *piece[Request, Reply]) before(o *piece[Request, Reply]) bool {
	return cmp.Or(cmp.Compare(p.number, o.number), bytes.Compare(p.Want.Start, o.Want.Start)) < 0
}

type run[Request, Reply any] struct {
	Work[Request, Reply]
	leader   jobs.Leader
	tasks    parallel.Tasks
	pieces   *btree.BTreeG[*piece[Request, Reply]]
	weight   int
	failing  time.Time                        // of the first failure since the last reply
	calls    map[string]*call[Request, Reply] // the latest to each node
	answered parallel.Signal                  // some call has a reply
	triedAll bool                             // every node has been asked to try the store
}

// Run does some work on parts. It tries each again until Failed gives up, but fails at once with a node's error of the
// code DataLoss, or with [ErrTableChanged]. A node may do a part's work more than once, and with other bounds each time.
func Run[Request, Reply any](ctx context.Context, leader jobs.Leader, parts iter.Seq2[Part, error], work Work[Request, Reply]) error {
	r := &run[Request, Reply]{Work: work, leader: leader, pieces: btree.NewG(16, (*piece[Request, Reply]).before), calls: map[string]*call[Request, Reply]{}, answered: parallel.NewSignal()}
	defer r.Store.RequireOfLeaders()()
	defer r.tasks.Wait()
	ctx, r.tasks.Cancel = context.WithCancel(ctx)
	defer r.tasks.Cancel()
	defer context.AfterFunc(leader.Context(), r.tasks.Cancel)()
	number := 0
	for part, err := range parts {
		if number++; err == nil {
			err = r.send(ctx, number, part)
		}
		for err == nil && r.weight > mostAhead {
			err = r.finishFirst(ctx)
		}
		if err != nil {
			return err
		}
	}
	for r.pieces.Len() > 0 {
		if err := r.finishFirst(ctx); err != nil {
			return err
		}
	}
	return nil
}

// send divides a part among the shards, and queues each piece for the likeliest leader.
func (r *run[Request, Reply]) send(ctx context.Context, number int, part Part) error {
	type place struct {
		keys.Span
		node string
	}
	if r.unwanted(&part) {
		return nil
	}
	var places []place
	var table *pb.TableRecord
	var revision uint64
	rest := keys.RangeSpan(part.Table, part.Want.Start, part.Want.End)
	broken := r.Store.Broken()
	r.leader.Read(func(v *health.View) {
		if table, revision = v.Table(part.Table), v.Revision(); part.Table == 0 {
			if nodes := Readers(v.Usable(), broken); len(nodes) > 0 {
				places, rest.Start = []place{{rest, nodes[rand.N(len(nodes))].Name}}, rest.End
			}
			return
		}
		for s := range v.ShardsIn(rest) {
			if !s.Span().Contains(rest.Start) {
				return
			}
			leader, _ := v.Leader(s)
			places = append(places, place{rest.Intersect(s.Span()), cmp.Or(leader, s.Member(s.Leader)).GetNode()})
			rest.Start = s.End
		}
	})
	if part.Table != 0 && (table == nil || table.Version > part.Version) {
		return r.fatal(&Error{part, ErrTableChanged})
	}
	if bytes.Compare(rest.Start, rest.End) < 0 {
		places = append(places, place{Span: rest})
	}
	for _, at := range places {
		p := &piece[Request, Reply]{Part: part.within(at.Within(part.Table)), number: number}
		p.weight = 1 + len(p.Want.Files) + len(p.Want.Slices) + len(p.Was.Files) + len(p.Was.Slices)
		r.pieces.ReplaceOrInsert(p)
		if r.weight += p.weight; at.node == "" {
			continue
		}
		m := &pb.TablePart{
			Table: p.Table, Version: p.Version, MinRevision: table.GetMinRevision(), AsOf: revision,
			Start: p.Want.Start, End: p.Want.End, Want: p.Want.Entries(), Baseline: p.Baseline,
		}
		if p.Baseline != 0 {
			m.Was = p.Was.Entries()
		}
		c := r.calls[at.node]
		if c == nil || p.before(c.pieces[len(c.pieces)-1]) { // it could not be answered in its turn
			c = r.open(ctx, at.node)
		}
		p.call, c.pieces = c, append(c.pieces, p)
		c.queue(r.Request(&p.Part, m))
	}
	return nil
}

// Readers returns the nodes whose paths to a store are not among the broken ones, or all if there is none.
func Readers(nodes []*pb.NodeRecord, broken []string) []*pb.NodeRecord {
	if able := slices.DeleteFunc(slices.Clone(nodes), func(n *pb.NodeRecord) bool { return slices.Contains(broken, n.Name) }); len(able) > 0 {
		return able
	}
	return nodes
}

// An Error says which part has ended a run.
type Error struct {
	Part
	Err error
}

func (e *Error) Error() string { return status.Convert(e.Err).Message() }
func (e *Error) Unwrap() error { return e.Err }

func (r *run[Request, Reply]) unwanted(p *Part) bool { return r.Unwanted != nil && r.Unwanted(p) }

func (r *run[Request, Reply]) fatal(err *Error) error {
	if r.Fatal == nil {
		return err
	}
	return r.Fatal(err)
}

// finishFirst takes replies until a piece is finished or unwanted.
func (r *run[Request, Reply]) finishFirst(ctx context.Context) error {
	for tries := 0; r.pieces.Len() > 0; {
		p, _ := r.pieces.Min()
		if r.unwanted(&p.Part) {
			return r.resend(ctx, p)
		}
		p, reply, err := r.receive(p)
		if err == nil && r.unwanted(&p.Part) {
			return r.resend(ctx, p)
		} else if err == nil {
			r.failing, tries = time.Time{}, 0
			next, err := r.Take(&p.Part, p.call.node, reply)
			if err != nil {
				return err
			} else if len(next) == 0 {
				r.forget(p)
				return nil
			}
			p.Want.Start, p.Was.Start = next, next // it keeps its place
			continue
		}
		if r.failing.IsZero() {
			r.failing = time.Now()
		}
		if err := r.judge(ctx, p, err, time.Since(r.failing)); err != nil {
			return err
		} else if !r.unwanted(&p.Part) && !parallel.Sleep(ctx, retryBackoff.After(tries)) {
			return ctx.Err()
		} else if err := r.resend(ctx, p); err != nil {
			return err
		}
		tries++
	}
	return nil
}

// resend ends the call of which a piece is the first, and sends what is left of it anew.
func (r *run[Request, Reply]) resend(ctx context.Context, first *piece[Request, Reply]) error {
	left := []*piece[Request, Reply]{first}
	if first.call != nil {
		left = slices.Clone(first.call.pieces)
	}
	for _, p := range left {
		r.forget(p)
	}
	for _, p := range left {
		if err := r.send(ctx, p.number, p.Part); err != nil {
			return err
		}
	}
	return nil
}

// judge returns nil if a piece that has failed is to be tried again.
func (r *run[Request, Reply]) judge(ctx context.Context, p *piece[Request, Reply], err error, lasted time.Duration) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s := status.Convert(err)
	if err = errors.New(s.Message()); p.call != nil {
		if lasted >= slowReply || s.Code() == codes.Unknown { // a node gives a store's error no code
			r.suspect(p.call.node)
		}
		err = fmt.Errorf("on %s: %w", p.call.node, err)
	}
	if s.Code() == codes.DataLoss {
		return r.fatal(&Error{p.Part, status.Error(codes.DataLoss, err.Error())})
	}
	return r.Failed(&p.Part, err, lasted) // a fence shows in the catalog, which send looks at
}

// forget removes a piece, which is the first of its call, and ends that call if it has no other.
func (r *run[Request, Reply]) forget(p *piece[Request, Reply]) {
	r.pieces.Delete(p)
	r.weight -= p.weight
	if c := p.call; c != nil {
		if c.pieces[0], c.pieces = nil, c.pieces[1:]; len(c.pieces) == 0 {
			if c.end(nil); r.calls[c.node] == c {
				delete(r.calls, c.node)
			}
		}
	}
}
