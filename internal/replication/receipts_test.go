package replication

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// slowLinks stops the clients, and has every link queue its frames for two seconds. From then on, it fails the seed if a message
// is repeated before the last has arrived. identify returns "" for an envelope that is of no interest. The result counts the others.
func (w *world) slowLinks(identify func(*wire.Envelope) string) (seen *int) {
	w.clients.stopped, w.shape.mixed, seen = true, false, new(int)
	w.hurryFills(0) // a member that gets its data says so, which is a reason for another try
	w.awaitWhole()
	var lag time.Duration
	arrives := map[string]time.Duration{}
	w.lag = func(c *simConnection, frame *wire.Frame) time.Duration {
		for data, e := bufio.NewReader(bytes.NewReader(frame.Data)), new(wire.Envelope); protodelim.UnmarshalFrom(data, e) == nil; {
			if what := identify(e); what != "" {
				key := fmt.Sprintf("%s of group %d from %s to %s", what, e.Group, c.from.name, c.to.name)
				if !c.to.off && w.clock < arrives[key] {
					w.failf("the %s is repeated while the last is on its way", key)
				}
				arrives[key] = w.clock + lag
				*seen++
			}
		}
		return lag
	}
	for ; lag < 2*time.Second; lag += defaultBeat / 2 { // a sudden step would look like silence
		w.runFor(2 * time.Second)
	}
	return seen
}

func (w *world) quickLinks() {
	w.lag = func(*simConnection, *wire.Frame) time.Duration { return 0 }
}

func isPreVote(e *wire.Envelope) bool {
	m := new(raftpb.Message)
	return e.Kind == wire.Envelope_RAFT && proto.Unmarshal(e.Raft, m) == nil && m.GetType() == raftpb.MsgPreVote
}

func (w *world) leads(r *simRecord) bool {
	for _, member := range r.want.Members {
		if m := w.machineOf(r, member); m != nil && m.handle.Status().Leading {
			return true
		}
	}
	return false
}

func TestACampaignIsNotRepeatedWhileItsMessagesWaitInAQueue(t *testing.T) {
	playScript(t, 3, func(w *world, r *simRecord) {
		campaigns := w.slowLinks(func(e *wire.Envelope) string {
			if isPreVote(e) {
				return "pre-vote"
			}
			return ""
		})
		w.crash(w.leaderFirst(r)[0])
		if !w.runUntil(5*time.Minute, func() bool { return w.leads(r) }) || *campaigns == 0 {
			w.failf("%d campaigns elected nobody%s", *campaigns, w.describe())
		}
		w.quickLinks()
	})
}

func TestAReadDoesNotAskAgainWhileItsQuestionsWaitInAQueue(t *testing.T) {
	playScript(t, 3, func(w *world, r *simRecord) {
		questions := w.slowLinks(func(e *wire.Envelope) string {
			if e.Kind == wire.Envelope_CONFIRM && e.WantsFirm {
				return fmt.Sprint("question ", e.Match)
			}
			return ""
		})
		before := w.counts.operations
		w.clients.start(r.keys.lo, false)
		if !w.runUntil(time.Minute, func() bool { return w.counts.operations > before }) || *questions == 0 {
			w.failf("%d questions confirmed no read", *questions)
		}
		w.quickLinks()
	})
}

// The others hear each member, so all count as live. But one reads nothing, as behind a long queue of entries.
func TestAQuorumRepeatsACampaignThatOneMemberHasYetToRead(t *testing.T) {
	playScript(t, 3, func(w *world, r *simRecord) {
		w.clients.stopped, w.shape.mixed = true, false
		w.awaitWhole()
		members, lost := w.leaderFirst(r), map[string]bool{}
		slow := members[0]
		w.lag = func(c *simConnection, frame *wire.Frame) time.Duration {
			if c.to.simNode == slow {
				frame.Data, frame.Sent = nil, 0
			} else if slices.ContainsFunc(envelopesOf(frame), isPreVote) && !lost[c.from.name] {
				frame.Data, lost[c.from.name] = nil, true // as if it had been ignored
			}
			return 0
		}
		leader := w.machineOf(r, r.want.Members[0]).handle.Status().Leader
		g := w.machineOf(r, leader).handle
		slow.process.execute(func() { g.post(g.replica.beginRecovery) })
		w.runFor(defaultBeat)
		if !w.runUntil(20*time.Second, func() bool { return w.leads(r) }) || len(lost) == 0 {
			w.failf("after %d lost campaigns nobody leads%s", len(lost), w.describe())
		}
		w.quickLinks()
		w.powerCut() // the links have lost envelopes without saying so
	})
}

func TestAReplicaWaitsOnlyForReceiptsThatWillCome(t *testing.T) {
	p := watchedPeer()
	queued := p.host.moment()
	for what, c := range map[string]struct {
		frame *wire.Frame
		waits bool
	}{
		"a receipt":                             {&wire.Frame{Read: queued}, false},
		"an earlier receipt":                    {&wire.Frame{Read: queued - 1}, true},
		"an older release":                      {&wire.Frame{}, false},
		"a host that has read nothing":          {&wire.Frame{Read: nothingRead}, true},
		"a host that does not hear this one":    {&wire.Frame{Read: nothingRead, Deaf: true}, false},
		"a receipt for a run with a fast clock": {&wire.Frame{Read: queued + 1e9}, true},
	} {
		if p.heard(c.frame, false, false); p.hasYetToRead(queued) != c.waits {
			t.Errorf("%s: a replica waits = %v", what, !c.waits)
		}
	}
}

// Its witnesses take three beats to answer, which is more than a candidate's first pause.
func TestACandidateWithTheVotesWaitsForSlowWitnesses(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		w.clients.stopped = true
		w.awaitWhole()
		members := w.leaderFirst(r)
		w.runFor(10 * time.Second)
		w.crash(members[0])
		var candidate *replica
		for end := w.clock + time.Minute; candidate == nil && w.clock < end; w.runFor(time.Millisecond) {
			for _, member := range r.want.Members {
				if m := w.machineOf(r, member); m != nil && m.handle.replica.role == raft.StateCandidate {
					candidate = m.handle.replica
				}
			}
		}
		for _, n := range w.nodes {
			if n.process != nil && !slices.Contains(members, n) {
				n.process.paused = true
			}
		}
		term := candidate.term
		if w.runFor(3 * defaultBeat); candidate.role != raft.StateCandidate || candidate.term != term {
			w.failf("the candidate of term %d is now a %v in term %d", term, candidate.role, candidate.term)
		}
	})
}
