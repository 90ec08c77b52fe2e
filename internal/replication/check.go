package replication

import "slices"

// This file asks a host's witnesses whether its run is still the latest. That takes one round trip and no sync,
// so a witness whose disk is stalled answers too. It has refused every earlier run in memory before it does so durably.

// checks is guarded by the lock of its stamps.
type checks struct {
	// asked counts the checks. A call that begins after a check was asked for counts towards it.
	asked   uint64
	waiting []pendingCheck // in order
}

type pendingCheck struct {
	number uint64
	beat   int64
	passed func()
}

// check calls passed once a quorum of the witnesses has accepted this run, in calls that begin after now. If that
// takes longer than one call may, it never does. It returns the check's number.
func (s *stamps) check(passed func()) (number uint64) {
	s.update(func() {
		s.checks.asked++
		number = s.checks.asked
		s.checks.waiting = append(s.checks.waiting, pendingCheck{number, s.host.beats.Load(), passed})
	})
	return number
}

// endChecksLocked returns the checks that have passed, and drops those that have taken too long.
func (s *stamps) endChecksLocked() (passed []pendingCheck) {
	if len(s.checks.waiting) == 0 {
		return nil
	}
	checked := func(c *contact) uint64 { return c.checked }
	number := min(s.quorumLocked(s.witnesses, checked, s.checks.asked), s.quorumLocked(s.former, checked, s.checks.asked))
	s.checks.waiting = slices.DeleteFunc(s.checks.waiting, func(c pendingCheck) bool {
		if c.number <= number {
			passed = append(passed, c)
		}
		return c.number <= number || s.host.beats.Load() > c.beat+callBeats
	})
	return passed
}
