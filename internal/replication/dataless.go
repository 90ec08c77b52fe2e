package replication

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A group may need a member that has no room for what it has missed. It could then commit nothing, not even the commands that
// free room. Such a member takes a snapshot's position without its data, and is called dataless. It holds only the log
// from there on (logonly.go), and asks for a snapshot until one fits.
//
// Invariant: two other members held that position with their data. So one lost disk still leaves a copy of the data, and of
// each later entry that was committed. The leader is one of the two, and must have heard that from the other.

// These are the first formats of the data folder that may hold such a replica, and what noteAhead stores.
const datalessFormat, aheadFormat = 5, 7

// allowsFormat reports whether the host may store what a format of the data folder has added.
func (c *Config) allowsFormat(format uint32) bool { return c.Format == nil || c.Format() >= format }

// ErrDataless stops a replica that has just become dataless. Its owner calls Group.Reload.
var ErrDataless = errors.New("it has no room for its data, and starts again with the log alone")

// A DatalessStaged is what StageOffer returns in place of a snapshot's data, where Offer.Dataless allows. It is a Keep for
// the replica's own data, which stays as it is.
type DatalessStaged func(b *pebble.Batch, commands iter.Seq[[]byte]) error

// Install implements Staged.
func (DatalessStaged) Install(uint64) error { return ErrDataless }

// Discard implements Staged.
func (DatalessStaged) Discard() {}

func (l *raftLog) dataless() bool { return l.record.Dataless }

// A holder is what a replica has heard of another member.
type holder struct {
	id, index   uint64
	notDataless bool // by its last message
}

func (r *replica) holder(id uint64) *holder {
	i := slices.IndexFunc(r.holders, func(h holder) bool { return h.id == id })
	if i < 0 {
		r.holders = append(slices.DeleteFunc(r.holders, func(h holder) bool { return r.seat(h.id) == nil }), holder{id: id})
		i = len(r.holders) - 1
	}
	return &r.holders[i]
}

// noteHolder records how far another member holds the committed entries, and whether it has its data.
func (r *replica) noteHolder(id, index uint64, logOnly bool) {
	h := r.holder(id)
	if h.index = max(h.index, index); logOnly {
		h.index = 0
	}
}

// noteAhead comes before a new commit index is set. If some member lacks entries that a voter holds with its data, that voter is
// stored with the index. It may be gone after a restart, which is when heldBesides needs it.
func (r *replica) noteAhead(commit uint64) {
	if _, sized := r.machine.(SizedMachine); !sized || !r.host.config.allowsFormat(aheadFormat) {
		return
	}
	if r.leadership != nil {
		r.refreshProgressAt(commit)
	}
	r.log.ahead = holder{}
	for _, h := range r.holders {
		if h.index > max(r.matchedByAll, r.log.ahead.index) && isVoter(r.seat(h.id)) {
			r.log.ahead = holder{id: h.id, index: h.index}
		}
	}
}

// spareUpTo returns how far the log may be cut, however long it is. Beside a voter that is or may be dataless, another has the only
// other copy of the data, and must catch up from the log: a damaged leader can send no snapshot, and a crash in its install leaves no copy.
func (r *replica) spareUpTo() uint64 {
	var held uint64
	var inDoubt bool
	for _, s := range r.roster().GetSeats() {
		if s.Id != r.id && isVoter(s) {
			h := r.holder(s.Id)
			held, inDoubt = max(held, h.index), inDoubt || !h.notDataless
		}
	}
	if inDoubt {
		return held
	}
	return math.MaxUint64
}

// heldBesides reports whether a voter other than the leader and the given one has all that the leader has applied, with its data.
func (r *replica) heldBesides(id uint64) bool {
	return slices.ContainsFunc(r.holders, func(h holder) bool { return h.id != id && isVoter(r.seat(h.id)) && h.index >= r.log.applied })
}

// becomeDataless is install for a DatalessStaged.
func (r *replica) becomeDataless(keep DatalessStaged, successor *wire.Record, hard hardState) {
	r.syncData()
	r.write(pebble.Sync, func(b *pebble.Batch) {
		must(keep(b, r.log.unrecordedCommands))
		r.log.truncate(b, r.log.last().index)
		r.log.restart(successor, hard)
		r.log.record.LogOnly, r.log.record.Dataless = true, true
		r.log.putRecord(b)
	})
	r.logger().Warn("there is no room for what the replica has missed, so it goes on with the log alone")
	r.arrived.staged, r.handedOn = nil, r.recoveredSoFar()
	must(ErrDataless)
}

// outgrowsRoom reports whether a replica must refuse a client's command, since it may not cut its log and that has taken its
// share of the free space. That is all of a dataless replica's log, and the part of its leader's that spareUpTo keeps.
func (r *replica) outgrowsRoom(command []byte) bool {
	machine, keyed := r.machine.(KeyedMachine)
	limit, kept := max(r.host.room(), smallBacklog), r.log.bytes+itemOverhead*int64(len(r.log.slots))
	if kept <= limit || !keyed || len(command) == 0 {
		return false
	}
	if !r.log.dataless() && (!r.leadsADatalessMember() || r.log.bytesAfter(min(r.spareUpTo(), r.log.last().index)) <= limit) {
		return false
	}
	keys, _ := machine.KeysOf(command)
	return len(keys) > 0
}

// outgrowsNeededLog returns the node of a dataless member that a leader needs, and that is about to refuse a client's command by
// outgrowsRoom. The command would then wait, and hold up all others. That member's log has at least what spareUpTo keeps.
func (r *replica) outgrowsNeededLog(command []byte) (node string) {
	machine, keyed := r.machine.(KeyedMachine)
	if !keyed || len(command) == 0 || !r.leadsADatalessMember() {
		return ""
	}
	kept := r.log.bytesAfter(min(r.spareUpTo(), r.log.last().index))
	for _, s := range r.roster().Seats {
		limit := max(r.roomAt(s.Id), smallBacklog) * 7 / 8 // its room shrinks before the leader hears of that
		if kept > limit && r.leadership.of(s.Id).dataless && r.describeOffer(s.Id).GetNeeded() {
			node = s.Node
		}
	}
	if keys, _ := machine.KeysOf(command); len(keys) == 0 {
		return ""
	}
	return node
}

func (r *replica) leadsADatalessMember() bool {
	return r.leadership != nil && slices.ContainsFunc(r.roster().Seats, func(s *wire.Seat) bool { return isVoter(s) && r.leadership.of(s.Id).dataless })
}
