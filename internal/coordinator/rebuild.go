package coordinator

import "github.com/longshore-db/longshore/internal/pb"

// RebuildRisks says what quorum.Rebuild may lose.
var RebuildRisks = []string{
	"Catalog changes that this coordinator had not received are lost. If it was running when the others failed, that is the last moment's at most.",
	"A table that such a change created or reported disappears or is restored again, without the writes made to it since.",
	"A table that such a change split, merged, moved, renamed or dropped may be unavailable until it is dropped and restored again.",
}

// leapIfRebuilt finishes a rebuild, before any node is given orders. Whoever leads first does
// it, which need not be the survivor, and the catalog ignores repeats.
func (l *leader) leapIfRebuilt() error {
	rebuild := l.quorum.LastRebuild()
	unlock := l.rlock()
	leapt := l.catalog.LastRebuild()
	unlock()
	if rebuild == 0 || rebuild == leapt {
		return nil
	}
	return l.propose(&pb.Command{Kind: &pb.Command_Leap{Leap: rebuild}}, &pb.Command{Kind: &pb.Command_LeapJobs{LeapJobs: true}})
}
