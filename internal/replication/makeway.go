package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A disk that is not full may still be too small to log one large command. The group then treats it as full for that command:
// a leader makes way for the others, and a follower is sent a snapshot, which takes less room. None of this affects safety.

// roomAt returns how many bytes of commands a member's host has last said that it could store.
func (r *replica) roomAt(id uint64) int64 {
	if p := r.peers[r.nodes[id]]; p != nil {
		return ampleRoom - p.shortfall.Load()
	}
	return ampleRoom
}

// MakeWay has a leader hand over if the others could commit a command of some size without it, and reports whether they could.
// It does not block.
func (g *Group) MakeWay(bytes int64) (could bool) {
	g.mu.Lock()
	roster := g.summary.roster
	g.mu.Unlock()
	could = hasQuorum(roster, raft.None, func(s *wire.Seat) bool {
		p := g.host.findPeer(s.Node)
		return p != nil && !p.local() && p.live.Load() && !p.full.Load() && bytes <= ampleRoom-p.shortfall.Load()
	})
	if could {
		g.post(func() {
			if l := g.replica.leadership; l != nil {
				l.yielding = true
			}
		})
	}
	return could
}

// noteHandOver gives the command for which a preferred leader may have made way some time to arrive, before the lead goes back.
func (r *replica) noteHandOver(from uint64) {
	if from == r.preferred() && r.roomAt(from) < MaxCommand {
		r.keepsLeadUntil = r.host.env.now().Add(r.host.span(handOverRepeat))
	}
}

// crowdedShare is the part of its host's room, one in so many, above which a command may never get in beside other groups' commands.
const crowdedShare = 8

// noteRefusal starts to time a member that has no room, unless it has got no further since it last said so.
func (r *replica) noteRefusal(id uint64) {
	if f := r.leadership.of(id); f.stuckSince.IsZero() || f.stuckAt != f.Match {
		f.stuckAt, f.stuckSince = f.Match, r.host.env.now()
	}
}

// missesTooLarge reports whether a member that has just refused an append lacks an applied entry that its host could not log:
// one larger than its room, or a large one for which it has long found none.
func (r *replica) missesTooLarge(id uint64) bool {
	f, base, room := r.leadership.of(id), r.log.record.BaseIndex, r.roomAt(id)
	if r.host.env.now().Sub(f.stuckSince) >= r.host.span(withdrawAfter) {
		room /= crowdedShare
	}
	has := min(max(f.Match, base), r.log.applied)
	return room < MaxCommand && slices.ContainsFunc(r.log.slots[has-base:r.log.applied-base], func(s slot) bool { return int64(s.size) > room })
}
