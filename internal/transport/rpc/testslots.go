package rpc

import (
	"context"
	"errors"
	"time"
)

// A busy peer looks just like a broken path, and every test of the path makes it busier. So each test takes a slot: an echo,
// a search for a relay, or a handshake that only tests. It keeps the slot for restFactor times as long as it took.
// Quick tests are then hardly limited, and the slower the answers, the fewer are asked for.
const (
	// A process has so many slots for the first tests of a suspicion, and as many for later ones. So a zone that stays away holds up no other repair.
	slotsForTests = 32
	restFactor    = 10
	longestRest   = 30 * time.Second
)

var errNoSlot = errors.New("too many tests of paths are under way")

type testSlots struct{ first, later chan struct{} }

func newTestSlots() testSlots {
	return testSlots{make(chan struct{}, slotsForTests), make(chan struct{}, slotsForTests)}
}

// take waits for a slot, in order of arrival, and fails if ctx ends first. The caller calls done when its test has ended,
// and says whether that may have cost the peer anything.
func (s testSlots) take(ctx context.Context, first bool) (done func(costly bool), _ error) {
	slots := s.later
	if first {
		slots = s.first
	}
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return nil, errNoSlot
	}
	began := time.Now()
	return func(costly bool) {
		if costly {
			time.AfterFunc(min((restFactor-1)*time.Since(began), longestRest), func() { <-slots })
		} else {
			<-slots
		}
	}, nil
}
