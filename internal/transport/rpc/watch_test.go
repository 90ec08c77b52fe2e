package rpc_test

import (
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func goroutinesCreated() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// On a closed pool, every check goes unanswered. The test runs on a fake clock.
func TestAnUnansweredCheckStartsNoFurtherChecks(t *testing.T) {
	folder := trusttest.Folders(t, memberA).Node
	synctest.Test(t, func(t *testing.T) {
		pool := rpc.NewPool(folder, nil)
		pool.Close()
		pool.Check(memberA)
		if _, err := api.NewKVClient(pool.Conn(memberA)).Get(t.Context(), &api.GetRequest{}); err == nil {
			t.Fatal("a closed pool made a call")
		}
		time.Sleep(time.Second)
		before := goroutinesCreated()
		for range 100 {
			time.Sleep(time.Second)
			if created := goroutinesCreated() - before; created > 200 {
				t.Fatalf("a closed pool has started %d more goroutines", created)
			}
		}
	})
}
