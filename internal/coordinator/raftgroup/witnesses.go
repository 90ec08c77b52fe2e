package raftgroup

import (
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

// SetCandidates names the nodes that may witness this coordinator's disk, and those that will never
// return. They come from the replicated state, so they are ignored while that may be far behind.
func (q *Quorum) SetCandidates(zone string, candidates []replication.Candidate, gone []string) {
	if status := q.status(); status.Phase == replication.Running && status.Leader.ID != 0 {
		q.host.SetCandidates(zone, candidates, gone)
	}
}

// ShareAbsentNodes is called by the leader, which alone knows which nodes are absent. Its greetings pass the names on.
func (q *Quorum) ShareAbsentNodes(names []string) { q.absentNodes.Store(&names) }

// AbsentNodes returns the names that a leader last shared.
func (q *Quorum) AbsentNodes() []string {
	for name, answer := range q.LastGreetings() {
		if name != q.self.Name && answer.GetLeading() {
			q.absentNodes.Store(&answer.AbsentNodes)
		}
	}
	return q.lastAbsentNodes()
}

func (q *Quorum) lastAbsentNodes() []string {
	if names := q.absentNodes.Load(); names != nil {
		return *names
	}
	return nil
}

// Relocate notes where a node says that it is. After a power cut a witness may have a new address,
// which the catalog cannot record until this coordinator has reached it.
func (q *Quorum) Relocate(node, address string) { q.host.Relocate(node, address) }

// MissingWitnesses returns the silent witnesses of each coordinator that has too few left, as of the
// last greetings.
func (q *Quorum) MissingWitnesses() map[string][]string {
	missing := map[string][]string{}
	for name, answer := range q.LastGreetings() {
		if names := answer.GetMissingWitnesses(); len(names) > 0 {
			missing[name] = names
		}
	}
	return missing
}

// LastGreetings returns, by name, how each coordinator answered the last greeting; nil if it did not.
func (q *Quorum) LastGreetings() map[string]*quorumpb.Greeting {
	answers := map[string]*quorumpb.Greeting{}
	for _, seat := range q.store.Roster().GetMembers() {
		answers[seat.Name] = q.peers.outcome(q.AddressOf(seat.Name)).answer
	}
	answers[q.self.Name] = q.greeting()
	return answers
}
