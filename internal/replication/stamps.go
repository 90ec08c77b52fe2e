package replication

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file has a host's own disk witnessed, and proves it after a restart. See "Witnesses" in doc.go.

const (
	stampKey = "ws" // a wire.StampRecord
	// keptRuns is how many runs' stamps a disk keeps. A witness that still holds an older one makes
	// the proof fail, which costs only time.
	keptRuns = 256
)

// stamps is the state of this host's disk as its witnesses know it. Its methods never block.
//
// Invariants:
//  1. witnessed <= stored <= begun <= stored+1.
//  2. Every change of the record is written with a new stamp, and no stamp is sent before it is durable.
//  3. A copy of the disk that lacks a witnessed stamp cannot be proven by the witnesses that it names.
type stamps struct {
	host *Host
	// proven is set once the disk is known to hold every promise that any decision has counted on.
	proven atomic.Bool
	// took is a sliding mean of how long replicas have waited for a stamp to be witnessed, as a time.Duration.
	took atomic.Int64
	// jitter is that of its calls to the witnesses, as a time.Duration: see lateness.go.
	jitter atomic.Int64

	mu sync.Mutex
	// The record as it will next be written. Its slices are replaced, never changed.
	held              []*wire.Stamp
	witnesses, former []*wire.Witness
	listed            map[string]listedRun // by witness
	repaired          uint64               // see wire.Lineage
	changed           bool
	changedAt         uint64        // the first stamp that is stored with the present witnesses
	reviewedAt        int64         // the beat at which they were last chosen
	durable           []*wire.Stamp // held, as last stored

	// missedRun is set once a run is known that the disk does not account for. Only Repaired can prove it then.
	missedRun bool
	provers   map[string]uint64 // by witness, the run that was sure when the disk was opened
	checks    checks
	// mayBeClone is set unless the last run is known to have ended, and to have shut out its own twins by a repair.
	mayBeClone bool
	audit      audit
	restart    parallel.Signal // see NeedsRestart

	// Counts of this run's stamps.
	wanted, begun, stored, witnessed uint64
	// timed is the stamp whose wait is being measured, or 0.
	timed      uint64
	timedSince time.Time

	zone       string
	candidates []Candidate // nil until the owner has given them
	gone       []string
	contacts   map[string]*contact
	waiting    map[certification]uint64 // the stamp that each asker waits for
}

// A certification is one replica's request that this host's disk be witnessed.
type certification struct {
	node string
	name
}

func (s *stamps) open(h *Host) error {
	s.host, s.restart = h, parallel.NewSignal()
	return catch(func() {
		record := readMessage(h.disk, []byte(stampKey), new(wire.StampRecord))
		s.held, s.witnesses, s.former, s.repaired = record.Stamps, record.Witnesses, record.Former, record.Repaired
		s.contacts, s.waiting, s.changedAt = map[string]*contact{}, map[certification]uint64{}, 1
		last := readMessage(h.disk, []byte(ownRunsKey), new(wire.RunRecord))
		s.audit = audit{
			run:       h.endedRun(last),
			witnesses: s.witnesses, former: s.former, replies: map[string]*wire.NoteReply{}, due: map[string]int64{},
		}
		s.mayBeClone = s.audit.run == 0 || s.repaired != LatestEpoch(last.Epochs)
		s.inheritList(record)
		s.updateContactsLocked()
	})
}

// SetCandidates gives the host its zone and the Shortlist to choose its witnesses from, and names the hosts that
// will never return. It does not block.
func (h *Host) SetCandidates(zone string, candidates []Candidate, gone []string) {
	s := &h.stamps
	s.update(func() {
		s.zone, s.candidates, s.gone = zone, append([]Candidate{}, candidates...), slices.Clone(gone)
		s.updateContactsLocked()
	})
}

// Proven reports whether the disk is known to have forgotten nothing that matters, because its
// witnesses say so or Repaired was called. Replicas then recover without the members that are absent.
func (h *Host) Proven() bool { return h.stamps.proven.Load() }

// Repaired tells the host that every replica which an earlier run may have had on this disk is now
// Running, or no longer a member. A new disk is proven only in this way, and so is one that was rolled back.
// The owner calls it in every run, proven or not. It does not block, and may be repeated.
func (h *Host) Repaired() {
	s, proved := &h.stamps, false
	s.update(func() {
		if s.repaired != h.runs.own.Epoch {
			s.repaired, s.changed, proved = h.runs.own.Epoch, true, !s.proven.Swap(true)
		}
	})
	if proved {
		h.announceProof()
	}
}

// DistrustWitnesses tells the host that some process knows of a run which the disk does not account for: see Meet. That run may
// have had other witnesses, so the word of those that the disk names proves nothing. It does not block.
func (h *Host) DistrustWitnesses() {
	s := &h.stamps
	s.update(func() {
		if s.repaired != h.runs.own.Epoch {
			s.missedRun = true
			s.proven.Store(false)
		}
	})
}

func (s *stamps) isGone(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.gone, name)
}

func (h *Host) announceProof() { h.wakeInSweep(slices.Values(h.replicas())) }

// next returns the first stamp that will follow all that has been written, or nil if the disk has no
// witnesses. Such a disk is never proven after a restart, so its promises need no stamp.
func (s *stamps) next() *wire.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.witnesses)+len(s.former) == 0 {
		return nil
	}
	return &wire.Stamp{Run: s.host.incarnation, Count: s.begun + 1}
}

// certify has a stamp witnessed, and tells the asker of the progress until it is.
func (s *stamps) certify(asker certification, stamp *wire.Stamp) {
	if stamp.GetRun() != s.host.incarnation {
		return // this run cannot tell whether the disk still holds an earlier run's promise
	}
	var witnessed uint64
	s.update(func() {
		if witnessed = s.witnessed; stamp.Count > witnessed {
			s.wanted, s.waiting[asker] = max(s.wanted, stamp.Count), max(s.waiting[asker], stamp.Count)
			if s.timed == 0 {
				s.timed, s.timedSince = stamp.Count, s.host.env.now()
			}
		}
	})
	if stamp.Count <= witnessed {
		s.tell(asker, witnessed)
	}
}

// request has a stamp witnessed that follows all that has been written, and returns its count.
func (s *stamps) request() (count uint64) {
	s.update(func() {
		count = s.begun + 1
		s.wanted = max(s.wanted, count)
	})
	return count
}

// Witness has the witnesses vouch for all that the disk has stored so far, and does not block. Once done reports true,
// a replica on an older copy of the disk stays silent until it has heard from every other member.
func (h *Host) Witness() (done func() bool) {
	count := h.stamps.request()
	return func() bool { return h.stamps.isWitnessed(count) }
}

func (s *stamps) isWitnessed(count uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return count <= s.witnessed
}

func (s *stamps) tell(asker certification, witnessed uint64) {
	s.host.peer(asker.node, nil).send(&wire.Envelope{
		Kind: wire.Envelope_CERTIFIED, Group: asker.group, To: asker.replica, Stamp: &wire.Stamp{Run: s.host.incarnation, Count: witnessed},
	})
}

// update makes a change under the lock, and then does whatever has become possible.
func (s *stamps) update(change func()) {
	s.mu.Lock()
	change()
	proved := s.provesLocked() && s.proven.CompareAndSwap(false, true)
	if s.proven.Load() {
		s.adoptLocked()
		s.reviewWitnessesLocked()
	}
	askers, witnessed, passed := s.advanceLocked(), s.witnessed, s.endChecksLocked()
	s.reviewListLocked()
	s.writeLocked()
	s.callLocked()
	s.mu.Unlock()

	if proved {
		s.host.config.Log.Info("the witnesses have proven that the disk is not old")
		s.host.announceProof()
	}
	for _, asker := range askers {
		s.tell(asker, witnessed)
	}
	for _, check := range passed {
		check.passed()
	}
}

// accountsFor reports whether a disk with the given stamps holds another, or was repaired after that one's run.
func (s *stamps) accountsFor(held []*wire.Stamp, stamp *wire.Stamp) bool {
	return holds(held, stamp) || stamp.Epoch != 0 && stamp.Epoch < s.host.runs.own.Repaired
}

// provesLocked reports whether the replies so far show that the disk holds every witnessed stamp.
func (s *stamps) provesLocked() bool {
	if s.proven.Load() || s.missedRun || len(s.witnesses) == 0 {
		return false
	}
	for _, c := range s.contacts {
		if s.lacksLocked(c.reply) {
			return false
		}
	}
	replyOf := func(name string) *wire.NoteReply { return s.contacts[name].reply }
	return s.heardEnough(s.witnesses, replyOf) && s.heardEnough(s.former, replyOf)
}

// lacksLocked reports whether a witness holds a stamp that the disk does not account for.
func (s *stamps) lacksLocked(reply *wire.NoteReply) bool {
	return slices.ContainsFunc(reply.GetRecord().GetStamps(), func(stamp *wire.Stamp) bool { return !s.accountsFor(s.held, stamp) })
}

// heardEnough reports whether every quorum of a set includes a witness that has answered from
// an up-to-date disk. One witness that is not sure may have an old disk or a twin, unless another has been emptied:
// at most one is lost along with this disk. All that look emptied are left out, however many they are.
// One whose refusal of earlier runs is not firm may yet forget it unnoticed, and so is not sure either.
func (s *stamps) heardEnough(set []*wire.Witness, replyOf func(name string) *wire.NoteReply) bool {
	silent, emptied, unsure := 0, 0, 0
	for _, w := range set {
		switch reply := replyOf(w.Name); {
		case reply == nil:
			silent++
		case !reply.Record.GetComplete():
			emptied++
		case reply.Run != s.provers[w.Name], reply.NotFirm:
			unsure++
		}
	}
	return silent+max(emptied, min(unsure, 1)) < witnessQuorum
}

// adoptLocked takes in the stamps of a history that a rollback has lost. A proven disk has made up for it.
func (s *stamps) adoptLocked() {
	for _, c := range s.sortedContactsLocked() {
		for _, stamp := range c.reply.GetRecord().GetStamps() {
			if !s.accountsFor(s.held, stamp) {
				s.held, s.changed = withStamp(s.held, stamp), true
			}
		}
	}
}

// advanceLocked counts the newest witnessed stamp, and returns the askers that must hear of it.
func (s *stamps) advanceLocked() []certification {
	witnessed := min(s.quorumHoldsLocked(s.witnesses), s.quorumHoldsLocked(s.former))
	if witnessed <= s.witnessed {
		return nil
	}
	s.witnessed = witnessed
	if s.timed != 0 && s.timed <= witnessed {
		s.timed = 0
		s.took.Store((3*s.took.Load() + int64(s.host.env.now().Sub(s.timedSince))) / 4)
	}
	askers := slices.SortedFunc(maps.Keys(s.waiting), func(a, b certification) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.replica, b.replica))
	})
	maps.DeleteFunc(s.waiting, func(_ certification, count uint64) bool { return count <= witnessed })
	return askers
}

// quorumHoldsLocked returns the newest stamp that a quorum of a set holds.
func (s *stamps) quorumHoldsLocked(set []*wire.Witness) uint64 {
	return s.quorumLocked(set, func(c *contact) uint64 { return c.stored }, s.stored)
}

// writeLocked begins to store the next stamp, if one is needed and none is being stored.
func (s *stamps) writeLocked() {
	first := s.begun == 0 && len(s.contacts) > 0
	if s.begun > s.stored || !first && !s.changed && s.wanted <= s.begun {
		return
	}
	s.begun, s.changed = s.begun+1, false
	s.held = withStamp(s.held, &wire.Stamp{Run: s.host.incarnation, Count: s.begun})
	s.held = s.held[max(len(s.held)-keptRuns, 0):]
	record := &wire.StampRecord{Stamps: s.held, Witnesses: s.witnesses, Former: s.former, Repaired: s.repaired, Listed: s.listLocked()}
	s.host.env.spawn(name{}, func() { s.store(record) })
}

// store writes the record of the stamp that has been begun, and tries again for as long as that fails.
func (s *stamps) store(record *wire.StampRecord) {
	h := s.host
	if !h.enter() {
		return
	}
	defer h.running.Done()
	if err := catch(func() { h.store([]byte(stampKey), record) }); err != nil {
		h.config.Log.Error("cannot store the disk's stamp", "error", err)
		h.env.after(h.span(refreshBeats), func() { s.store(record) })
		return
	}
	s.update(func() { s.stored, s.durable = s.begun, record.Stamps })
}
