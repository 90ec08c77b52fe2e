package backup_test

import (
	"crypto/sha256"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

func TestAPointSharesItsParentsPages(t *testing.T) {
	store, files := new(backuptest.Memory), make([]backup.File, 30_000)
	for i := range files {
		files[i] = entry(i)
		files[i].SHA256 = sha256.Sum256([]byte(files[i].Name))
	}
	write := func(parent *backup.Backup, tables ...[]backup.File) *backup.Backup {
		store.Remove(backup.RootName)
		w := must(backup.CreateWith(t.Context(), store, backup.NewID(), backup.Options{Point: new(backup.Point), Parent: parent}))
		for i, files := range tables {
			var totals backup.Totals
			for _, f := range files {
				totals.Add(f.Totals)
			}
			check(t, w.AddTable(string(rune('a'+i)), totals, files))
		}
		return must(w.Commit(t.Context()))
	}
	parent := write(nil, files)
	// The table has lost its first file, and has a restored copy beside it.
	if added := write(parent, files[1:], files).Point.AddedBytes; added == 0 || added > parent.Point.AddedBytes/3 {
		t.Errorf("the second point added %d bytes of pages to %d", added, parent.Point.AddedBytes)
	}
	if _, read := mustRead(t, store, backup.Selection{}); len(read) != 2*len(files)-1 {
		t.Errorf("it lists %d files", len(read))
	}
}
