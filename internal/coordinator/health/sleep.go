package health

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// A shard that has lost its leader elects the next only when one is needed (see package replication). Meanwhile it is asleep.
// It counts as serving, and the replica that would lead stands for its leader: a call to that replica wakes the shard.
// A replica that is woken and gets no leader stops saying that it sleeps, so a shard that cannot elect does not pass for long.

// Asleep reports whether a shard has no leader only because nobody has needed one.
func (v *View) Asleep(s *pb.Shard) bool {
	_, report := v.Leader(s)
	return report.GetAsleep()
}

// sleeper returns the member of a shard without a leader that would lead if it were woken, or nil if the shard is not asleep.
//
// A replica sleeps only while it is in touch with a quorum's nodes. So the word of one is enough if every member that is present runs.
// That covers an election, in which the others may report their new leader before it does.
func (v *View) sleeper(s *pb.Shard) *pb.Replica {
	sleepers, running, idle := make([]*pb.Replica, 0, catalog.Copies), 0, false
	for _, r := range s.GetReplicas() {
		switch report := v.Report(s, r); {
		case report.GetState() != pb.ReplicaReport_RUNNING:
			idle = idle || v.Status(r.Node).present()
		case report.Asleep:
			sleepers = append(sleepers, r)
			fallthrough
		default:
			running++
		}
	}
	if len(sleepers) == 0 || running <= catalog.Copies/2 || idle && len(sleepers) < running {
		return nil
	}
	if planned := s.Member(s.Leader); slices.Contains(sleepers, planned) {
		return planned
	}
	slices.SortFunc(sleepers, func(a, b *pb.Replica) int { return cmp.Compare(a.Id, b.Id) })
	return sleepers[replication.FirstInLine(s.Id, len(sleepers))]
}
