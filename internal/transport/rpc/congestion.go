package rpc

import (
	"slices"
	"sync"
	"time"
)

// handshakeWindow is how long a handshake's duration counts as recent.
const handshakeWindow = 15 * time.Second

// congestion slows the repair of routes down when the cluster is overloaded, so that repairs do not add to the
// load.
//
// A broken path makes the connections to one member fail, while the others open at once. If even the handshakes
// that succeed are slow, this process or most of its peers are short of CPU. Every route is then suspect, and
// testing them all would add several handshakes for each. So a pool spaces its path tests and relay searches by
// the time that its successful handshakes take beyond slowDial, which in a healthy cluster is zero.
type congestion struct {
	mu        sync.Mutex
	recent    [5]handshake // the last that succeeded, oldest first
	lastBegan time.Time    // when a test or search last began
}

type handshake struct {
	ended time.Time
	took  time.Duration
}

// note records a handshake that has just succeeded.
func (c *congestion) note(began, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	copy(c.recent[:], c.recent[1:])
	c.recent[len(c.recent)-1] = handshake{now, now.Sub(began)}
}

// delay returns how much longer than slowDial the median recent handshake took, or the last one if that was quicker.
// Those that waited for a paused or absent member all end as it returns, and say nothing about load.
func (c *congestion) delay(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.delayLocked(now)
}

func (c *congestion) delayLocked(now time.Time) time.Duration {
	var took []time.Duration
	for _, h := range c.recent {
		if now.Sub(h.ended) < handshakeWindow+h.took {
			took = append(took, h.took)
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return max(0, min(took[(len(took)-1)/2], c.recent[len(c.recent)-1].took)-slowDial)
}

// takeTurn reports whether a test or search may begin now, and if so counts it as begun.
func (c *congestion) takeTurn(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delay := c.delayLocked(now); delay > 0 && now.Sub(c.lastBegan) < delay {
		return false
	}
	c.lastBegan = now
	return true
}
