package export

import (
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
)

// matches follows which globs have matched a ready table in one listing.
type matches struct {
	globs    backup.Globs
	patterns []string
	// unmatched holds the patterns that have not, each with whether it has matched a table that is not restored.
	unmatched map[string]bool
}

func newMatches(globs backup.Globs, patterns []string) matches {
	m := matches{globs, patterns, map[string]bool{}}
	for _, pattern := range patterns {
		m.unmatched[pattern] = false
	}
	return m
}

func (m matches) add(table client.Table) {
	for pattern := range m.globs.Matching(table.Name) {
		if _, open := m.unmatched[pattern]; open && readable(table) {
			delete(m.unmatched, pattern)
		} else if open {
			m.unmatched[pattern] = true
		}
	}
}

func (m matches) all() bool { return len(m.unmatched) == 0 }

// check fails for the first glob that has matched no ready table.
func (m matches) check() error {
	for _, pattern := range m.patterns {
		if restoring, open := m.unmatched[pattern]; restoring {
			return fmt.Errorf("%w: %q matches no table that is ready; `longshore jobs` shows the progress", client.ErrBeingRestored, pattern)
		} else if open {
			return fmt.Errorf("%w: %q matches none; `longshore tables` lists them", client.ErrNoSuchTable, pattern)
		}
	}
	return nil
}
