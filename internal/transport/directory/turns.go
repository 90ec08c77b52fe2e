package directory

import (
	"cmp"
	"context"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// plainCost is the most patterns, and bytes of their wildcards, in a selection that is not costly.
const plainCost = 128

// A turn is held by one piece of work at a time.
type turn chan struct{}

// isCostly reports whether patterns may take far longer than a call to compile, or than a table's listing to match against its name.
func isCostly(patterns []string) bool {
	cost := len(patterns)
	for _, pattern := range patterns[:min(cost, plainCost)] {
		cost += len(backup.WildPart(pattern))
	}
	return cost > plainCost
}

// inTurn runs some work on a selection. A role's costly selections take turns, by table and by pattern, so they
// use one core together, hold up no plain ones, and stop when their calls end.
func (s *Server) inTurn(ctx context.Context, selected selection, work func(selection) error) error {
	if !selected.costly {
		return work(selected)
	}
	shared, held := s.costly[rpc.Caller(ctx).Role], false
	pass := func() {
		if held {
			<-shared
		}
		held = false
	}
	defer pass()
	selected.awaitTurn = func() bool {
		pass()
		select {
		case shared <- struct{}{}:
			held = true
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	selected.globs = selected.globs.Interruptible(selected.awaitTurn)
	var err error
	if selected.awaitTurn() {
		err = work(selected)
	}
	// Once ctx has ended, the work may have seen only some of the tables.
	return cmp.Or(status.FromContextError(ctx.Err()).Err(), err)
}
