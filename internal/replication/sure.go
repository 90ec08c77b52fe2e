package replication

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// While a zone is away three witnesses are left, and a restarted host is proven only if all three are sure. One that has
// just restarted is not, until the proven host has called it and listed its run. So a host that is asked to stop calls its witnesses first.

// In beats.
const (
	makeSurePoll  = 0.02
	makeSureLimit = 4
)

// makeWitnessesSure returns once enough witnesses are sure to prove the disk by themselves, or the others are down.
func (h *Host) makeWitnessesSure(ctx context.Context) {
	var tests sync.WaitGroup
	defer tests.Wait()
	ctx, cancel := context.WithTimeout(ctx, h.span(makeSureLimit))
	defer cancel()
	var down sync.Map // by address, of those that have been tested
	for since := h.stamps.check(func() {}); h.sleep(ctx, makeSurePoll); {
		waiting := false
		for _, address := range h.stamps.callUnsure(since) {
			isDown, tested := down.LoadOrStore(address, false)
			if waiting = waiting || isDown == false; tested {
				continue
			}
			tests.Go(func() {
				// A call may have failed only because gRPC pauses between tries to connect.
				_, err := h.config.Pool.Identify(ctx, address)
				if down.Store(address, err != nil); err == nil {
					h.config.Pool.Reconnect(address)
				}
			})
		}
		if !waiting {
			return
		}
	}
}

// callUnsure calls the witnesses that have not been found sure since a check, and returns their addresses.
// It leaves out a set of which enough have, and all if the disk is not proven, as no call would help then.
func (s *stamps) callUnsure(since uint64) []string {
	addresses := map[string]bool{}
	s.update(func() {
		for _, set := range [][]*wire.Witness{s.witnesses, s.former} {
			unsure := slices.DeleteFunc(slices.Clone(set), func(w *wire.Witness) bool {
				c := s.contacts[w.Name]
				return c.checked >= since && s.isSureLocked(c) && s.listed[c.name].changedAt <= s.stored
			})
			if len(set)-len(unsure) >= sureQuorum(len(set)) || !s.proven.Load() {
				continue
			}
			for _, w := range unsure {
				c := s.contacts[w.Name]
				c.due, addresses[c.address] = 0, true
				// A call from before the check cannot count, and may hang on a run that has ended.
				if c.callChecks < since {
					c.ended = c.calls
				}
			}
		}
	})
	return slices.Sorted(maps.Keys(addresses))
}
