package route

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnotherNodesTimeoutsCostAHealthyNodeFewProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probes atomic.Int64
		s := suspects{check: func(context.Context, string) error { probes.Add(1); return nil }}
		call := func(when string, want int64) {
			t.Helper()
			if cleared := s.cleared(t.Context(), "healthy"); !cleared || probes.Swap(0) != want {
				t.Fatalf("%s: cleared is %v, or there were not %d probes", when, cleared, want)
			}
			s.noteAnswer("healthy")
		}
		s.noteFailure("crashed", false)
		call("after a broken connection", 0)
		for range 10 {
			time.Sleep(answerLife / 2)
			s.noteFailure("slow", true)
			call("while it keeps answering", 0)
		}
		time.Sleep(answerLife)
		s.noteFailure("slow", true)
		time.Sleep(time.Hour)
		call("idle since before a timeout", 1)
		time.Sleep(time.Hour)
		call("idle since after it", 0)
	})
}

func TestAnIdleNodeThatRefusesItsProbeGetsOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := suspects{check: func(context.Context, string) error { return errors.New("the certificate is revoked") }}
		if s.noteFailure("slow", true); !s.cleared(t.Context(), "idle") {
			t.Error("the caller would not learn why it is refused")
		}
		if s.noteFailure("idle", false); s.cleared(t.Context(), "idle") {
			t.Error("a node that failed a request was cleared by a failed probe")
		}
	})
}
