package parts

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
)

const (
	// After slowReply, a node's path to the store is tested.
	slowReply = 3 * time.Second
	// lateReply is far longer than a part takes on a node that is well.
	lateReply = 30 * time.Second
)

var (
	errNoLeader = errors.New("its shard has no leader")
	errNoStore  = errors.New("it cannot reach the store")
	errDeposed  = errors.New("it does not answer, and no longer leads the shard")
)

// A call is one stream to a node.
type call[Request, Reply any] struct {
	node   string
	pieces []*piece[Request, Reply] // those that are unfinished, in order
	ctx    context.Context
	end    context.CancelCauseFunc

	// replies has the next one. It is closed once err is set.
	replies chan *Reply
	err     error

	mu     sync.Mutex
	unsent []*Request
	queued parallel.Signal
}

// open begins a call, which becomes the node's latest. It does not wait.
func (r *run[Request, Reply]) open(ctx context.Context, node string) *call[Request, Reply] {
	ctx, end := context.WithCancelCause(ctx)
	ctx, conn, release := r.leader.Reach(ctx, node)
	c := &call[Request, Reply]{node: node, ctx: ctx, end: end, replies: make(chan *Reply, 1), queued: parallel.NewSignal()}
	r.calls[node] = c
	r.tasks.Go(func() {
		defer release()
		r.converse(c, conn)
		<-ctx.Done()
	})
	return c
}

// converse sends a call's requests and receives its replies, until it fails.
func (r *run[Request, Reply]) converse(c *call[Request, Reply], conn grpc.ClientConnInterface) {
	defer close(c.replies)
	c.err = context.Canceled // if it panics
	stream, err := r.Open(c.ctx, conn)
	if err == nil {
		r.tasks.Go(func() { c.sendAll(stream) })
		err = c.receiveAll(stream, r.answered)
	}
	c.err = cmp.Or(context.Cause(c.ctx), err)
}

func (c *call[Request, Reply]) receiveAll(stream grpc.BidiStreamingClient[Request, Reply], answered parallel.Signal) error {
	for {
		reply, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case c.replies <- reply:
			answered.Send()
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}

func (c *call[Request, Reply]) queue(request *Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(c.unsent, request)
	c.queued.Send()
}

// sendAll sends requests until the call ends. receive has the cause of any failure.
func (c *call[Request, Reply]) sendAll(stream grpc.BidiStreamingClient[Request, Reply]) {
	for err := error(nil); err == nil; {
		select {
		case <-c.queued:
		case <-c.ctx.Done():
			return
		}
		var requests []*Request
		parallel.Locked(&c.mu, func() { requests, c.unsent = c.unsent, nil })
		for i := 0; i < len(requests) && err == nil; i++ {
			err = stream.Send(requests[i])
		}
	}
}

// receive returns the first piece's next reply or failure. If the work is in any order, that of another call may come instead.
//
// A node whose disk hangs, or that cannot reach the store, still answers on the network, but loses the lead of its shards. So the
// call is given up once another node leads, if the reply is late or the path is known to be broken.
func (r *run[Request, Reply]) receive(first *piece[Request, Reply]) (*piece[Request, Reply], *Reply, error) {
	c, key := first.call, keys.Encode(first.Table, first.Want.Start)
	if c == nil {
		return first, nil, errNoLeader
	}
	for began, slow := time.Now(), time.After(slowReply); ; {
		var answered parallel.Signal
		if r.AnyOrder {
			for _, other := range r.calls { // in a random order, so that none starves
				if len(other.replies) > 0 {
					return other.pieces[0], <-other.replies, nil
				}
			}
			answered = r.answered
		}
		select {
		case reply, ok := <-c.replies:
			if !ok {
				return first, nil, c.err
			}
			return first, reply, nil
		case <-answered:
		case <-slow:
			slow = time.After(slowReply)
			switch cut := r.suspect(c.node); {
			case first.Table == 0 && cut:
				c.end(errNoStore)
			case first.Table != 0 && (cut || time.Since(began) >= lateReply) && r.ledByAnother(key, c.node):
				c.end(errDeposed)
			}
		}
	}
}

// suspect has a node's path to the store tested, and reports whether it has failed already. One broken path makes others likely.
func (r *run[Request, Reply]) suspect(node string) (cut bool) {
	r.Store.Suspect(node, 0)
	cut = slices.Contains(r.Store.Broken(), node)
	if cut && !r.triedAll {
		r.triedAll = true
		r.Store.Try()
	}
	return cut
}

func (r *run[Request, Reply]) ledByAnother(key []byte, node string) bool {
	return jobs.Get(r.leader, func(v *health.View) bool {
		for s := range v.ShardsIn(keys.Around(key)) {
			leader, _ := v.Leader(s)
			return leader != nil && leader.Node != node
		}
		return true
	})
}
