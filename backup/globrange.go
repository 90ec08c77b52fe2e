package backup

import (
	"slices"
	"strings"
)

// A NameRange is the table names from From up to, but not including, To.
type NameRange struct{ From, To string }

// NamesWithPrefix returns the range of the names that begin with prefix.
func NamesWithPrefix(prefix string) NameRange {
	return NameRange{prefix, prefix + "\xff"} // names are UTF-8, which lacks that byte
}

// Single reports whether the range holds only the name From.
func (r NameRange) Single() bool { return r.To == r.From+"\x00" }

// Ranges returns ranges that hold every name that could match. They are in order, and do not overlap.
func (g Globs) Ranges() []NameRange {
	var all, merged []NameRange
	for _, pattern := range g.patterns {
		all = append(all, NameRange{pattern, pattern + "\x00"})
	}
	for _, w := range g.wild {
		all = append(all, NamesWithPrefix(w.prefix))
	}
	slices.SortFunc(all, func(a, b NameRange) int { return strings.Compare(a.From, b.From) })
	for _, r := range all {
		if last := len(merged) - 1; last >= 0 && r.From < merged[last].To {
			merged[last].To = max(merged[last].To, r.To)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}
