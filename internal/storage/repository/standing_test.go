package repository_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAStandingBackupsPruneStopsWithItsRightAndHoldsUpNoTakeOver(t *testing.T) {
	for _, standing := range []bool{true, false} {
		s, owner, next := newStore(), newCluster(t, "owner"), newCluster(t, "next")
		spaced(3, func() string { return owner.add(s) })
		o := keepLast(1)
		if standing {
			o.Standing = &repository.Standing{Author: owner.author(s)}
		}
		if _, err := repository.Prune(t.Context(), dyingInDeletes(s), nil, o); !errors.Is(err, errKilled) {
			t.Fatalf("the prune gave %v", err)
		}
		author := next.author(s)
		author.Follows = !standing // a promotion waits for no prune at all
		must(0, author.TakeOver(t.Context(), s, nil, ""))
		next.add(s)
		if _, err := repository.Prune(t.Context(), s, nil, o); standing && (!errors.Is(err, repository.ErrNotOwner) || len(must(repository.IDs(t.Context(), s))) != 4) {
			t.Errorf("the former owner's prune gave %v", err)
		}
	}
}

// counting is a store that can list parts, and counts the objects that it lists.
type counting struct {
	store
	listed *int
}

func (c counting) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	return c.ListPart(ctx, folder+"/", "", func(e objstore.Entry) bool { each(e); return true })
}

func (c counting) ListPart(_ context.Context, prefix, after string, each func(objstore.Entry) bool) error {
	for _, name := range namesIn(c.store, prefix) {
		if name > after {
			if *c.listed++; !each(objstore.Entry{Name: name}) {
				break
			}
		}
	}
	return nil
}

func TestAPointListsOnlyTheEndOfALongHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	s, c := counting{newStore(), new(int)}, newCluster(t, "c")
	put := func(name, text string) { must(0, s.Put(t.Context(), name, strings.NewReader(text))) }
	c.add(s.store)
	c.add(s.store)
	entry := string(s.memory.Objects()[slices.Max(entries(s.store))])
	for i := range 3000 { // as a retention policy leaves them
		owner := backup.NewID()
		put("points/"+repository.PointID(time.Now().Add(time.Duration(i-4000)*time.Second), owner)+".json", "")
		put(fmt.Sprintf("history/%012d.json", i+4), entry)
		put("holds/backup-"+owner+"-1", "")
		put("holds/released-"+owner+"-1", "")
	}
	bookmarks := new(repository.Bookmarks)
	begin := func() (repository.Start, error) {
		a := repository.Addition{Store: s, Author: c.author(s.store), Folder: backup.NewID(), Attempt: 1, Bookmarks: bookmarks}
		start, err := a.Begin(t.Context(), time.Now, false)
		return start, errors.Join(err, a.Release(t.Context()))
	}
	must(begin())
	must(repository.Find(t.Context(), s, nil, repository.Choice{}))
	if *s.listed > 6000 {
		t.Errorf("with no bookmarks, a point and a search list %d objects", *s.listed)
	}
	newest := spaced(1, func() string { return c.add(s.store) })[0]
	time.Sleep(2 * time.Millisecond)
	*s.listed = 0
	if start := must(begin()); start.Parent != newest || *s.listed > 100 || len(namesIn(s.store, "holds/")) != 6000 {
		t.Errorf("the next point follows %+v, after listing %d objects", start, *s.listed)
	}

	// A full point that was slow to store lies before the bookmark.
	slow := repository.PointID(time.Now().Add(-time.Minute), backup.NewID())
	put("points/"+slow+".json", strings.Replace(string(s.memory.Objects()["points/"+newest+".json"]), newest, slow, 1))
	root := "points/" + newest + ".json"
	put(root, strings.Replace(string(s.memory.Objects()[root]), `"added_bytes"`, `"origin":"`+repository.PointID(time.Unix(1e9, 0), backup.NewID())+`","added_bytes"`, 1))
	a := repository.Addition{Store: s, Author: c.author(s.store), Folder: backup.NewID(), Full: []string{slow}, Origin: func(ids []string) string {
		return map[bool]string{true: slow}[slices.Contains(ids, slow)]
	}}
	if start := must(a.Begin(t.Context(), time.Now, false)); start.Parent != slow {
		t.Errorf("after the full point %s, the next follows %+v", slow, start)
	}

	// A new entry must keep every point aside, however old.
	other := newStore()
	newCluster(t, "other").add(other)
	_, _ = repository.CopyWith(t.Context(), other, s.store, nil, repository.CopyOptions{TakeOver: true}) // it finds the empty roots
	aside := slices.DeleteFunc(must(repository.IDs(t.Context(), s)), func(id string) bool { return id > newest })
	must(0, c.author(s.store).TakeOver(t.Context(), s, nil, ""))
	state := must(repository.ReadState(t.Context(), s))
	if slices.ContainsFunc(aside, func(id string) bool { return !state.SetAside(id) }) {
		t.Error("a point is no longer set aside")
	}
}
