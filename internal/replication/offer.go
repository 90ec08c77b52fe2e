package replication

import (
	"context"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A full member that has missed a command that grows also misses all later ones, even those that would free its disk.
// A snapshot gives it their outcome alone. So the leader offers it one after such commands, and describes each
// snapshot for a voter well enough that the receiving machine can tell whether it is worth the room.

const (
	// firstOffer is how many beats an offer waits, so that one serves many commands.
	firstOffer = 4
	// offerTries is how often a snapshot is offered after a command that may have freed room.
	offerTries = 8
)

// An Offer describes a snapshot for a voter.
type Offer struct {
	// Size is about how many bytes it takes on disk.
	Size int64
	// Needed is whether the group can commit nothing until this member has caught up.
	Needed bool
	// Optional is whether it is sent only in case it frees room.
	Optional bool
	// Dataless is whether the member is Needed, and may answer with a DatalessStaged.
	Dataless bool
}

// A SizedMachine can catch up while its disk is full. Its images are SizedImages.
type SizedMachine interface {
	Machine
	// StageOffer is Stage for a snapshot that comes with an Offer.
	StageOffer(ctx context.Context, state []byte, body io.Reader, offer Offer) (Staged, error)
	// TakeRoom reports whether the disk can store so many more bytes of commands, and if so sets room aside.
	// They are needed if an earlier leader has left them uncommitted, so that the group can neither withdraw them nor do without them.
	TakeRoom(bytes int64, needed bool) bool
	// ReturnRoom follows TakeRoom once those commands have been stored or thrown away, and the committed ones applied.
	ReturnRoom(bytes int64)
}

// A SizedImage is an Image that can estimate its Offer.Size.
type SizedImage interface {
	Image
	Size(ctx context.Context) (int64, error)
}

// noteAccepted has a leader offer snapshots if a command may free room on a member that will not get it.
func (r *replica) noteAccepted(command []byte) {
	for _, f := range r.leadership.followers {
		if f.skipped && !r.host.config.Grows(command) {
			f.offers = offerTries
		}
	}
}

// offerSnapshots sends the offers that are due.
func (r *replica) offerSnapshots() {
	l := r.leadership
	_, sized := r.machine.(SizedMachine)
	owed := func(s *wire.Seat) bool {
		f := l.of(s.Id)
		return sized && isVoter(s) && f.skipped && (f.offers > 0 || f.logFull) && r.live(s.Id)
	}
	if !slices.ContainsFunc(r.roster().Seats, owed) {
		l.offer = alarm{}
	} else if r.rings(&l.offer, func() time.Duration { return r.host.span(firstOffer) }) {
		for _, s := range r.roster().Seats {
			if f := l.of(s.Id); owed(s) && f.cancelSnapshot == nil {
				f.offers--
				r.beginSnapshot(s.Id)
			}
		}
	}
}

// describeOffer returns a leader's offer to a member, without its size, or nil if that is no voter.
func (r *replica) describeOffer(to uint64) *wire.Offer {
	if _, sized := r.machine.(SizedMachine); !sized || !isVoter(r.seat(to)) {
		return nil
	}
	helps := func(s *wire.Seat) bool {
		return s.Id != to && r.live(s.Id) && !r.leadership.of(s.Id).absent && !r.outOfLog(s)
	}
	f, needed := r.leadership.of(to), !hasQuorum(r.roster(), raft.None, helps)
	return &wire.Offer{Needed: needed, Optional: f.skipped && !f.logFull, Dataless: needed && f.Match < r.log.applied && r.heldBesides(to)}
}

// sizeOffer completes a header's offer.
func sizeOffer(ctx context.Context, header *wire.SnapshotHeader, image Image) (err error) {
	if sized, ok := image.(SizedImage); ok && header.Offer != nil {
		header.Offer.Size, err = sized.Size(ctx)
	}
	return err
}

// stage has a machine stage a snapshot.
func stage(ctx context.Context, m Machine, header *wire.SnapshotHeader, body io.Reader) (Staged, error) {
	if sized, ok := m.(SizedMachine); ok && header.Offer != nil {
		return sized.StageOffer(ctx, header.State, body, Offer{header.Offer.Size, header.Offer.Needed, header.Offer.Optional, header.Offer.Dataless})
	}
	return m.Stage(ctx, header.State, body)
}
