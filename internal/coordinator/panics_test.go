package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

func TestAPanicInACallKeepsNoLock(t *testing.T) {
	plant := func() { panic(parallel.Planted("planted")) }
	for name, c := range map[string]struct {
		call    func(l testLeader)
		resigns bool
	}{
		"with no lock":  {func(testLeader) { plant() }, false},
		"while reading": {func(l testLeader) { l.read(plant) }, false},
		"while waiting": {func(l testLeader) { _ = l.await(l.ctx, func() bool { plant(); return true }) }, false},
		"while writing": {func(l testLeader) { l.leader.change(plant) }, true},
		"in a job's update": {func(l testLeader) {
			_ = l.host.KeepNames(func() error { l.host.Update(func(*health.View) { plant() }); return nil })
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newTestLeader(t)
				l.Log = slog.New(slog.DiscardHandler)
				l.coordinator.leader.Store(l.leader)
				calls := &leaderCalls{c: l.coordinator}
				_, err := calls.run(func() (any, error) {
					defer synctest.Wait() // so that the end of the leadership is seen first
					c.call(l)
					return nil, nil
				})
				if synctest.Wait(); status.Code(err) != codes.Internal {
					t.Errorf("the call ended with %v", err)
				}
				if resigned := l.ctx.Err() != nil; resigned != c.resigns {
					t.Errorf("resigned is %v", resigned)
				}
				if !l.mu.TryLock() {
					t.Error("the lock is still held")
				}
				_ = l.host.KeepNames(func() error { return nil }) // or the bubble is deadlocked
			})
		})
	}
}

func TestAPanicInTheLeadersOwnTaskEndsTheLeadership(t *testing.T) {
	l := newTestLeader(t)
	l.Log = slog.New(slog.DiscardHandler)
	l.spawn(func() { panic(parallel.Planted("planted")) })
	if l.tasks.Wait(); l.ctx.Err() == nil {
		t.Error("it still leads")
	}
}
