package replication

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file keeps commands that take disk space (Config.Grows) away from hosts whose disks are
// full (Config.Full). Such a host still votes, confirms reads and stores all other commands.
//
//   - While the members with room make a majority, the group goes on without the full ones. A full
//     leader hands over. A leader stops replicating to a full member at the first command that grows,
//     and offers it snapshots instead (offer.go).
//   - Otherwise the leader refuses commands that grow, and replicates the rest to everyone. A full member
//     takes what it has missed as far as its machine has room.
//
// A member that holds only the log counts as full once that is at its limit (logonly.go), until it has its data.
//
// All of this only delays messages or refuses proposals, so a wrong or late flag is never unsafe.

// fullCheckBytes is how much a host appends to its logs between two looks at its disk, besides one every beat.
const fullCheckBytes = 256 << 10

var errLogFull = fmt.Errorf("a replica that has yet to get its data can log no more writes: %w", ErrBusy)

// DiskFullError says that a command certainly had no effect, because it needs room on disks that are full.
type DiskFullError struct {
	Nodes []string
	// HandingOver is set if the group can go on without those nodes, once another member leads.
	HandingOver bool
}

func (e *DiskFullError) Error() string {
	return fmt.Sprintf("the disk is nearly full on %s", strings.Join(e.Nodes, " and "))
}

// judgeRoom asks the owner whether the disk is full, and tells the peers of a change at once.
func (h *Host) judgeRoom() {
	if h.config.Full == nil {
		return
	}
	full := h.config.Full()
	if h.full.Swap(full) == full {
		return
	}
	h.config.Log.Warn("the disk's room for client writes has changed", "full", full)
	h.greet()
}

func (h *Host) noteAppended(entries []*raftpb.Entry) {
	for _, entry := range entries {
		h.uncompacted.Add(weigh(entry.Data))
		if h.appended.Add(weigh(entry.Data)) >= fullCheckBytes {
			h.appended.Store(0)
			h.judgeRoom()
		}
	}
}

// setFullLocked records whether the peer's disk is full, and has the groups act on a change.
func (p *peer) setFullLocked(full bool) {
	if p.full.Swap(full) != full {
		p.wakeWatchersLocked()
	}
}

// full reports whether a member's host has a full disk or, to a leader, whether its log is full.
func (r *replica) full(id uint64) bool {
	if id == r.id {
		return r.host.full.Load()
	}
	p := r.peers[r.nodes[id]]
	return p != nil && p.full.Load() || r.hasFullLog(id)
}

func (r *replica) hasFullLog(id uint64) bool {
	return r.leadership != nil && r.leadership.followers[id] != nil && r.leadership.followers[id].logFull
}

// hasRoom counts no dataless member, since a member with data must not fall behind for its sake: see spareUpTo.
func (r *replica) hasRoom(s *wire.Seat) bool {
	return r.live(s.Id) && !r.leadership.of(s.Id).absent && !r.leadership.of(s.Id).dataless && !r.full(s.Id)
}

// majorityHasRoom reports whether a leader's group can commit without its full members.
func (r *replica) majorityHasRoom() bool { return hasQuorum(r.roster(), raft.None, r.hasRoom) }

// checkRoom returns the error with which a leader refuses a command, or nil.
func (r *replica) checkRoom(command []byte) error {
	var nodes []string
	for _, s := range r.roster().GetSeats() {
		if isVoter(s) && r.full(s.Id) {
			nodes = append(nodes, s.Node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	goesOn := r.majorityHasRoom()
	if goesOn && !r.full(r.id) || !r.host.config.Grows(command) {
		return nil
	}
	if !goesOn && slices.ContainsFunc(r.roster().Seats, func(s *wire.Seat) bool { return r.hasFullLog(s.Id) }) {
		return errLogFull
	}
	return &DiskFullError{Nodes: nodes, HandingOver: goesOn}
}

// skips reports whether a leader must hold a message back from a full member. From the first command that grows,
// heartbeats are held back too, since each answer would have the library read the log again.
func (r *replica) skips(m *raftpb.Message) bool {
	if r.leadership == nil || !r.full(m.GetTo()) || m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	f := r.leadership.of(m.GetTo())
	if !f.skipped && r.majorityHasRoom() && slices.ContainsFunc(m.Entries, r.grows) {
		f.skipped, f.offers = true, max(f.offers, 1) // what it has missed so far may free room
	}
	return f.skipped
}

// resumeSkipped replicates to a skipped member again once it has room, or is needed for a majority.
func (r *replica) resumeSkipped() {
	for _, s := range r.roster().GetSeats() {
		if f := r.leadership.of(s.Id); f.skipped && (!r.full(s.Id) || !r.majorityHasRoom()) {
			f.skipped, r.leadership.heartbeat = false, true
			r.lostTouch(s.Id)
		}
	}
}

func (r *replica) grows(e *raftpb.Entry) bool { return !isConfig(e) && r.host.config.Grows(e.Data) }

// preferredWithRoom returns the member that a leader should hand over to: the preferred one, unless
// that would leave a full member leading a group that can do without it.
func (r *replica) preferredWithRoom() uint64 {
	preferred := r.preferred()
	switch {
	case !r.full(preferred) && !r.full(r.id) || !r.majorityHasRoom():
		return preferred
	case !r.full(r.id):
		return raft.None
	case isVoter(r.seat(preferred)) && r.hasRoom(r.seat(preferred)):
		return preferred
	}
	for _, s := range r.roster().Seats {
		if isVoter(s) && r.hasRoom(s) {
			return s.Id
		}
	}
	return raft.None // other goroutines set the peers' flags, and have done so just now
}
