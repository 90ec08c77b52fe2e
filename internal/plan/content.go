package plan

import "github.com/longshore-db/longshore/backup"

// Content identifies the pairs of one table of a backup.
type Content struct {
	Name string
	// Digest is the same for two tables only if they have the same pairs.
	Digest []byte
	backup.Totals
}
