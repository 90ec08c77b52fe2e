package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// A created table's shard stores that the table exists: its trace. Each order outdates the shard's
// last one, so with an order for each create, a steady flow of them would let none be completed.
// Instead the creates that arrive during one order share the next.

// A traceRequest asks for a table's trace to be ordered. ordered has room for the outcome.
type traceRequest struct {
	table   uint64
	ordered chan error
}

// traceTable ends a create by waiting until the table would outlast the loss of the catalog.
func (l *leader) traceTable(ctx context.Context, r *api.ChangeTableRequest) error {
	wait, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	request := traceRequest{table: l.answer(r.Token).GetTable(), ordered: make(chan error, 1)}
	select {
	case l.traces <- request:
	case <-l.ctx.Done():
		return context.Canceled
	}
	if err := <-request.ordered; err != nil {
		return err
	}
	if l.await(wait, func() bool { return !l.view.Tracing(request.table) }) == nil {
		return nil
	}
	if ctx.Err() != nil || l.ctx.Err() != nil {
		return context.Canceled
	}
	return l.giveUpChange(r, fmt.Errorf("the shard of table %q cannot commit; `longshore shards` says why", r.Name))
}

// orderTraces answers traceRequests until the spell ends.
func (l *leader) orderTraces() {
	for l.ctx.Err() == nil {
		requests := l.nextTraces()
		var commands []*pb.Command
		for _, r := range requests {
			commands = append(commands, &pb.Command{Kind: &pb.Command_TraceTable{TraceTable: r.table}})
		}
		var err error
		for _, entry := range entries(commands) {
			if err == nil {
				err = l.propose(entry...)
			}
		}
		for _, r := range requests {
			r.ordered <- err
		}
		// The next traces are ordered even if the shard is down, well before their creates give up.
		wait, cancel := context.WithTimeout(l.ctx, changePatience/3)
		_ = l.await(wait, func() bool {
			return !slices.ContainsFunc(requests, func(r traceRequest) bool { return l.view.Tracing(r.table) })
		})
		cancel()
	}
}

// nextTraces waits for a request, and returns it with all the others that are waiting. It returns none once the spell ends.
func (l *leader) nextTraces() (requests []traceRequest) {
	select {
	case r := <-l.traces:
		requests = append(requests, r)
	case <-l.ctx.Done():
		return nil
	}
	for {
		select {
		case r := <-l.traces:
			requests = append(requests, r)
		default:
			return requests
		}
	}
}
