package coordinator

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// A catalog below version.Oldest is migrated in a full stop. Its leader runs no job, gives no node a session and answers
// no client, so nothing is served, installed or deleted. It waits until every listed node has come with its listed disk,
// or has been removed, and tells each to mark its folder. It then has the catalog migrated (see catalog/migration.go), and resigns.
// A folder that is unmarked after that has missed the migration, and checkLineage refuses it.
//
// A catalog from before there were keepers first gets those: see migration_keepers.go.

// A migration is the state of a leader whose catalog awaits that.
type migration struct {
	// arrivals has an error for each disk that has called and may not take part, and nil for each that is marked.
	arrivals sync.Map
}

var migrateCommand = &pb.Command{Kind: &pb.Command_Migrate{Migrate: true}}

// migrateInFullStop returns once the catalog is migrated, or the leadership has ended.
func (l *leader) migrateInFullStop() {
	defer l.resign()
	for logged := ""; ; {
		if err := l.checkFullStop(); err != nil {
			l.versions.Stop(err)
			return
		}
		var waiting string
		l.read(func() { waiting = l.awaitedNodes() })
		if waiting == "" {
			break
		}
		if waiting != logged {
			logged = waiting
			l.Log.Info("the migration waits for nodes", "nodes", waiting)
		}
		if !parallel.Sleep(l.ctx, tick) {
			return
		}
	}
	if err := l.versions.Follow(version.Migrating, version.Migrating); err != nil {
		l.versions.Stop(err)
		return
	}
	for l.awaitsMigration() {
		if l.stepMigration() != nil {
			return
		}
	}
}

// checkFullStop fails if this coordinator has joined a cluster that an earlier release still runs, and would hold that up.
// One with an empty folder can, since it learns the cluster's version only from the log.
func (l *leader) checkFullStop() error {
	for _, seat := range l.quorum.Answering() {
		if stated := l.pool.Versions(seat.Address); stated != nil && stated.Newest < version.Migrating {
			return fmt.Errorf("%s: %s runs an earlier release, and a cluster below version %d needs one full stop; "+
				"stop every process and then start them all with the same release (see docs/upgrade.md)", version.Incompatible, seat.Name, version.Oldest)
		}
	}
	return nil
}

// migrateInService migrates a catalog that the fifth release took to version 5, once the next upgrade is finished.
// It pauses after each step, since every shard that a step orders has to commit.
func (l *leader) migrateInService() {
	for parallel.Sleep(l.ctx, beat) {
		var due bool
		l.read(func() { due = l.catalog.MigratesInService() })
		if due {
			_ = l.host.KeepNames(l.stepMigration) // as a round of table changes does; the next beat tries again
		}
	}
}

func (l *leader) stepMigration() error {
	err := l.propose(migrateCommand)
	defer l.rlock()()
	if err == nil && !l.catalog.AwaitsMigration() && !l.catalog.MigratesInService() {
		l.Log.Info("migrated the catalog of an earlier release")
	}
	return err
}

func (c *coordinator) awaitsMigration() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.catalog.AwaitsMigration()
}

// meetForMigration takes a node's hello in place of a session, and returns the error for the node.
func (l *leader) meetForMigration(stream sessionStream, h *pb.Hello) error {
	var err error
	l.read(func() { err = checkLineage(h, l.catalog) })
	if h.GetVersions().GetNewest() < version.Migrating {
		err = fmt.Errorf("%s: %s runs an earlier release than the coordinators; start it with theirs", version.Incompatible, h.GetName())
	}
	if err == nil && h.OldFolder {
		_ = stream.Send(&pb.Orders{MarkFolder: true}) // a node that misses it asks again
	} else {
		l.migration.arrivals.Store(h.GetDisk(), err)
	}
	return cmp.Or(refusal(err), l.migrationError())
}

// hasArrived reports whether a node has come for the migration with its listed disk. m may be nil.
func (m *migration) hasArrived(n *pb.NodeRecord) bool {
	if m == nil || n == nil {
		return false
	}
	refused, called := m.arrivals.Load(n.Disk)
	return called && refused == nil
}

// awaitedNodes names the nodes that the migration waits for, or returns "". The caller holds the lock.
func (l *leader) awaitedNodes() string {
	var names []string
	for _, n := range l.catalog.Nodes() {
		switch refused, _ := l.migration.arrivals.Load(n.Disk); {
		case n.State == pb.NodeRecord_GONE || l.migration.hasArrived(n):
		case refused != nil:
			names = append(names, n.Name+" (refused, as its log explains)")
		case l.contacts.hasNamesake(nodeKeeper(n)):
			names = append(names, n.Name+" (a process of that name runs with another disk)")
		default:
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return units.Some(names)
}

// migrationError answers the calls that must wait for the migration. Callers try again, as they do during an election.
func (l *leader) migrationError() error {
	defer l.rlock()()
	text := "unavailable: the data of an earlier release is being migrated"
	if waiting := l.awaitedNodes(); waiting != "" {
		text += fmt.Sprintf(", which waits for %s; start every node with this release and its own data folder; "+
			"for one that will never return with its disk, run `longshore recover --gone NAME`", waiting)
	}
	return (&api.Failure{Reason: api.Reason_REASON_NOT_LEADER, Leader: l.quorum.Leader()}).Errorf("%s", *bothNotes(&text, l.mismatchNote()))
}
