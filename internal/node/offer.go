package node

import (
	"context"
	"errors"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const datalessNote = "the disk had no room for the writes that the replica missed, so it holds only the log"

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
	status := r.status()
	if lease != nil {
		held, _ = lease.Stored(state.Span) // a copy that cannot be measured is not counted on
	} else if status.Dataless || r.unfinished.Load() != nil {
		held = r.n.remnants.stored(state.Span)
	}
	usage := r.n.usage()
	switch most, ok := allowance(offer, held, usage); {
	case ok && most > usage.Room(space.Writes):
		return r.stage(ctx, stored, io.LimitReader(body, most), space.All) // the size was only an estimate
	case offer.Dataless && !ok && offer.Size > usage.Room(r.snapshotLimit()) && r.mayBecomeDataless(status):
		_, err := r.inTheWay(state.Span, state) // a parent that has yet to split this shard off would break
		return replication.DatalessStaged(r.keepAll), err
	case offer.Optional && !ok:
		return nil, errFreesNoRoom
	}
	return r.Stage(ctx, stored, body)
}

// mayBecomeDataless reports whether the replica could start over at once, without its absent member. Its shard's reads
// depend on that. A late replica keeps its log, which brings the backup up to date.
func (r *replica) mayBecomeDataless(status replication.Status) bool {
	r.n.mu.RLock()
	defer r.n.mu.RUnlock()
	return r.n.named(r.shard) == r && r.n.host.Proven() && (!status.LogOnly || status.Dataless)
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
