package route

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestRetriesAtOneShardAreBoundedAndHoldUpNoOthers(t *testing.T) {
	const calls, outage = 3000, time.Second
	for name, hangs := range map[string]bool{"refused": false, "hanging": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limit, over := newRetryLimit(), time.Now().Add(outage)
				var failed atomic.Int64
				round := func() error {
					if !time.Now().Before(over) {
						return nil
					}
					if failed.Add(1); hangs {
						time.Sleep(time.Until(over))
					}
					return errAgain
				}
				var all sync.WaitGroup
				for range calls {
					all.Go(func() {
						for err := errAgain; errors.Is(err, errAgain); {
							err = limit.run(t.Context(), limit.lanes[0], round)
						}
					})
				}
				time.Sleep(outage / 2)
				began := time.Now()
				if err := limit.run(t.Context(), limit.lanes[1], func() error { return nil }); err != nil || time.Since(began) > slotTime {
					t.Errorf("another shard's retry returned %v after %v", err, time.Since(began))
				}
				if all.Wait(); time.Since(over) > slotTime {
					t.Errorf("the last call ended %v after the outage", time.Since(over))
				}
				if most := int64(retrySlots * outage / slotTime); failed.Load() > most {
					t.Errorf("%d rounds failed, want at most %d", failed.Load(), most)
				}
			})
		})
	}
}

func TestAWriteThatGetsNoTurnToRetryChangesNothing(t *testing.T) {
	r := newRig(t)
	for range retrySlots {
		r.router.retries.slots <- struct{}{}
	}
	puts := 0
	r.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if _, ok := request.(*api.PutRequest); !ok {
				return nil
			}
			puts++
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "electing")
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lane := r.router.retries.lane("t", r.router.routes.find("t", []byte("k")))
	go func() {
		defer cancel()
		for len(lane.turn) == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	_, err := r.router.Put(ctx, &api.PutRequest{Table: "t", Key: []byte("k"), Value: []byte("new")})
	r.With(func(s *routetest.State) {
		if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || puts > freeRounds*len(s.Replicas) {
			t.Errorf("got %v after %d tries", err, puts)
		}
	})
}

func TestNewCallsToAShardThatIsDownTakeTurns(t *testing.T) {
	r := newRig(t)
	limit, gets := r.router.retries, 0
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if get, ok := request.(*api.GetRequest); !ok || get.Table != "t" {
				return nil
			}
			if gets++; gets > (freeRounds+1)*len(s.Replicas) {
				cancel()
			}
			return api.NotLeader("")
		}
	})
	get := func(ctx context.Context) { _, _ = r.router.Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")}) }
	get(ctx) // finds that the shard is down
	for range retrySlots {
		limit.slots <- struct{}{}
	}
	var sent atomic.Bool
	r.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if _, ok := request.(*api.GetRequest); ok {
				sent.Store(true)
			}
			return nil
		}
	})
	go get(t.Context())
	for lane := limit.lane("t", r.router.routes.find("t", []byte("k"))); len(lane.turn) == 0 && !sent.Load(); {
		time.Sleep(time.Millisecond)
	}
	if sent.Load() {
		t.Error("a new call did not wait for its turn")
	}
}

func TestFirstTriesAreBoundedAndOneShardsHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := &Router{retries: newRetryLimit()}
		var sent atomic.Int64
		hang := func(table string) {
			_ = (&call{router: router, table: table}).inTurn(t.Context(), 1, func() error {
				sent.Add(1)
				<-t.Context().Done()
				return nil
			})
		}
		for range 3 * mostFree {
			go hang("stuck")
			synctest.Wait()
		}
		if sent.Load() != mostFree+retrySlots {
			t.Errorf("%d first tries are in flight", sent.Load())
		}
		other := "t"
		for router.retries.lane(other, nil) == router.retries.lane("stuck", nil) {
			other += "t"
		}
		sent.Store(0)
		go hang(other)
		if synctest.Wait(); sent.Load() != 1 {
			t.Error("another shard's call waits")
		}
	})
}

func TestACallWhoseTurnComesTooLateIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newRetryLimit()
		limit.lanes[0].turn <- struct{}{}
		time.AfterFunc(Timeout-time.Second, func() { <-limit.lanes[0].turn })
		ctx, cancel := context.WithTimeout(t.Context(), Timeout)
		defer cancel()
		if err := limit.run(ctx, limit.lanes[0], func() error { return nil }); !errors.Is(err, errNoTurn) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestReadsDoNotWaitBehindAShardsFailingWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, began := &Router{retries: newRetryLimit()}, time.Now()
		for range retrySlots {
			_ = (&call{router: router, table: "t", write: true}).inTurn(t.Context(), freeRounds+1, func() error { return errAgain })
		}
		for _, write := range []bool{false, true} {
			_ = (&call{router: router, table: "t", write: write}).inTurn(t.Context(), 1, func() error { return nil })
			if waited := time.Since(began); waited > 0 != write {
				t.Errorf("with write as %v, a new call waited %v", write, waited)
			}
		}
	})
}

func TestAShardThatWasDownIsTriedAgainThoughItsLaneStaysFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{router: &Router{retries: newRetryLimit()}, table: "t"}
		_ = c.inTurn(t.Context(), freeRounds+1, func() error { return errAgain })
		for _, lane := range c.router.retries.lanes {
			lane.turn <- struct{}{}
		}
		try := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			return c.inTurn(ctx, 1, func() error { return nil })
		}
		if err := try(); !errors.Is(err, errNoTurn) {
			t.Fatalf("just after the failure, a new call gave %v", err)
		}
		if err := errors.Join(try(), try()); err != nil {
			t.Errorf("2 s later, new calls gave %v", err)
		}
	})
}
