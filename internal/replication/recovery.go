package replication

import (
	"slices"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A position is the end of a log. Positions are ordered as Raft orders logs in elections.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func later(p, q position) position {
	if p.before(q) {
		return q
	}
	return p
}

func positionOf(a *wire.Answer) position { return position{a.GetLogTerm(), a.GetLogIndex()} }

// recovery is the old-disk rule, without I/O.
//
// Every vote or acknowledgement that a replica may have forgotten went to another
// member, whose answer covered the term or the entry before it asked. So once all
// the others have answered, their highest term covers every forgotten vote, and
// their best position every forgotten entry.
//
// A proven disk has forgotten nothing that a decision counted on, so it needs no answer to be safe.
// It still hears from every live member that could lead, and at least one, which protects against a second old disk.
type recovery struct {
	self Member
	// floor is the least that the replica's own disk demands.
	floor position
	// answers holds each node's latest answer to this run's question. A later one is
	// as good as the first, and lowers the floor if its holder has lost its disk.
	answers map[string]*wire.Answer
	// settling are the nodes whose settlements it waits for.
	settling []string
	// excused are the nodes that are not live or whose replicas are broken, if the disk is proven.
	excused []string
	proven  bool
}

// A verdict is what the answers so far allow.
type verdict struct {
	// asked are the other members' nodes, and missing those whose answers are still needed.
	asked, missing []string
	// complete is whether there has been a Want and no answer is missing. Until then
	// nothing below may be relied on.
	complete bool
	term     uint64   // no vote may be cast in this term or before it
	floor    position // no log that ends before this may get a vote
	holder   string   // the node that holds the floor
}

func (c *recovery) judge(want *Want, own *wire.Roster) verdict {
	if want == nil {
		return verdict{}
	}
	v := verdict{floor: c.floor}
	members := c.members(want, own)
	for _, m := range members {
		if m.ID != c.self.ID && !slices.Contains(want.Gone, m.Node) && !slices.Contains(v.asked, m.Node) {
			v.asked = append(v.asked, m.Node)
		}
	}
	heard := slices.ContainsFunc(v.asked, func(node string) bool { return c.answers[node] != nil && !slices.Contains(c.excused, node) })
	for _, node := range v.asked {
		if heard && slices.Contains(c.excused, node) {
			continue // even if it has answered: its log would be a floor that nobody present might reach
		}
		answer, ok := c.answers[node]
		if !ok {
			v.missing = append(v.missing, node)
		}
		v.term = max(v.term, answer.GetTerm())
		if v.floor.before(positionOf(answer)) {
			v.floor, v.holder = positionOf(answer), node
		}
	}
	v.complete = len(v.missing) == 0 && (!want.Borrowed || c.proven || c.agreed(v.asked))
	return v
}

// agreed reports whether the answers of the asked nodes show that they are all the other members, without the word of
// the authority on membership. Each must have the same roster, which seats just them and this replica, and no later one in its log.
// A change that had been committed since would be in the log of one of them, as at most one disk is old.
func (c *recovery) agreed(asked []string) bool {
	if len(asked) == 0 {
		return false
	}
	roster := c.answers[asked[0]].GetRoster()
	members := everyone(roster)
	voters, _ := votersAndLearners(roster)
	unasked := func(m Member) bool { return m.ID != c.self.ID && !slices.Contains(asked, m.Node) }
	differs := func(node string) bool {
		answer := c.answers[node]
		theirs, _ := votersAndLearners(answer.GetRoster())
		return answer.GetChanging() || answer.GetRoster().GetGen() != roster.GetGen() ||
			!slices.Equal(theirs, voters) || !slices.Equal(everyone(answer.GetRoster()), members)
	}
	return len(voters) > 1 && hasMember(members, c.self.ID) && !slices.ContainsFunc(members, unasked) && !slices.ContainsFunc(asked, differs)
}

// members returns the list with the highest Gen. Within one Gen a list only loses
// members, each by a committed removal, so of several it takes what all share.
func (c *recovery) members(want *Want, own *wire.Roster) []Member {
	gen, members := want.Gen, slices.Concat(want.Members, want.Leaving)
	consider := func(roster *wire.Roster) {
		switch listed := everyone(roster); {
		case roster == nil || roster.Gen < gen:
		case roster.Gen > gen:
			gen, members = roster.Gen, listed
		default:
			members = slices.DeleteFunc(members, func(m Member) bool { return !hasMember(listed, m.ID) })
		}
	}
	consider(own)
	for _, answer := range c.answers {
		consider(answer.GetRoster())
	}
	slices.SortFunc(members, byID)
	return members
}

// admits reports whether a log that ends at p may get this replica's vote.
func (v verdict) admits(p position) bool { return v.complete && !p.before(v.floor) }

// waitingFor names the nodes that hold recovery up.
func (v verdict) waitingFor() []string {
	if v.complete && v.holder != "" {
		return []string{v.holder}
	}
	return v.missing
}

// mergeAnswers combines the answers of a host's replicas of one group.
func mergeAnswers(a, b *wire.Answer) *wire.Answer {
	end := later(positionOf(a), positionOf(b))
	merged := &wire.Answer{Term: max(a.GetTerm(), b.GetTerm()), LogTerm: end.term, LogIndex: end.index, Roster: a.GetRoster()}
	merged.Changing = a.GetChanging() || b.GetChanging()
	if a.GetRoster() == nil || a.GetRoster().GetGen() < b.GetRoster().GetGen() {
		merged.Roster = b.GetRoster()
	}
	return merged
}
