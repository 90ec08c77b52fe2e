package manifest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Contents identifies the pairs of each selected table of a backup.
type Contents struct {
	// Tables are in order of name.
	Tables []plan.Content
	// BackupTables and Excluded are as in [Manifest].
	BackupTables int64
	Excluded     []string
}

// ReadContents reads the entries of the tables that a request selects. Two tables have the same digest only if their data
// files and change lists have the same bytes, wherever those are stored. Equal totals would not show that. A fold changes
// those files and no pair, so a table that has had slices goes by its id and the point that last changed it.
func ReadContents(ctx context.Context, r Request) (c *Contents, err error) {
	stores, closeAll := OpenAll(ctx, slices.Concat([]string{r.URL}, r.Mirrors), objstore.Options{Dial: r.Dial})
	defer closeAll()
	err = readAny(ctx, stores, r, func(b *backup.Backup) error {
		tables, excluded, err := selectTables(ctx, b, r.Selection)
		if err != nil {
			return err
		}
		digests := make([][sha256.Size]byte, len(tables))
		var text []byte
		err = b.BaseFiles(ctx, tables, func(table int, f backup.File) error {
			text = append(append(text[:0], digests[table][:]...), f.SHA256[:]...)
			for _, list := range f.ChangeLists() {
				text = append(text, list.SHA256[:]...)
			}
			digests[table] = sha256.Sum256(text)
			return nil
		})
		if err != nil {
			return pageError{err}
		}
		c = &Contents{BackupTables: b.Summary.Tables, Excluded: excluded, Tables: make([]plan.Content, len(tables))}
		for i, t := range tables {
			if t.ChangedIn != "" {
				digests[i] = sha256.Sum256(fmt.Appendf(nil, "table %d as of %s", t.SourceID, t.ChangedIn))
			}
			c.Tables[i] = plan.Content{Name: t.Name, Digest: digests[i][:], Totals: t.Totals}
		}
		return nil
	})
	return c, err
}
