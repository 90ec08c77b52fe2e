package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file has a leader time its members, so that a slow one costs no more than a dead one. It times one entry at once for
// each, from when a quorum has it until that member does. Two things follow, and neither affects safety:
//
//   - A host is slow if waiting for it takes longer than asking the witnesses. Requests then wait for whichever is first.
//   - A member is behind if it could not soon help to commit. It is named in Status.Lagging, and is not promoted or handed over to.
//
// Where every machine is busy, every member is often late, and so are the witnesses. Turning to them would then multiply each
// request's messages and syncs. So a member may also be as late as the witnesses' own answers often are.

// In beats.
const (
	// A member's host is slow once the member has cost slowDebt more than the witnesses would have, and for slowFor after that.
	// One hiccup stays under that debt, and a stuttering host is remembered from one pause to the next.
	slowDebt = 0.4
	slowFor  = 10
	// leastWitnessing is what asking the witnesses is taken to cost at least.
	leastWitnessing = 0.002
	// mostUsualLateness bounds usualLateness.
	mostUsualLateness = 0.8

	// A member is behind from when it is late by behindAfter, until it is late by under closeAgain.
	behindAfter = 4
	closeAgain  = 1
)

// missedBytes of committed entries, if a member turns out to lack them, put it behind at once.
const missedBytes = 1 << 20

// lateness is how far one member trails its group.
type lateness struct {
	index  uint64 // the entry that is being timed, or 0
	since  time.Time
	debt   time.Duration
	behind bool
}

// timeMembers is called on a leader whenever a promise may have arrived. A quorum has the entries up to reached.
func (r *replica) timeMembers(reached uint64) {
	h, now := r.host, r.host.env.now()
	for _, s := range r.roster().Seats {
		has, f := r.gate.of(s.Id).index, r.leadership.of(s.Id)
		l := &f.lateness
		if s.Id == r.id || !r.live(s.Id) || f.absent {
			l.index = 0
			continue
		}
		late := now.Sub(l.since)
		if l.index != 0 && late > h.span(behindAfter) {
			l.behind = true
		}
		if l.index != 0 && has >= l.index {
			l.index, l.behind = 0, l.behind && late >= h.span(closeAgain)
			l.debt = min(max(l.debt+late-h.costOfWitnesses()-h.usualLateness(), 0), h.span(slowDebt))
			if l.debt == h.span(slowDebt) && isVoter(s) {
				r.peers[r.nodes[s.Id]].slowUntil.Store(h.beats.Load() + slowFor)
			}
		}
		if has >= reached {
			l.behind = false
		} else if l.index == 0 {
			l.index, l.since = reached, now
		}
	}
}

// noteRejection takes in a member's word on where its log ends. So one that has just returned, or that a new leader
// has yet to time, is not counted on meanwhile.
func (r *replica) noteRejection(id uint64, m *raftpb.Message) {
	if hint := m.GetRejectHint(); hint < r.log.hard.commit && hint < r.log.overflow(missedBytes) {
		r.leadership.of(id).behind = true
	}
}

// countMissed counts the entries of an admitted message that extend the log, and that the group has committed without this member.
func (r *replica) countMissed(m *raftpb.Message) {
	last := r.log.last().index
	if m.GetType() != raftpb.MsgApp || m.GetIndex() > max(last, r.admitted) {
		return
	}
	for _, e := range m.Entries {
		if e.GetIndex() > last && e.GetIndex() <= m.GetCommit() {
			r.host.missed.Add(weigh(e.Data))
		}
	}
}

// MissedBytes returns how much its replicas have received of entries that were committed without them, since the host opened.
func (h *Host) MissedBytes() int64 { return h.missed.Load() }

// costOfWitnesses returns how long a commit has lately taken extra when it went on without a member.
func (h *Host) costOfWitnesses() time.Duration {
	return min(max(time.Duration(h.stamps.took.Load()), h.span(leastWitnessing)), h.span(lastMemberWait))
}

// timing holds sliding means of a round trip, and of how far each is from that mean.
type timing struct{ mean, jitter time.Duration }

func (t *timing) add(took time.Duration) {
	t.mean = cmp.Or(t.mean, took)
	t.jitter += ((took - t.mean).Abs() - t.jitter) / 8
	t.mean += (took - t.mean) / 8
}

// timeCallLocked notes how long a contact took to answer. The host's jitter is that of its steadiest quorum, so a few slow witnesses do not count.
func (s *stamps) timeCallLocked(c *contact, took time.Duration) {
	c.timing.add(min(took, s.host.span(1)))
	jitters := make([]time.Duration, 0, witnessCount+1)
	for _, w := range s.witnesses {
		jitters = append(jitters, s.contacts[w.Name].timing.jitter)
	}
	if slices.Sort(jitters); len(jitters) >= witnessQuorum {
		s.jitter.Store(int64(jitters[witnessQuorum-1]))
	}
}

// usualLateness returns by how much a sound member may trail the others. It is next to nothing unless the machines are busy.
func (h *Host) usualLateness() time.Duration {
	return min(4*time.Duration(h.stamps.jitter.Load()), h.span(mostUsualLateness))
}

// memberWait returns how long a request waits for the last member before it turns to the witnesses.
func (h *Host) memberWait() time.Duration { return h.span(lastMemberWait) + h.usualLateness() }

// slow reports whether requests should not wait for the peer.
func (p *peer) slow() bool { return p.host.beats.Load() < p.slowUntil.Load() }
