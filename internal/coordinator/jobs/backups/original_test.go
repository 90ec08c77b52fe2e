package backups

import (
	"context"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/version"
)

// A lockedLeader has coordinators that answer with the given locks.
type lockedLeader struct {
	*jobstest.Leader
	locks []*pb.CoordinatorLock
}

func (l lockedLeader) Locks(context.Context) []*pb.CoordinatorLock { return slices.Clone(l.locks) }

type upgradedFolder struct{}

func (upgradedFolder) Format() uint32          { return linkedVersion }
func (upgradedFolder) MarkFormat(uint32) error { return nil }

// ledgerWith returns the ledger of a new leader. Each lock is a coordinator's name and a digit for its boot, and the first is the leader's.
func ledgerWith(t *testing.T, l *jobstest.Leader, locks ...string) historyLedger {
	leader, host := lockedLeader{Leader: l}, l.Host()
	for _, lock := range locks {
		leader.locks = append(leader.locks, &pb.CoordinatorLock{Name: lock[:1], Lock: lock})
	}
	host.Leader, host.Lock, host.Versions = leader, leader.locks[0], version.NewGate(upgradedFolder{})
	if err := host.Versions.Follow(linkedVersion, linkedVersion); err != nil {
		t.Fatal(err)
	}
	return historyLedger{NewRunner(host)}
}

func TestOneListedLockShowsThatAClusterIsTheOriginal(t *testing.T) {
	l, first, next := jobstest.NewLeader(t), repository.Position{Term: "first", Entries: 1}, repository.Position{Term: "next", Entries: 1}
	job := l.OpenBackup("/old")
	job.Point, job.Backup.Request = "p", &api.BackupRequest{Url: "/old", Repository: true}
	if err := ledgerWith(t, l, "a1", "b1", "c1").Record(first); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		locks    []string
		original bool
	}{
		{[]string{"a2", "b2"}, false}, // the third is silent, which decides nothing
		{[]string{"a2", "b2", "c1"}, true},
		{[]string{"c2", "b2"}, true},
		{[]string{"a1", "b1", "c1"}, false},
	} {
		if ledger := ledgerWith(t, l, c.locks...); ledger.Original() != c.original || !ledger.Recorded(first) || !ledger.Added("/old", "p") {
			t.Fatalf("with the locks %v, the cluster is the original: %v", c.locks, !c.original)
		}
	}
	clone := ledgerWith(t, l, "a3", "b3", "c3")
	if err := clone.Record(next); err != nil || !clone.Original() || !clone.Recorded(next) || clone.Recorded(first) || !clone.Began(first.Term) || clone.Added("/old", "p") {
		t.Errorf("a take-over gave %v, or has left other rights", err)
	}
}
