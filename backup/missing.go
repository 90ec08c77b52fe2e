package backup

import (
	"errors"
	"fmt"
	"strings"
)

// MaxMissingNames is how many of its missing tables a backup names.
const MaxMissingNames = 100

// Missing lists the tables that a partial backup was asked for and does not
// hold. The zero value means that the backup is complete.
type Missing struct {
	Count int64 `json:"count"`
	// Names holds the first [MaxMissingNames] of them, in bytewise order.
	Names []string `json:"names"`
}

// Add counts one more missing table. Add them in order of name.
func (m *Missing) Add(name string) {
	if m.Count++; len(m.Names) < MaxMissingNames {
		m.Names = append(m.Names, name)
	}
}

// String gives the count and the first few names, as in `2 tables ("a", "b")`.
func (m Missing) String() string {
	const shown = 3
	var names []string
	for _, name := range m.Names[:min(shown, len(m.Names))] {
		names = append(names, fmt.Sprintf("%q", name))
	}
	if m.Count > int64(len(names)) {
		names = append(names, "...")
	}
	noun := "tables"
	if m.Count == 1 {
		noun = "table"
	}
	return fmt.Sprintf("%d %s (%s)", m.Count, noun, strings.Join(names, ", "))
}

func (m Missing) check() error {
	if !inRange(m.Count) || int64(len(m.Names)) > min(m.Count, MaxMissingNames) {
		return errors.New("its list of missing tables does not match their count")
	}
	return nil
}
