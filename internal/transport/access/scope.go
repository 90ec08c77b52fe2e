package access

import (
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
)

// A Scope is the table names that a caller may use or hear of. The zero value has every name.
type Scope struct {
	key    string
	globs  backup.Globs
	ranges []backup.NameRange
}

// NewScope returns the names that match some pattern, or all names if there is no pattern.
func NewScope(patterns []string) (Scope, error) {
	globs, err := backup.CompileGlobs(patterns)
	return Scope{strings.Join(patterns, "\xff"), globs, globs.Ranges()}, err // patterns are UTF-8, which lacks that byte
}

// All reports whether the scope is unlimited.
func (s *Scope) All() bool { return s.key == "" }

// Key differs between scopes that differ.
func (s *Scope) Key() string { return s.key }

// Has reports whether a name is in the scope.
func (s *Scope) Has(name string) bool { return s.All() || s.globs.Match(name) }

// Narrow returns the parts of some ordered, disjoint ranges in which the scope may have names.
func (s *Scope) Narrow(ranges []backup.NameRange) (narrowed []backup.NameRange) {
	if s.All() {
		return ranges
	}
	for _, r := range ranges {
		for _, own := range s.ranges {
			if both := (backup.NameRange{From: max(r.From, own.From), To: min(r.To, own.To)}); both.From < both.To {
				narrowed = append(narrowed, both)
			}
		}
	}
	return narrowed
}

// mayMatch is false only if a pattern matches no name in the scope. It compiles nothing, since no budget has admitted the call yet.
func (s *Scope) mayMatch(pattern string) bool {
	special := strings.IndexAny(pattern, `*?[\`)
	if special < 0 {
		return s.Has(pattern)
	}
	r := backup.NamesWithPrefix(pattern[:special])
	return slices.ContainsFunc(s.ranges, func(own backup.NameRange) bool { return own.From < r.To && r.From < own.To })
}
