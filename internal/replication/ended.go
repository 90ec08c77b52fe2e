package replication

import (
	"slices"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file decides whether a host, as a witness, may say that its last run has ended. See "Twins" in doc.go.
//
// A disk that hears so stops waiting for that run. But the run may have proven the disk's clone, and so have promised to refuse
// the original. Its lock or its clean stop shows that it has ended, and only the witnesses can show that this disk remembers its promises.

// An audit asks the witnesses whether the disk holds every witnessed stamp of the last run. Unlike a proof it needs no
// admission, which may itself wait for the audit, and Repaired does not stand in for it. It is guarded by the lock of its stamps.
type audit struct {
	run    uint64 // the last one, or 0 if it may still be running or the audit has failed
	passed bool
	// As on the disk when it was opened.
	witnesses, former []*wire.Witness
	replies           map[string]*wire.NoteReply
	due               map[string]int64 // the beat from which a witness may be asked
}

// ended returns NoteReply.ended.
func (s *stamps) ended() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.audit.passed {
		return nil
	}
	return []uint64{s.audit.run}
}

// auditLocked takes in a witness's reply. It must see each one before the disk adopts its stamps.
func (s *stamps) auditLocked(witness string, reply *wire.NoteReply) {
	a := &s.audit
	switch {
	case a.run == 0 || a.passed:
	case s.lacksLocked(reply):
		a.run = 0
	default:
		a.replies[witness] = &wire.NoteReply{Record: reply.Record, Run: reply.Run} // it only reads, so no refusal need be firm
		replyOf := func(name string) *wire.NoteReply { return a.replies[name] }
		a.passed = len(a.witnesses) > 0 && s.heardEnough(a.witnesses, replyOf) && s.heardEnough(a.former, replyOf)
	}
}

// peekLocked reads the witnesses' records for the audit, and leaves them as they are. A run that is admitted sends stamps instead.
func (s *stamps) peekLocked() {
	a, h := &s.audit, s.host
	if a.run == 0 || a.passed {
		return
	}
	for _, w := range slices.Concat(a.witnesses, a.former) {
		if a.replies[w.Name] != nil || h.beats.Load() < a.due[w.Name] {
			continue
		}
		a.due[w.Name] = h.beats.Load() + refreshBeats
		h.env.note(w.Address, &wire.NoteRequest{Disk: h.config.DiskName, Witness: w.Name}, func(reply *wire.NoteReply, err error) {
			if err == nil {
				s.update(func() { s.auditLocked(w.Name, reply) })
			}
		})
	}
}
