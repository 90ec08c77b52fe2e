package coordinator

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/pb"
)

// A blank catalog is a new cluster's, or stands in for one that its coordinators have lost, and nothing on their disks says which.
// So it denies a table, or is founded by a first table or job, only while its cluster folder permits that (see trust.Folder.MayFound)
// and two nodes show that they have followed no catalog. Otherwise it only lists its processes, until an operator
// recovers the lost catalog or orders a new one.

var (
	errNotNew = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the coordinators have no catalog, and their cluster is not new; "+
		"if it ever had tables, start the nodes, leave the nodes' data as it is, and %s; to start with no tables, add --force", recoverAdvice)
	errFewNodes = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the coordinators have no tables, and fewer than two nodes "+
		"are there to confirm that the cluster is new; start the nodes")
)

// authoritative is confirmed, for a call that may deny that a table exists.
func (c *coordinator) authoritative(ctx context.Context) (*leader, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	return l, l.mayDenyTables(ctx)
}

// mayDenyTables fails for a blank catalog that is not known to be a new cluster's.
func (l *leader) mayDenyTables(ctx context.Context) error {
	// In this order, a catalog that was recovered since the call began is not mistaken for this leader's.
	switch kept := l.kept.State.Head() != nil; {
	case l.ctx.Err() != nil:
		return errDeposed
	case kept:
		return nil
	case l.catalogMissing():
		return errNotNew
	}
	return l.needBlankNodes(ctx)
}

// catalogMissing reports whether the catalog is blank, and needs an operator's order to be founded.
func (l *leader) catalogMissing() bool {
	// In this order, a founding between the two checks is not mistaken for an earlier one.
	return !l.Folder.MayFound(l.started) && l.kept.State.Head() == nil
}

// needBlankNodes fails unless two nodes have joined a blank catalog, which admits none that has followed another.
func (l *leader) needBlankNodes(ctx context.Context) error {
	if err := l.informed(ctx); err != nil {
		return err
	}
	defer l.rlock()()
	if len(l.sessions) < 2 {
		return errFewNodes
	}
	return nil
}

// founds reports whether a command would give a blank catalog something to lose.
func founds(command *pb.Command) bool {
	switch command.Kind.(type) {
	case *pb.Command_ChangeTable, *pb.Command_StageClaims, *pb.Command_OpenJob, *pb.Command_OpenBackup:
		return true
	}
	return false
}

// foundIfIdle founds a new cluster that still has no table at the end of the founding period, so that it can be restarted.
func (l *leader) foundIfIdle() {
	for l.kept.State.Head() == nil && parallel.Sleep(l.ctx, time.Second) {
		if time.Now().After(l.Folder.FoundingEnds()) && l.mayDenyTables(l.ctx) == nil {
			_ = l.found(onPermit) // a failure ends this leader, and the next tries again
		}
	}
}

// found gives a blank catalog its keepers and its identity.
func (l *leader) found(why grounds) error {
	l.founding.Lock()
	defer l.founding.Unlock()
	if l.kept.State.Head() != nil {
		return nil
	}
	if err := l.informed(l.ctx); err != nil {
		return err
	}
	keepers := keptlog.Choose(nil, append(l.keeperCandidates(nil), keptlog.Candidate{Keeper: coordinatorKeeper(l.quorum.Self())}))
	if l.writer.Begin(keepers) != nil {
		return l.notLeader()
	}
	if err := l.recordLineage(why); err != nil {
		return err
	}
	l.raiseNewCluster()
	return nil
}

// recordLineage tells the catalog, and through it the nodes, which lineage its log has.
// It is the first command of a new lineage, so the revision is still that of the copy which a forced recovery began from.
func (l *leader) recordLineage(why grounds) error {
	head := l.kept.State.Head()
	unlock := l.rlock()
	recorded, revision := l.catalog.Lineage(), l.catalog.Revision()
	unlock()
	if head == nil || head.Lineage == recorded {
		return nil
	}
	begin := &pb.BeginLineage{Id: head.Lineage, Forced: len(head.Ancestors) > 0, CopyRevision: revision}
	return l.propose(&pb.Command{Kind: &pb.Command_Found{Found: l.chooseClusterID(why)}}, &pb.Command{Kind: &pb.Command_BeginLineage{BeginLineage: begin}})
}

// noteFounded ends the cluster folder's permit once this coordinator has a catalog. It is called after each change.
// A catalog that is only looked at has no folder.
func (c *coordinator) noteFounded() {
	if c.Folder != nil && !c.blank() {
		c.Folder.NoteFounded()
	}
}
