package replication

// Quorums returns the ids of the voters, as the replica has applied them. While one takes the place of another,
// outgoing has those from before, and a decision needs a majority of each.
func (g *Group) Quorums() (voters, outgoing []uint64) {
	state := confState(g.answer().GetRoster())
	return state.Voters, state.VotersOutgoing
}

// LogEnd returns the term and index of the last entry in this replica's log.
func (g *Group) LogEnd() (term, index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.summary.last.term, g.summary.last.index
}
