package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader never rings its election alarm, so a timer for it would fire again at once, for as long as it leads.
func TestALeaderThatGrantsAPreVoteSetsNoTimer(t *testing.T) {
	r := &replica{host: &Host{config: Config{Beat: defaultBeat}, env: new(system)}, leadership: new(leadership)}
	r.standBack(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum()})
	if next := r.nextAlarm(); !next.IsZero() {
		t.Errorf("it has an alarm at %v", next)
	}
	if r.leadership = nil; r.nextAlarm().IsZero() {
		t.Error("as a follower, it has no alarm")
	}
}
