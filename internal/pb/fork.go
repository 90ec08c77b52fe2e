package pb

// ForkFrom returns the fork at which a lineage was given up, or nil.
func ForkFrom(forks []*Fork, lineage uint64) *Fork {
	for _, fork := range forks {
		if fork.Parent == lineage {
			return fork
		}
	}
	return nil
}
