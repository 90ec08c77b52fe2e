package repository_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func TestNoCommandDemandsAnObjectThatOnlyARemovedLineNames(t *testing.T) {
	ctx, s, tables := t.Context(), newStore(), repositorytest.Tables{}
	for i := range 60 { // among many tables, a change to one is stored as edits
		tables[fmt.Sprint("t", i)] = map[string]string{"key": fmt.Sprint(i)}
	}
	must(repositorytest.Add(ctx, s, nil, tables, 1<<20))
	tables["t9"] = map[string]string{"key": "second"}
	parent := must(repository.Open(ctx, s, nil, must(repositorytest.Add(ctx, s, nil, tables, 1<<20))))
	spool := must(os.Create(filepath.Join(t.TempDir(), "spool")))
	defer spool.Close()
	tables["t9"] = map[string]string{"key": "third"}
	id := must(repositorytest.AddEdited(ctx, s, nil, tables, 1<<20, must(backup.Edit(ctx, parent, nil, spool))))

	var unused []string
	err := must(repository.Open(ctx, s, nil, id)).Extents(ctx, map[string]bool{}, func(e backup.Extent) {
		if e.Name[:13] == "data/"+parent.Point.ID[len(parent.Point.ID)-8:] {
			unused = append(unused, e.Name)
		}
	})
	if err != nil || len(unused) == 0 {
		t.Fatalf("the point names none of its parent's own objects: %v", err)
	}
	remove(t, s, unused...)
	if pruned := must(repository.Prune(ctx, s, nil, keepLast(1))); pruned.Kept != 1 {
		t.Errorf("the prune kept %d points", pruned.Kept)
	}
	checkNewest(t, copyOf(t, s), id)
}
