package replication

import (
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file calls a host's witnesses and candidates, and replaces the witnesses that stay away.

// In beats.
const (
	// A witness is called this often even with no new stamp, which makes it sure again soon after it
	// restarts. Other candidates are called to learn whether they are usable, and so that they know of
	// every run if an old copy of the disk names them.
	refreshBeats   = 2
	candidateBeats = 20
	// callBeats limits one call, and a witness that has not answered for awayBeats is reported as missing.
	callBeats = 20
	awayBeats = 20
)

// A contact is a witness or a candidate. One call at a time is made to it, unless one to a witness hangs.
type contact struct {
	name, address string
	home          string // its address among the candidates, or else on the disk
	claimed       string // an address from Relocate, to try after a call to its home has failed
	calls         uint64 // how many have begun
	ended         uint64 // the latest that has ended or been given up; no earlier one's answer counts
	calledAt      int64  // the beat at which the latest began
	callChecks    uint64 // how many checks had been asked for when the latest call began
	due           int64  // the beat of the next call
	// Whether any call has ended, whether the last one succeeded, and the beat at which one last did.
	tried, answering bool
	stalled          bool // the last call failed, but the next may count towards a check
	answeredAt       int64
	reply            *wire.NoteReply // the latest; nil before the first
	stored           uint64          // the newest stamp of this run that it has stored
	timing           timing          // of the calls that it has answered
	checked          uint64          // how many checks had been asked for when the last call that it accepted began
}

// Relocate tells the host that a candidate or witness may have a new address. Any process may claim one, so the host
// tries it only if the known address does not answer, goes back when it fails, and never stores it.
func (h *Host) Relocate(name, address string) {
	s := &h.stamps
	s.update(func() {
		if c := s.contacts[name]; c != nil {
			c.claimed = address
		}
	})
}

// callNewRun calls a contact at once if an earlier run gave its last answer. A call that is under way is given up,
// as it may hang on that run. Until the new one is listed, this host could be left with too few for a proof.
// After a failed call nothing hangs on that run, and the next may be the only try of an address from Relocate.
func (s *stamps) callNewRun(name string, run uint64) {
	s.update(func() {
		if c := s.contacts[name]; c != nil && c.answering && c.reply.Run != run {
			c.ended, c.due = c.calls, 0
		}
	})
}

// Witnesses names the hosts that the disk relies on: its witnesses, and during a change the former ones. The larger set comes first.
func (h *Host) Witnesses() []string {
	s := &h.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.former) > len(s.witnesses) {
		return witnessNames(slices.Concat(s.former, s.witnesses))
	}
	return witnessNames(slices.Concat(s.witnesses, s.former))
}

// MissingWitnesses names the witnesses that do not answer, if too few do to have a stamp witnessed.
// The host's groups then serve only while all their members are present.
func (h *Host) MissingWitnesses() (missing []string) {
	s := &h.stamps
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, set := range [][]*wire.Witness{s.witnesses, s.former} {
		if s.quorumPresentLocked(set) {
			continue
		}
		for _, w := range set {
			if s.awayLocked(s.contacts[w.Name]) && !slices.Contains(s.gone, w.Name) {
				missing = append(missing, w.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(missing)))
}

// lacksWitnesses reports whether some witnesses are stalled, and too few others answer to have a stamp witnessed.
func (s *stamps) lacksWitnesses() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	stalled := false
	stores := func(c *contact) uint64 {
		if stalled = stalled || c.stalled; c.answering {
			return 1
		}
		return 0
	}
	return min(s.quorumLocked(s.witnesses, stores, 1), s.quorumLocked(s.former, stores, 1)) == 0 && stalled
}

// quorumPresentLocked reports whether the witnesses of a set that are not away can witness a stamp.
func (s *stamps) quorumPresentLocked(set []*wire.Witness) bool {
	present := func(c *contact) uint64 {
		if s.awayLocked(c) {
			return 0
		}
		return 1
	}
	return s.quorumLocked(set, present, 1) > 0
}

func (s *stamps) awayLocked(c *contact) bool {
	return c.tried && !c.answering && s.host.beats.Load()-c.answeredAt >= awayBeats
}

func (s *stamps) isWitnessLocked(name string) bool {
	named := func(w *wire.Witness) bool { return w.Name == name }
	return slices.ContainsFunc(s.witnesses, named) || slices.ContainsFunc(s.former, named)
}

func (s *stamps) sortedContactsLocked() []*contact {
	return slices.SortedFunc(maps.Values(s.contacts), func(a, b *contact) int { return strings.Compare(a.name, b.name) })
}

// updateContactsLocked keeps a contact for each witness, and for each candidate if there are enough.
func (s *stamps) updateContactsLocked() {
	old := s.contacts
	s.contacts = map[string]*contact{}
	keep := func(name, address string) *contact {
		if old[name] == nil {
			old[name] = &contact{name: name, address: address, home: address, answeredAt: s.host.beats.Load()}
		}
		s.contacts[name] = old[name]
		return old[name]
	}
	for _, w := range slices.Concat(s.witnesses, s.former) {
		keep(w.Name, w.Address)
	}
	if len(s.candidates) >= witnessCount {
		for _, candidate := range s.candidates {
			if c := keep(candidate.Name, candidate.Address); c.home != candidate.Address {
				c.address, c.home = candidate.Address, candidate.Address
			}
		}
	}
}

// reviewWitnessesLocked takes the next step towards the best witnesses, on a proven disk.
//
// Copies of the disk from before a change still name the former witnesses. So those count too, until a
// quorum of them holds a stamp that such copies lack.
func (s *stamps) reviewWitnessesLocked() {
	if len(s.former) > 0 {
		if s.quorumHoldsLocked(s.former) < s.changedAt {
			return
		}
		s.former, s.changed = nil, true
		s.updateContactsLocked()
	}
	if s.candidates == nil || s.reviewedAt == s.host.beats.Load() && len(s.witnesses) > 0 {
		return
	}
	s.reviewedAt = s.host.beats.Load()
	chosen, ok := s.chooseLocked()
	switch {
	case !ok:
	case !slices.EqualFunc(chosen, s.witnesses, func(a, b *wire.Witness) bool { return a.Name == b.Name }):
		s.host.config.Log.Info("choosing new witnesses for the disk", "witnesses", witnessNames(chosen))
		s.witnesses, s.former, s.changed, s.changedAt = chosen, s.witnesses, true, s.begun+1
	case !slices.EqualFunc(chosen, s.witnesses, func(a, b *wire.Witness) bool { return a.Address == b.Address }):
		s.witnesses, s.changed = chosen, true
	}
}

// chooseLocked returns the best witnesses in order of name, unless too little is known to choose.
func (s *stamps) chooseLocked() (chosen []*wire.Witness, ok bool) {
	for _, c := range s.contacts {
		if !c.tried && s.host.beats.Load()-c.answeredAt < refreshBeats || c.answering && !c.reply.Record.GetComplete() {
			return nil, false // a call that is under way will tell
		}
	}
	// A witness that fails while a quorum answers is replaced at once, since no zone can be lost until it is.
	usable := func(name string) bool {
		c := s.contacts[name]
		return c.answering || s.isWitnessLocked(name) && !s.awayLocked(c) && !s.overdueLocked(c)
	}
	working, stale := 0, false
	for _, c := range chooseWitnesses(s.zone, s.candidates, usable, s.isWitnessLocked) {
		chosen = append(chosen, &wire.Witness{Name: c.Name, Address: c.Address})
		if usable(c.Name) {
			working++
		}
		// A new witness's run must be listed in the same write as the change, or a crash just then could leave too few for a proof.
		if c := s.contacts[c.Name]; c.answering && !s.isWitnessLocked(c.name) && (!c.reply.Sure || s.host.beats.Load() > c.answeredAt+refreshBeats) {
			c.due, stale = 0, true
		}
	}
	slices.SortFunc(chosen, func(a, b *wire.Witness) int { return strings.Compare(a.Name, b.Name) })
	return chosen, len(chosen) == 0 || working >= witnessQuorum && !stale
}

func witnessNames(witnesses []*wire.Witness) (names []string) {
	for _, w := range witnesses {
		names = append(names, w.Name)
	}
	return names
}

// callLocked sends the newest durable stamp to each contact that needs it or is due for a call.
func (s *stamps) callLocked() {
	h, now, proven := s.host, s.host.beats.Load(), s.proven.Load()
	if !h.Admitted() {
		s.peekLocked()
		return
	}
	for _, c := range s.sortedContactsLocked() {
		witness := s.isWitnessLocked(c.name)
		behind := c.answering && (witness && (c.stored < s.stored || c.checked < s.checks.asked) || proven && !c.reply.Sure)
		behind = behind || witness && c.stalled && c.checked < s.checks.asked
		// A call that was lost in a cut may hang long after it has healed, and an absent zone is noticed only beside fresh answers.
		calling := c.ended < c.calls && (!witness || now < c.calledAt+refreshBeats)
		if calling || s.stored == 0 || !behind && now < c.due {
			continue
		}
		request := &wire.NoteRequest{
			Disk: h.config.DiskName, Witness: c.name, Lineage: h.runs.own, WantsFirm: witness && s.mayBeClone && !proven,
			Stamp: &wire.Stamp{Run: h.incarnation, Count: s.stored, Epoch: h.runs.own.Epoch}, Checks: witness,
		}
		for _, stamp := range c.reply.GetRecord().GetStamps() {
			if s.accountsFor(s.durable, stamp) {
				request.Held = append(request.Held, stamp)
			}
		}
		if proven {
			request.ProvenTo = c.reply.GetRun()
		}
		switch {
		case c.answering:
		case c.address != c.home:
			c.address = c.home
		case c.claimed != "":
			c.address, c.claimed = c.claimed, ""
		}
		call, checks, address, home := c.calls+1, s.checks.asked, c.address, c.home
		c.calls, c.calledAt, c.callChecks = call, now, checks
		began := h.env.now()
		h.env.note(address, request, func(reply *wire.NoteReply, err error) {
			if h.HearOfRun(reply.GetSupersededBy()) {
				err = ErrSuperseded
			}
			s.update(func() {
				if call <= c.ended {
					return
				}
				if c.ended = call; err == nil && c.answering { // or else it may have had to connect
					s.timeCallLocked(c, h.env.now().Sub(began))
				}
				// A quorum counts a witness as the run of its last full reply.
				c.stalled = err == nil && reply.Stalled && reply.Run == c.reply.GetRun()
				if reply.GetStalled() {
					err = ErrStalled
				}
				if s.endCallLocked(c, request, reply, err); err != nil && !c.stalled {
					return
				}
				if c.checked = checks; c.home == home {
					c.address = address // a later call may have tried the other
				}
			})
		})
	}
}

func (s *stamps) endCallLocked(c *contact, request *wire.NoteRequest, reply *wire.NoteReply, err error) {
	now := s.host.beats.Load()
	if c.answering {
		c.answeredAt = max(c.answeredAt, now-refreshBeats) // a candidate is called too rarely to count from its last answer
	}
	c.tried, c.answering, c.due = true, err == nil, now+1
	if err != nil {
		return
	}
	c.reply, c.stored, c.answeredAt, c.due = reply, request.Stamp.Count, now, now+candidateBeats
	if reply.NotFirm {
		c.due = now + 1
	} else if s.isWitnessLocked(c.name) {
		c.due = now + refreshBeats
	}
	s.auditLocked(c.name, reply)
}
