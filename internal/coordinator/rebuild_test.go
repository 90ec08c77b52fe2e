package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestTheCatalogLeapsOnceForEachRebuild(t *testing.T) {
	l := newTestLeader(t)
	for i, step := range []struct {
		rebuild uint64
		leaps   bool
	}{{5, true}, {5, false}, {9, true}, {9, false}} {
		before := l.catalog.Revision()
		if err := l.catalog.Apply(uint64(100+i), &pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Leap{Leap: step.rebuild}}}})[0]; err != nil {
			t.Fatal(err)
		}
		if rise := l.catalog.Revision() - before; (rise > 1<<30) != step.leaps {
			t.Errorf("at step %d, for rebuild %d, the revision rose by %d", i, step.rebuild, rise)
		}
	}
}
