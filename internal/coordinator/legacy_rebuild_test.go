package coordinator

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

var someRebuild = uint64(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())

func (l testLeader) beginSurvey(rebuild, seen uint64) {
	l.apply(&pb.Command{Kind: &pb.Command_BeginSurvey{BeginSurvey: &pb.BeginSurvey{Rebuild: rebuild, SeenGen: seen}}})
}

func TestRebuildsFromOneCopyUseNoNumberTwice(t *testing.T) {
	// The second pair comes so soon after a rebuild that the time alone would not be past it.
	for _, earlier := range []uint64{0, someRebuild - 1000} {
		var ids [2][3]uint64
		for i, rebuild := range []uint64{someRebuild, someRebuild + 1000} {
			l := newTestLeader(t)
			l.beginSurvey(earlier, 0)
			before := l.catalog.Revision()
			l.beginSurvey(rebuild, 0)
			if l.catalog.IDFloor() < before+1<<30 || l.catalog.IDFloor() >= 1<<53 {
				t.Fatalf("skipped from %d to %d", before, l.catalog.IDFloor())
			}
			ids[i] = [3]uint64{l.create("new").Id, l.view.Named("new").Id, l.catalog.Revision()}
		}
		for kind, first := range ids[0] {
			if second := ids[1][kind]; second < first+1<<21 {
				t.Errorf("the first rebuild began with %v, and the second with %v", ids[0], ids[1])
			}
		}
	}
}

func TestACatalogSkipsIDsAgainOnlyForANodeThatIsAheadOfIt(t *testing.T) {
	l := newTestLeader(t)
	l.beginSurvey(someRebuild, 0)
	floor := l.catalog.IDFloor()
	if l.beginSurvey(someRebuild, l.catalog.Revision()); l.catalog.IDFloor() != floor {
		t.Fatal("it skipped ids twice for one rebuild")
	}
	if l.beginSurvey(someRebuild, floor+1<<40); l.catalog.IDFloor() <= floor+1<<40 {
		t.Fatal("it stays behind the node")
	}
}

func TestWaitersKnowARestoringTableByItsFirstIDAfterEveryRebuild(t *testing.T) {
	l := newTestLeader(t)
	l.planGroup()
	name := groupTables[0]
	first := l.view.Named(name).Id
	for i := range uint64(2) {
		l.beginSurvey(someRebuild+i, 0)
		if listed := l.lister.describe(l.catalog, nil, name); listed.Table.Id == first || listed.FirstId != first {
			t.Errorf("after rebuild %d, table %d is listed as %v", i+1, first, listed)
		}
	}
}

func TestTheCatalogSkipsIDsOnceForEachRebuild(t *testing.T) {
	l := newTestLeader(t)
	for i, step := range []struct {
		rebuild uint64
		skips   bool
	}{{5, true}, {5, false}, {9, true}, {9, false}} {
		before := l.catalog.Revision()
		if err := l.catalog.Apply(uint64(100+i), &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_SkipIds{SkipIds: step.rebuild}}}})[0]; err != nil {
			t.Fatal(err)
		}
		if rise := l.catalog.Revision() - before; (rise > 1<<30) != step.skips {
			t.Errorf("at step %d, for rebuild %d, the revision rose by %d", i, step.rebuild, rise)
		}
	}
}
