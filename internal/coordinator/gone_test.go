package coordinator

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

// checkRisk expects the risks of giving a node up to have some words, or that there are none.
func (l testLeader) checkRisk(when, node, words string) {
	l.t.Helper()
	risks, err := l.risksWithout(node)
	if err != nil || (len(risks) == 0) != (words == "") || !strings.Contains(strings.Join(risks, " "), words) {
		l.t.Errorf("%s, the risks are %q, with error %v", when, risks, err)
	}
}

func TestGivingUpTheLastWholeCopyIsARisk(t *testing.T) {
	l := newTestLeader(t)
	s := l.shards()[0]
	away := s.Replicas[2].Node
	l.view.Disconnect(away)
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, Unreadable: "rot"})
	l.hear(s, 1, wholeCopy())
	l.checkRisk("beside a whole copy", away, "")
	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Unreadable: "rot"})
	l.checkRisk("beside two damaged copies", away, "damage in every copy but that of "+away)
}

func TestGivingUpTheOnlyCopyBesideLateReplicasIsARisk(t *testing.T) {
	l := newTestLeader(t)
	s := l.shards()[0]
	away := s.Replicas[2].Node
	onlyCopy := away + " has the only copy of 1 shards"
	l.view.Disconnect(away)
	s.Replicas[0].Late = true
	l.hear(s, 0, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING})
	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true})
	l.checkRisk("beside a copy and a late replica", away, "")

	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_BROKEN})
	l.checkRisk("beside a lost copy and a late replica", away, onlyCopy)

	s.Replicas[1].Late = true
	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING})
	l.checkRisk("beside two late replicas", away, onlyCopy)

	l.hear(s, 1, &pb.ReplicaReport{State: pb.ReplicaReport_RUNNING, Leading: true, Filled: true})
	l.checkRisk("once one of them has loaded", away, "")
}
