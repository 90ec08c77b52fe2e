package repository_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

func checkFormer(t *testing.T, s store, want string) {
	t.Helper()
	if pruned := must(repository.Prune(t.Context(), s, nil, keepLast(1))); !slices.Equal(pruned.Former, []string{want}) {
		t.Errorf("the prune gave %+v, and should keep %s", pruned, want)
	}
}

func TestThePointBeforeARecoveryStaysIfAnEarlierReleaseAddedIt(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	author := c.author(s)
	author.Linked = false
	last := must(repositorytest.AddBy(t.Context(), s, author, version(0)))
	author.Linked, author.Recovered = true, 5
	must(repositorytest.AddBy(t.Context(), s, author, version(1)))
	checkFormer(t, s, last)
}

// The recovery comes while the late point's manifest is being stored.
func TestThePointBeforeARecoveryStaysIfItIsStoredLate(t *testing.T) {
	for _, takeOver := range []bool{false, true} {
		ctx, s, c := t.Context(), newStore(), newCluster(t, "c")
		c.add(s)
		late := repository.Addition{Store: s, Author: c.author(s), Folder: backup.NewID(), Attempt: 1}
		point, root := cutPoint(t, late)
		late.Author.Recovered, late.Author.Unstored = 5, point.ID
		if takeOver {
			c.doubtful = true
			must(0, late.Author.TakeOver(ctx, s, nil, ""))
		} else {
			must(repositorytest.AddBy(ctx, s, late.Author, version(1)))
		}
		must(late.Commit(ctx, point.ID, "", root))
		must(0, late.Release(ctx))
		late.Author.Unstored = ""
		must(repositorytest.AddAs(ctx, s, late.Author, 0, version(2)))
		if pruned := must(repository.Prune(ctx, s, nil, keepLast(1))); !slices.Contains(pruned.Former, point.ID) {
			t.Errorf("the prune gave %+v, and should keep %s; take-over: %v", pruned, point.ID, takeOver)
		}
	}
}

// cutPoint takes a backup's steps up to the storing of its root, for a point with one empty table.
func cutPoint(t *testing.T, a repository.Addition) (*backup.Point, []byte) {
	time.Sleep(time.Millisecond) // since the last point
	point := &backup.Point{Cluster: a.Author.Cluster, Previous: must(a.Begin(t.Context(), time.Now, true)).Newest}
	point.Time = time.Now()
	a.Stamp(point)
	w := must(backup.CreateWith(t.Context(), repository.At(a.Store, point.ID), a.Folder+"/1/"+backup.NewID(), backup.Options{Point: point}))
	must(0, w.AddTable("empty", backup.Totals{}, nil))
	root := must(w.Commit(t.Context())).Root()
	must(0, a.Store.Delete(t.Context(), "points/"+point.ID+".json"))
	return point, root
}

// A backup that a new leader has resumed does not know that its nodes were given an earlier point's entries.
func TestAPruneReadsWhatAPointSharesOnlyWithItsGrandparent(t *testing.T) {
	ctx, s := t.Context(), newStore()
	first, sound := must(addTable(ctx, s, "a")), must(addTable(ctx, s, "b"))
	a := repository.Addition{Store: s, Author: repositorytest.Owner, Folder: backup.NewID(), Attempt: 1}
	time.Sleep(time.Millisecond)
	point := &backup.Point{Parent: must(a.Begin(ctx, time.Now, false)).Parent, Previous: sound}
	point.Time = time.Now()
	a.Stamp(point)
	must(a.Commit(ctx, point.ID, sound, rootLike(t, s, first, point)))
	must(0, a.Release(ctx))
	rot(s, dataExtents(ctx, s, first)[0])
	if _, err := repository.Prune(ctx, s, nil, keepLast(1)); !errors.Is(err, backup.ErrDamaged) || !restorable(ctx, s, sound) {
		t.Errorf("the prune gave %v, and left %v", err, must(repository.IDs(ctx, s)))
	}
}

// rootLike returns the root of a point that has another's tables and files.
func rootLike(t *testing.T, s store, id string, point *backup.Point) []byte {
	ctx, other := t.Context(), must(repository.Open(t.Context(), s, nil, id))
	o := backup.Options{Point: point, Parent: must(repository.Open(ctx, s, nil, point.Parent))}
	w := must(backup.CreateWith(ctx, repository.At(s, point.ID), backup.NewID()+"/1/"+backup.NewID(), o))
	tables := must(other.Tables(ctx, backup.Selection{}))
	var files []backup.File
	must(0, other.Files(ctx, tables, func(_ int, f backup.File) error {
		files = append(files, f)
		return nil
	}))
	must(0, w.AddTable(tables[0].Name, tables[0].Totals, files))
	root := must(w.Commit(ctx)).Root()
	must(0, s.Delete(ctx, "points/"+point.ID+".json"))
	return root
}
