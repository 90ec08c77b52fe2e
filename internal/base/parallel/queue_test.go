package parallel

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQueueLockIsHeldInTurnWhileTheClockGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock QueueLock
		var holders sync.WaitGroup
		began := time.Now()
		for i := range 5 {
			holders.Go(func() {
				lock.Lock()
				defer lock.Unlock()
				if waited := time.Since(began); waited != time.Duration(i)*time.Second {
					t.Errorf("holder %d began after %v", i, waited)
				}
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		holders.Wait()
	})
}
