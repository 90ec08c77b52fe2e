package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// RebuildRisks says what raftgroup.Rebuild may lose.
var RebuildRisks = []string{
	"Catalog changes that this coordinator had not received are lost. If it was running when the others failed, that is the last moment's at most.",
	"A table that such a change created or reported comes back as " + catalog.RecoveredPrefix + "ID with all its writes. Rename or drop it.",
	"A table that such a change renamed has its old name again. One that it dropped stays dropped, or shows as unavailable until it is dropped again.",
	"A restore that was running, or that such a change cancelled, loads its unreported tables again.",
}

var errReplaced = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: nodes have followed a later catalog than these coordinators hold, "+
	"which is on an old disk or from before `longshore recover --catalog`; start the others, or if those are lost, stop every process and run that command on one of these")

// surveyIfRebuilt finishes a rebuild, before any node is given orders. Whoever leads first does
// it, which need not be the survivor, and the catalog ignores repeats.
//
// Nodes follow ever higher leaps, whatever the clocks say. The coordinators are made to rank rebuilds in the same order.
func (l *leader) surveyIfRebuilt() error {
	rebuild := l.quorum.LastRebuild()
	unlock := l.rlock()
	leapt := l.catalog.LastRebuild()
	unlock()
	if rebuild == 0 {
		return nil
	}
	if rebuild != leapt {
		if err := l.propose(&pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: rebuild}}}); err != nil {
			return err
		}
	}
	unlock = l.rlock()
	rank := l.catalog.LeapTime()
	unlock()
	return l.quorum.Outrank(l.ctx, rank)
}

// leapPastNode fails if a node has followed another rebuild that leapt further than this one, and so
// would ignore its orders. The catalog then leaps again, and the next spell starts from that.
// If that rebuild came after this catalog, or the node has followed this very catalog further, the catalog has been replaced, and answers nobody until the rebuilt one takes over.
func (l *leader) leapPastNode(h *pb.Hello) error {
	unlock := l.rlock()
	behind, rebuild := l.view.Rebuilt() && h.SeenGen > l.view.Revision(), l.view.LastRebuild()
	replaced := l.view.Predates(h)
	unlock()
	if replaced {
		if !l.replaced.Swap(true) {
			l.Log.Error("a node has followed a later catalog, so this one serves no more", "node", h.Name)
		}
		return errReplaced
	}
	if !behind {
		return nil
	}
	l.Log.Warn("a node has followed a later catalog, so this one is compared with the shards again", "node", h.Name)
	defer l.resign()
	if err := l.propose(&pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: rebuild, SeenGen: h.SeenGen}}}); err != nil {
		return err
	}
	return l.notLeader()
}

// markFollowed fails unless nodes may follow the catalog's last rebuild, if there was one.
func (l *leader) markFollowed(ctx context.Context) error {
	unlock := l.rlock()
	rebuild := l.view.LastRebuild()
	unlock()
	if rebuild == 0 {
		return nil
	}
	if err := l.quorum.MarkFollowed(ctx, rebuild); err != nil {
		return api.Errorf(api.Reason_REASON_NOT_LEADER, "unavailable: %v", err)
	}
	return nil
}
