package rpc

import (
	"testing"
	"time"
)

func TestOneQuickHandshakeEndsTheDelayOfRepairs(t *testing.T) {
	var c congestion
	now := time.Now()
	for _, waited := range []time.Duration{15 * time.Second, 5 * time.Second, 3 * time.Second} { // for a member that was paused
		c.note(now.Add(-waited), now)
	}
	if c.delay(now) == 0 {
		t.Error("slow handshakes cause no delay")
	}
	if c.note(now.Add(-time.Millisecond), now); c.delay(now) != 0 {
		t.Errorf("after a quick handshake the delay is %v", c.delay(now))
	}
}
