package replication

import (
	"errors"
	"slices"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file keeps the disk's list of its witnesses' runs, any three of which may prove it (four, of six witnesses). See "Witnesses" in doc.go.
//
// A run that has been replaced may live on as a twin, and know nothing of the stamps that its successor takes. So the list
// holds every run that could prove some copy of the disk, and a stamp is not witnessed while three of them lack it.

// overdueBeats is how far a witness's last answer may lag behind those of a quorum before its run is withdrawn. That
// leaves room on the list for another witness to restart.
const overdueBeats = 2 * refreshBeats

// A listedRun is a witness's run that a proven run of this host has reached.
type listedRun struct {
	run uint64
	// withdrawn is set once new copies of the disk no longer accept it. Older ones do, until changedAt is witnessed.
	withdrawn bool
	changedAt uint64 // the first stamp that is stored with it as it is now
}

// isSureLocked reports whether a witness's latest answer came from a run that may prove this disk after its next start.
func (s *stamps) isSureLocked(c *contact) bool {
	l, ok := s.listed[c.name]
	return ok && !l.withdrawn && l.run == c.reply.GetRun()
}

// reviewListLocked takes the next step towards listing the present run of each witness that answers.
func (s *stamps) reviewListLocked() {
	stuck := s.stuckOnListLocked()
	for name, l := range s.listed {
		switch c := s.contacts[name]; {
		case !s.isWitnessLocked(name), l.withdrawn && s.witnessed >= l.changedAt, slices.Contains(c.reply.GetEnded(), l.run):
			delete(s.listed, name)
			s.changed = true
		case !l.withdrawn && (stuck || c.reply != nil && c.reply.Run != l.run || s.overdueLocked(c)):
			s.listed[name], s.changed = listedRun{run: l.run, withdrawn: true, changedAt: s.begun + 1}, true
		}
	}
	if stuck {
		if !s.changed && s.stored == s.begun {
			s.restart.Send()
		}
		return
	}
	for name, c := range s.contacts {
		// A call to a silent witness hangs for long. Only a recent answer keeps a run that was overdue from being listed again.
		recent := c.answering && s.host.beats.Load() < c.answeredAt+overdueBeats
		if _, ok := s.listed[name]; !ok && s.proven.Load() && recent && c.reply.Sure && s.isWitnessLocked(name) {
			s.listed[name], s.changed = listedRun{run: c.reply.Run, changedAt: s.begun + 1}, true
		}
	}
}

// stuckOnListLocked reports whether a group waits for this run's first stamp, and only the list that the run has inherited keeps
// that from being witnessed. It happens after a power cut from which two witnesses do not return.
func (s *stamps) stuckOnListLocked() bool {
	return s.witnessed == 0 && len(s.waiting) > 0 && slices.ContainsFunc([][]*wire.Witness{s.witnesses, s.former}, func(set []*wire.Witness) bool {
		answering := slices.DeleteFunc(slices.Clone(set), func(w *wire.Witness) bool { return !s.contacts[w.Name].answering })
		return len(answering) >= witnessQuorum && !s.quorumPresentLocked(set)
	})
}

// ErrStaleList is the reason for NeedsRestart.
var ErrStaleList = errors.New("it waits for earlier runs of its disk's witnesses, which do not answer")

// NeedsRestart signals that the owner should close the Host and open it again. Only a new run can drop a list that holds it up.
func (h *Host) NeedsRestart() <-chan struct{} { return h.stamps.restart }

// overdueLocked compares a witness with the others and not with the time, so that a host which is cut off withdraws nobody.
func (s *stamps) overdueLocked(c *contact) bool {
	ahead := 0
	for _, other := range s.contacts {
		if other.answering && other.answeredAt >= c.answeredAt+overdueBeats && s.isWitnessLocked(other.name) {
			ahead++
		}
	}
	return ahead >= witnessQuorum
}

// quorumLocked returns the highest count that enough of a set have reached for every proof to meet it, or most if the set
// is empty. That takes four witnesses, or three if the listed runs that fall short are too few for a proof.
func (s *stamps) quorumLocked(set []*wire.Witness, count func(*contact) uint64, most uint64) uint64 {
	var byName, byRun []uint64
	for _, w := range set {
		c := s.contacts[w.Name]
		if c.answering || !slices.Contains(s.gone, w.Name) {
			byName = append(byName, count(c))
		}
		if l, ok := s.listed[w.Name]; ok && (c.reply == nil || c.reply.Run == l.run) {
			byRun = append(byRun, count(c))
		} else if ok {
			byRun = append(byRun, 0)
		}
	}
	if len(byName) == 0 {
		return most
	}
	slices.Sort(byName)
	slices.Sort(byRun)
	// If so many are gone for good that too few are left, all the others suffice: nobody can be proven without them.
	reachedBy := func(witnesses int) uint64 { return byName[max(len(byName)-witnesses, 0)] }
	provers := sureQuorum(len(set))
	if len(byRun) < provers {
		return reachedBy(witnessQuorum)
	}
	return max(reachedBy(witnessQuorum+1), min(reachedBy(witnessQuorum), byRun[provers-1]))
}

// inheritList takes the runs that may prove the disk from its record, before this run's epoch is stored.
//
// With too few of them left, the list can only hold this run up, so it starts afresh. That is safe
// for copies from before this run: it is proven by witnesses that would disprove them, or else asks every member, and the
// members then find that they missed a run. Later copies account for this run, so the list must first be gone from the disk.
func (s *stamps) inheritList(record *wire.StampRecord) {
	s.provers, s.listed = map[string]uint64{}, map[string]listedRun{}
	for _, l := range record.Listed {
		if s.listed[l.Witness] = (listedRun{run: l.Run, withdrawn: l.Withdrawn, changedAt: 1}); !l.Withdrawn {
			s.provers[l.Witness] = l.Run
		}
	}
	if len(s.listed) > 0 && len(s.provers) < sureQuorum(len(record.Witnesses)) {
		clear(s.listed)
		record.Listed = nil
		s.host.store([]byte(stampKey), record)
	}
}

func (s *stamps) listLocked() (runs []*wire.ListedRun) {
	for _, c := range s.sortedContactsLocked() {
		if l, ok := s.listed[c.name]; ok {
			runs = append(runs, &wire.ListedRun{Witness: c.name, Run: l.run, Withdrawn: l.withdrawn})
		}
	}
	return runs
}
