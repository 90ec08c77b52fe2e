package restores

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
)

func TestAnOperatorsCommandDoesNotWaitForAQueueOfRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restores, planTime = 300, time.Second
		rn, began := NewRunner(jobstest.NewLeader(t).Host(), nil), time.Now()
		for range restores {
			go func() {
				_ = rn.planInTurn(func() error {
					time.Sleep(planTime)
					return nil
				})
			}()
		}
		synctest.Wait()
		_ = rn.Plan(func() error { return nil })
		if waited := time.Since(began); waited > planTime {
			t.Errorf("it waited for %d plans", waited/planTime)
		}
		time.Sleep((restores + 1) * planTime)
	})
}
