package node

import (
	"context"
	"errors"
	"io"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/space"
)

var errFreesNoRoom = errors.New("the snapshot would free no room")

// Size implements replication.SizedImage.
func (i image) Size(ctx context.Context) (int64, error) { return i.StagedSize(ctx) }

// StageOffer implements replication.SizedMachine.
func (r *replica) StageOffer(ctx context.Context, stored []byte, body io.Reader, offer replication.Offer) (replication.Staged, error) {
	state, err := shard.Unmarshal(stored)
	if err != nil {
		return nil, err
	}
	r.mu.RLock()
	lease := r.lease
	r.mu.RUnlock()
	var held int64
	if lease != nil {
		held, _ = lease.Stored(state.Span) // a copy that cannot be measured is not counted on
	}
	usage := r.n.usage()
	switch most, ok := allowance(offer, held, usage); {
	case ok && most > usage.Room(space.Writes):
		return r.stage(ctx, stored, io.LimitReader(body, most), space.All) // the size was only an estimate
	case offer.Optional && !ok:
		return nil, errFreesNoRoom
	}
	return r.Stage(ctx, stored, body)
}

// allowance returns how many bytes a snapshot may take however full the disk is, and whether the offered one is within that.
// It must leave the disk emptier than the held bytes that it replaces or, if its group needs it, below space.CatchUp.
// It arrives beside them, and leaves half of the free space to the logs.
func allowance(offer replication.Offer, held int64, disk space.Usage) (most int64, ok bool) {
	const framing = 64 << 10
	most = held
	least := held/32 + 2*framing // a gain that errors of the estimate do not explain
	if offer.Needed {
		most, least = held+disk.Room(space.CatchUp)+framing, 0
	}
	return min(most, disk.Free()/2), offer.Size+least <= most && offer.Size <= disk.Free()/2
}
