package repository_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// addOld adds a point whose root names only its parent.
func addOld(t *testing.T, s store) string {
	author := repositorytest.Owner
	author.Linked = false
	return spaced(1, func() string { return must(repositorytest.AddBy(t.Context(), s, author, version(0))) })[0]
}

func TestNoTimePassesOverAnOldPointThatLeftNoTrace(t *testing.T) {
	s := newStore()
	ids := []string{addOld(t, s), addOld(t, s), addOld(t, s)}
	remove(t, s, "points/"+ids[2]+".json")
	addOld(t, s)
	for range 2 {
		checkRefuses(t, s, repository.TimeOf(ids[2]), ids[1])
		checkChooses(t, s, repository.TimeOf(ids[1]), ids[1])
		removeHistory(t, s)
	}
}

// Clients have moved to b, and back to a, whose last point is from before that.
func TestATakeOverInFormat3RefusesEveryTimeUntilFormat4(t *testing.T) {
	main, a, b := newStore(), newCluster(t, "a"), newCluster(t, "b")
	a.release, b.release = 5, 5
	first := a.add(main)
	offsite := copyOf(t, main)
	served := b.takeOver(offsite)
	time.Sleep(2 * time.Millisecond)
	afterItsLastPoint := time.Now()
	must(repository.CopyWith(t.Context(), main, offsite, nil, repository.CopyOptions{TakeOver: true}))
	checkRefuses(t, offsite, afterItsLastPoint, first, served)
	onward := copyOf(t, offsite)
	checkRefuses(t, onward, repository.TimeOf(served), first)
	checkNewest(t, onward, first)

	a.release = 0
	a.add(main)
	must(repository.Copy(t.Context(), main, onward, nil))
	later := spaced(1, func() string { return a.add(main) })[0]
	must(repository.Copy(t.Context(), main, onward, nil))
	must(repository.Copy(t.Context(), offsite, onward, nil)) // it tells of the same take-over again
	checkRefuses(t, onward, afterItsLastPoint, first)
	checkChooses(t, onward, repository.TimeOf(later), later)
}
