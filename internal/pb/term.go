package pb

import "slices"

// IncludesTerm reports whether the history with these terms, which has reached the revision last, has a term's changes
// up to a revision. Term zero is what came before the first.
func IncludesTerm(terms []*Term, last, id, revision uint64) bool {
	for _, term := range slices.Backward(terms) {
		if term.Id == id {
			return revision <= last
		}
		last = term.Previous
	}
	return id == 0 && revision <= last
}
