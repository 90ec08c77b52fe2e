package coordinator

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestEntriesInOrderRunAheadOfTheLogWithinABound(t *testing.T) {
	const fit, refused = 8, 20 // so many entries fit in aheadBytes, and this one is refused
	c := startModelCluster(t, 3, 3, time.Millisecond)
	letApply := sync.OnceFunc(c.rlock())
	defer time.AfterFunc(time.Minute, func() { t.Error("an entry waited for the one before"); letApply() }).Stop()
	var made int64
	err := c.proposeInOrder(func(yield func([]*pb.Command) bool) {
		for ; made < 100; made++ {
			if made == fit-1 {
				letApply()
			}
			filler := &pb.StageClaims{Claims: make([]uint64, aheadBytes/fit/8)}
			if made == refused {
				filler.Position = 1
			}
			if !yield([]*pb.Command{{Kind: &pb.Command_LimitRepair{LimitRepair: made}}, {Kind: &pb.Command_StageClaims{StageClaims: filler}}}) {
				return
			}
		}
	})
	if !errors.Is(err, catalog.ErrStale) || made > refused+fit {
		t.Errorf("a refusal of entry %d gave %v after entry %d", refused, err, made)
	}
	defer c.rlock()()
	if last := c.view.RepairLimit(); last != made {
		t.Errorf("entry %d was applied last, of %d", last, made)
	}
}
