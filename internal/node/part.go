package node

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/names"
)

// readPart is compare.Server.Read. It makes a client's checks, but goes by the table's id, so it reads hidden tables too.
func (n *node) readPart(ctx context.Context, part *pb.TablePart, use func(shard uint64, lease *engine.Lease) error) error {
	span := part.Span()
	t, err := n.target(ctx, names.Table{ID: part.Table, Version: part.Version, MinRevision: part.MinRevision, AsOf: part.AsOf}, part.Start)
	if err == nil {
		err = t.catchUp(ctx, span)
	}
	if err == nil {
		err = t.replica.read(t.key, part.Version, func(state *shard.State, lease *engine.Lease) error {
			if bytes.Compare(span.End, state.Span.End) > 0 {
				return shard.ErrOutside
			} else if damage := t.replica.unreadable.Load(); damage != nil { // a comparison may skip the files that it takes to be equal
				return api.Errorf(api.Reason_REASON_UNAVAILABLE, "shard %d is damaged: %s", t.replica.shard, *damage)
			}
			return use(t.replica.shard, lease)
		})
	}
	if errors.Is(err, shard.ErrFenced) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return n.failure(err)
}

// holdsPart is compare.Server.Holds. A follower will do: it applies a fence after every write that the fence lets through.
func (n *node) holdsPart(part *pb.TablePart, lease *engine.Lease, fenced bool) (holds bool) {
	span := part.Span()
	n.mu.RLock()
	r := n.holders.of(span.Start)
	if n.mu.RUnlock(); r == nil || r.fault.Load() != nil {
		return false
	}
	_ = r.read(span.Start, part.Version, func(state *shard.State, own *engine.Lease) error {
		holds = own == lease && bytes.Compare(span.End, state.Span.End) <= 0 && (!fenced || errors.Is(state.Admit(span.Start, part.Version-1), shard.ErrFenced))
		return nil
	})
	return holds
}
