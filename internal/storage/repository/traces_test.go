package repository_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// addOld adds a point whose root names only its parent.
func addOld(t *testing.T, s store) string {
	author := repositorytest.Owner
	author.Linked = false
	return spaced(1, func() string { return must(repositorytest.AddBy(t.Context(), s, author, version(0))) })[0]
}

// loseUnseen adds four old points. The third loses its root before the fourth begins, and is returned with it.
func loseUnseen(t *testing.T, s store) (ids []string, root string) {
	ids = []string{addOld(t, s), addOld(t, s), addOld(t, s)}
	name := "points/" + ids[2] + ".json"
	root = string(s.memory.Objects()[name])
	remove(t, s, name)
	return append(ids, addOld(t, s)), root
}

func TestATraceOfALostPointOverrulesAnOldRoot(t *testing.T) {
	for name, leave := range map[string]func(s store, ids []string, root string){
		"an entry": func(store, []string, string) {},
		"a restore's hold": func(s store, ids []string, _ string) {
			removeHistory(t, s)
			hold := repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID(), Point: ids[2]}
			must(0, s.Put(t.Context(), "holds/"+hold.String(), strings.NewReader("")))
		},
		"a killed copy's hold": func(s store, _ []string, _ string) {
			removeHistory(t, s)
			must(0, s.Put(t.Context(), "holds/"+repository.Hold{Kind: "copy", Owner: backup.NewID()}.String(), strings.NewReader("")))
		},
		"an awaited point": func(s store, ids []string, _ string) {
			removeHistory(t, s)
			must(0, s.Put(t.Context(), "awaited/"+ids[2]+"-from-0", strings.NewReader("")))
		},
		"a later root": func(s store, ids []string, root string) {
			lost, next := "points/"+ids[2]+".json", "points/"+ids[3]+".json"
			hidden := string(s.memory.Objects()[next])
			remove(t, s, next)
			must(0, s.Put(t.Context(), lost, strings.NewReader(root)))
			addOld(t, s)
			must(0, s.Put(t.Context(), next, strings.NewReader(hidden)))
			remove(t, s, lost)
			removeHistory(t, s)
		},
	} {
		s := newStore()
		ids, root := loseUnseen(t, s)
		leave(s, ids, root)
		t.Run(name, func(t *testing.T) {
			checkRefuses(t, s, repository.TimeOf(ids[2]), ids[1])
			checkChooses(t, s, repository.TimeOf(ids[1]), ids[1])
			if name != "a killed copy's hold" {
				checkChooses(t, s, justBefore(ids[1]), ids[0])
			}
		})
	}
}

func TestAnOldRootLeavesOtherCopiesTheLastWord(t *testing.T) {
	s := newStore()
	ids := []string{addOld(t, s), addOld(t, s)}
	if found := must(repository.Find(t.Context(), s, nil, repository.Choice{AsOf: justBefore(ids[1])})); found.ID != ids[0] || found.Final {
		t.Errorf("the choice is %+v", found)
	}
}

func TestNoTimePassesOverAnOldPointThatLeftNoTrace(t *testing.T) {
	s := newStore()
	ids, _ := loseUnseen(t, s)
	removeHistory(t, s)
	var wrong error
	if found, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(ids[2])}); err == nil {
		wrong = fmt.Errorf("the time of %s chose %s", ids[2], found.ID)
	}
	knownbug.Expect(t, "Among the points of earlier releases, `--as-of` can pass over a lost one", "chose", wrong)
}

func TestAnOldTakeOverRefusesTheTimesOfAllThatItHasSetAside(t *testing.T) {
	main, a, b := newStore(), newCluster(t, "a"), newCluster(t, "b")
	a.release, b.release = 5, 5
	first := a.add(main)
	offsite := copyOf(t, main)
	served := b.takeOver(offsite)
	must(repository.CopyWith(t.Context(), main, offsite, nil, repository.CopyOptions{TakeOver: true}))
	time.Sleep(2 * time.Millisecond)
	checkRefuses(t, offsite, repository.TimeOf(served), first, served)
}
