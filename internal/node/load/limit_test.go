package load

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestWritesThatQueueBehindBusyCoresDoNotBlameTheDisk(t *testing.T) {
	n := newWorld(t).node(1)
	var others sync.WaitGroup
	defer others.Wait()
	disk := n.Engine.Budget()
	defer disk.Begin(t.Context(), 1<<30)()
	others.Go(func() { disk.Begin(t.Context(), 1<<30)() })
	limit := func() pb.JobReport_Limit {
		n.Loader.mu.Lock()
		defer n.Loader.mu.Unlock()
		return n.limitOf(n.job(noJob), sample{})
	}
	eventually(t, "the disk is the limit", func() bool { return limit() == pb.JobReport_DISK })

	var done atomic.Bool
	defer done.Store(true)
	for range 2*runtime.GOMAXPROCS(0) + 2 {
		others.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
	}
	eventually(t, "the processor is the limit", func() bool { return limit() == pb.JobReport_PROCESSOR })
}
