package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const datalessNote = "the disk had no room for the writes that the replica missed, so it holds only the log"

var (
	errFreesNoRoom = errors.New("the snapshot would free no room")
	errTooLarge    = fmt.Errorf("%w: the snapshot does not fit", engine.ErrDiskFull)
)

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
	} else if r.status().Dataless || r.unfinished.Load() != nil {
		held = r.n.remnants.stored(state.Span)
	}
	staged, err := r.stageIfItFits(ctx, stored, body, offer, held)
	if offer.Dataless && errors.Is(err, engine.ErrDiskFull) && r.isNamed() {
		_, err := r.inTheWay(state.Span, state) // a parent that has yet to split this shard off would break
		return replication.DatalessStaged(r.keepAll), err
	}
	return staged, err
}

// stageIfItFits stages a snapshot that replaces so many held bytes. If the estimate or the try finds too little room, it fails with engine.ErrDiskFull.
func (r *replica) stageIfItFits(ctx context.Context, stored []byte, body io.Reader, offer replication.Offer, held int64) (replication.Staged, error) {
	usage := r.n.usage()
	switch most, ok := allowance(offer, held, usage); {
	case ok && most > usage.Room(space.Writes):
		allowed := &io.LimitedReader{R: body, N: most} // the size was only an estimate
		staged, err := r.stage(ctx, stored, allowed, space.All)
		if errors.Is(err, io.ErrUnexpectedEOF) && allowed.N == 0 {
			return nil, errTooLarge
		}
		return staged, err
	case offer.Dataless && !ok && offer.Size > usage.Room(r.snapshotLimit()):
		return nil, errTooLarge
	case offer.Optional && !ok:
		return nil, errFreesNoRoom
	}
	return r.Stage(ctx, stored, body)
}

// isNamed reports whether the replica is the one that its shard's record names.
func (r *replica) isNamed() bool {
	r.n.mu.RLock()
	defer r.n.mu.RUnlock()
	return r.n.named(r.shard) == r
}

// keepAll makes a remnant of a replica that is becoming dataless, or installs a snapshot.
func (r *replica) keepAll(b *pebble.Batch, commands iter.Seq[[]byte]) error {
	state := r.state.Load()
	if state == nil {
		return nil
	}
	r.noteLogEnd()
	return r.storeRemnant(b, state.Span.Start, commands)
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
