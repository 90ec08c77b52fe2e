package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOperatorsCommandDoesNotWaitForAQueueOfRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restores, planTime = 300, time.Second
		planning, began := newPlanningLock(), time.Now()
		for range restores {
			go func() {
				defer planning.lockForRestore()()
				time.Sleep(planTime)
			}()
		}
		synctest.Wait()
		planning.Lock()
		if waited := time.Since(began); waited > planTime {
			t.Errorf("it waited for %d plans", waited/planTime)
		}
		planning.Unlock()
		time.Sleep((restores + 1) * planTime)
	})
}
