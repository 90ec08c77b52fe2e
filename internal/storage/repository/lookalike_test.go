package repository_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func addsUnasked(c *cluster, s store) error {
	if _, err := c.addPoint(s, false); err == nil {
		return errors.New("it has added a point")
	}
	return nil
}

func TestAReplacedClusterAddsNothingToARepositoryThatWasPutBack(t *testing.T) {
	s, old := newStore(), newCluster(t, "old")
	old.add(s)
	before := s.memory.Objects()
	newCluster(t, "next").takeOver(s)
	remove(t, s, slices.Collect(maps.Keys(s.memory.Objects()))...)
	for name, data := range before {
		must(0, s.Put(t.Context(), name, bytes.NewReader(data)))
	}
	knownbug.Expect(t, "A replaced cluster can add points to a repository that was put back", "it has added", addsUnasked(old, s))
}

func TestDisksCopiedBeforeAnUpgradeIsFinishedAddNothing(t *testing.T) {
	s, original := newStore(), newCluster(t, "original")
	original.release = 5
	original.add(s)
	twin := original.copyDisks()
	twin.doubtful = false // the catalog of version 5 lists no locks
	knownbug.Expect(t, "Disks copied before the upgrade to version 6 can add points", "it has added", addsUnasked(twin, s))
}

func TestNoReplicaOfAnEarlierReleasesRepositoryPassesForItsHome(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	owner.release = 5
	owner.add(s)
	forge(t, s, func(h map[string]any) { lastTerm(h)["term"] = lastTerm(h)["term"].(string)[:16] }) // as the fifth release names a term
	replica := clone(t.Context(), s)
	var err error
	if must(repository.ReadState(t.Context(), replica)).HomeAt(replica.url(), nil) != repository.NotHome {
		err = errors.New("it may be the home")
	}
	knownbug.Expect(t, "A promotion can trust a replica if the source runs an earlier release", "it may be the home", err)
}
