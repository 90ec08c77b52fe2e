package backupjob

import "slices"

// Holders knows which runs of which nodes hold a backup's snapshot. A node that restarts loses its part, and the
// backup starts again once some piece has no holder. That includes pieces which are already copied, because a new
// leading coordinator learns about their files from the holders.
type Holders struct {
	runs map[string]uint64 // the incarnation of each holder
	// sets has, for each node, the different sets of nodes that hold a piece together with it.
	sets map[string][][]string
}

// NewHolders indexes a snapshot's pieces. run returns a node's present incarnation.
func NewHolders(held []*Held, run func(node string) uint64) *Holders {
	h := &Holders{runs: map[string]uint64{}, sets: map[string][][]string{}}
	seen := map[string]bool{}
	var sorted []string
	var key []byte
	for _, piece := range held {
		sorted, key = append(sorted[:0], piece.Nodes...), key[:0]
		slices.Sort(sorted)
		for _, node := range sorted {
			key = append(append(key, node...), 0)
		}
		if !seen[string(key)] {
			set := slices.Clone(sorted)
			seen[string(key)] = true
			for _, node := range set {
				h.runs[node], h.sets[node] = run(node), append(h.sets[node], set)
			}
		}
	}
	return h
}

// Needs reports whether node holds a piece that no other node holds and will keep. run returns a node's present
// incarnation, and staying says whether it is live and not about to be stopped.
func (h *Holders) Needs(node string, run func(node string) uint64, staying func(node string) bool) bool {
	keeps := func(other string) bool { return other != node && run(other) == h.runs[other] && staying(other) }
	return run(node) == h.runs[node] && slices.ContainsFunc(h.sets[node], func(set []string) bool { return !slices.ContainsFunc(set, keeps) })
}
