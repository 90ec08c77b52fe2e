package keeper

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A keeper tells candidates which leader is at work, so that coordinators and their clones do not depose each other for ever.
// Safety does not depend on it, and nothing is stored.

// activeFor is how long after a heartbeat its leader counts as being at work. It is the time of three heartbeats.
const activeFor = 1500 * time.Millisecond

type heartbeat struct {
	*keeperpb.Target
	at time.Time
}

// withActiveLeader notes a call that is a heartbeat, and answers any other with the leader that is at work.
func (s *Store) withActiveLeader(held *keeperpb.Copy, call *keeperpb.Target) *keeperpb.Copy {
	if call.Caller != nil {
		if call.Caller.Epoch == held.Promised {
			s.heartbeat.Store(&heartbeat{call, time.Now()})
		}
	} else if last := s.heartbeat.Load(); last != nil && last.Lineage == call.Lineage && last.Caller.Epoch == held.Promised && time.Since(last.at) < activeFor {
		held = proto.CloneOf(held)
		held.Active = last.Caller
	}
	return held
}
