package catalog

import "github.com/longshore-db/longshore/backup"

// Globs compiles patterns that select among the cluster's tables. It refuses a pattern that is one
// table's exact name and also matches another, whatever state the two tables are in.
func (c *Catalog) Globs(patterns []string) (backup.Globs, error) {
	globs, err := backup.CompileGlobs(patterns)
	if err != nil {
		return globs, err
	}
	exists := func(text string) bool { return c.names.Has(name{text: text}) }
	return globs, globs.CheckUnambiguous(exists, func(yield func(string) bool) {
		c.names.Ascend(func(n name) bool { return yield(n.text) })
	})
}
