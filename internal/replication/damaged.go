package replication

import (
	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A replica with damaged data still votes, but cannot serve every read. This file keeps the lead with a sound member,
// with no order from the owner. Followers say in their answers whether they are damaged. None of this affects safety.

func (r *replica) damaged() bool { return r.want != nil && r.want.Damaged }

// tellLeader has the leader learn what the members now say of themselves in their answers.
func (r *replica) tellLeader() {
	if r.leadership != nil {
		r.leadership.heartbeat = true
	} else if r.leader != raft.None {
		r.hello(r.leader, r.term)
	}
}

// soundSuccessor returns the member that a leader should hand over to in place of the preferred one, or 0 for none.
// A full disk is worse than damage, since it refuses every put.
func (r *replica) soundSuccessor(preferred uint64) uint64 {
	sound := func(s *wire.Seat) bool {
		return s != nil && r.mayTakeOver(s) && !r.leadership.of(s.Id).damaged && !r.full(s.Id) && r.health(s.Id).caughtUp
	}
	if !r.damaged() {
		if r.seat(preferred) != nil && r.leadership.of(preferred).damaged && !r.full(r.id) {
			return raft.None
		}
		return preferred
	}
	if !sound(r.seat(preferred)) {
		for _, s := range r.roster().Seats {
			if sound(s) {
				return s.Id
			}
		}
	}
	return preferred
}
