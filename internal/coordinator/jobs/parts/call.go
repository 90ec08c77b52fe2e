package parts

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
)

// lateReply is far longer than a part takes on a node that is well.
const lateReply = 30 * time.Second

var (
	errNoLeader = errors.New("its shard has no leader")
	errDeposed  = errors.New("it does not answer, and no longer leads the shard")
)

// A call is one stream to a node.
type call[Request, Reply any] struct {
	node   string
	pieces []*piece[Request, Reply] // those that are unfinished, in order
	ctx    context.Context
	end    context.CancelCauseFunc

	opened chan struct{} // closed once the next two are set
	stream grpc.BidiStreamingClient[Request, Reply]
	err    error

	mu     sync.Mutex
	unsent []*Request
	queued parallel.Signal
}

// open begins a call, which becomes the node's latest. It does not wait.
func (r *run[Request, Reply]) open(ctx context.Context, node string) *call[Request, Reply] {
	ctx, end := context.WithCancelCause(ctx)
	ctx, conn, release := r.leader.Reach(ctx, node)
	c := &call[Request, Reply]{node: node, ctx: ctx, end: end, opened: make(chan struct{}), queued: parallel.NewSignal()}
	r.calls[node] = c
	r.tasks.Go(func() {
		defer release()
		c.stream, c.err = r.Open(ctx, conn)
		close(c.opened)
		c.sendAll()
		<-ctx.Done()
	})
	return c
}

func (c *call[Request, Reply]) queue(request *Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(c.unsent, request)
	c.queued.Send()
}

// sendAll sends requests until the call ends. receive has the cause of any failure.
func (c *call[Request, Reply]) sendAll() {
	for err := c.err; err == nil; {
		select {
		case <-c.queued:
		case <-c.ctx.Done():
			return
		}
		c.mu.Lock()
		requests := c.unsent
		c.unsent = nil
		c.mu.Unlock()
		for i := 0; i < len(requests) && err == nil; i++ {
			err = c.stream.Send(requests[i])
		}
	}
}

// receive returns a piece's next reply. A node whose disk hangs still answers on the network, but loses the lead of its
// shards. So the call is given up if the reply is late and another node leads.
func (r *run[Request, Reply]) receive(p *piece[Request, Reply]) (reply *Reply, err error) {
	c, table, key := p.call, p.Table, keys.Encode(p.Table, p.Want.Start)
	if c == nil {
		return nil, errNoLeader
	}
	received := make(chan struct{})
	defer close(received)
	defer time.AfterFunc(lateReply, func() {
		for ticks := time.Tick(time.Second); table == 0 || !r.ledByAnother(key, c.node); {
			select {
			case <-ticks:
			case <-received:
				return
			}
		}
		c.end(errDeposed)
	}).Stop()
	<-c.opened
	if err = c.err; err == nil {
		reply, err = c.stream.Recv()
	}
	if err != nil {
		err = cmp.Or(context.Cause(c.ctx), err)
	}
	return reply, err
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
