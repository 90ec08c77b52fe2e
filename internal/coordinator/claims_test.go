package coordinator

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/replication"
)

// openHuge returns the commands that open a job with so many tables, of which only those given have real names.
func (l testLeader) openHuge(id string, tables int, names ...string) []*pb.Command {
	job := l.openRestore(id, names...).GetOpenJob().Job
	for i := range uint64(tables - len(names)) {
		job.Claims = append(job.Claims, i*(math.MaxUint64/uint64(tables)))
	}
	job.Tables = int64(tables)
	slices.Sort(job.Claims)
	return catalog.OpenCommands(job, l.catalog.NamesRevision())
}

// The hashes of so many names do not fit one log entry. The catalog is read from a checkpoint after each.
func TestAStuckJobOfMillionsOfTablesHoldsOnlyItsOwnNames(t *testing.T) {
	l := newTestLeader(t)
	own := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	for _, command := range l.openHuge("huge", 4_400_000, own...) {
		if size := proto.Size(command); size > replication.MaxCommand {
			t.Fatalf("a command has %d bytes", size)
		}
		l.apply(command)
		var checkpoint bytes.Buffer
		err := l.catalog.Capture()(&checkpoint)
		if err == nil {
			l.catalog, err = catalog.Read(&checkpoint)
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := l.catalog.CheckUnclaimed("another"); err != nil {
			t.Errorf("an unrelated name is refused: %v", err)
		}
	}
	for _, name := range own {
		if l.catalog.CheckUnclaimed(name) == nil {
			t.Errorf("the job does not hold %q", name)
		}
	}
}

func TestAJobDoesNotOpenWithAnothersStagedClaims(t *testing.T) {
	l := newTestLeader(t)
	first, second := l.openHuge("first", 1_600_000, "a", "b"), l.openHuge("second", 1_600_000, "c", "d")
	l.apply(first[0], second[0])
	if err := l.try(first[1]); !errors.Is(err, catalog.ErrStale) {
		t.Errorf("opening gave %v", err)
	}
	l.apply(second[1])
}

// openWithoutHashes opens a job as earlier releases did, and lets the leader act.
func (l testLeader) openWithoutHashes(planner uint32) *pb.JobRecord {
	open := l.openRestore("old", "a")
	job := open.GetOpenJob().Job
	job.Claims, job.Planner = nil, planner
	l.apply(open)
	l.turn()
	return job
}

func TestAStuckJobOfAnEarlierReleaseHoldsOnlyItsOwnNames(t *testing.T) {
	const firstRelease = 3
	l := newTestLeader(t)
	job := l.openWithoutHashes(firstRelease)
	if err := l.catalog.CheckUnclaimed("another"); err != nil {
		t.Errorf("an unrelated name is refused: %v", err)
	}
	if status := l.describe(job); job.State != pb.JobRecord_CANCELLED || !strings.Contains(status.Reason, "earlier release") {
		t.Errorf("the job has freed its names, but shows as %v", status)
	}
}

func TestAJobThatCanGoOnKeepsItsNames(t *testing.T) {
	l := newTestLeader(t)
	if job := l.openWithoutHashes(plan.Version); job.State != pb.JobRecord_RUNNING || l.catalog.CheckUnclaimed("a") == nil {
		t.Errorf("the job is %v", job)
	}
}

// The second release had this planner, and stored no hashes for so many tables.
func TestACancelFreesTheNamesOfAHugeStuckJobOfTheSecondRelease(t *testing.T) {
	l := newTestLeader(t)
	l.cancelJob(l.openWithoutHashes(plan.Version))
	if err := l.catalog.CheckUnclaimed("another"); err != nil {
		t.Error(err)
	}
}
