package repository_test

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// elsewhere is a store that a process's settings have chosen.
type elsewhere struct{ store }

func (elsewhere) Endpoint() string { return "https://replica.example" }

func TestAReplicaUnderTheOwnersURLIsNotTheHome(t *testing.T) {
	s := newStore()
	newCluster(t, "owner").add(s)
	isHome := func(store repository.Store) bool {
		return must(repository.ReadState(t.Context(), repository.Recent(store))).HomeAt(s.url(), nil) == repository.IsHome
	}
	replica := clone(t.Context(), s)
	if !isHome(s) || isHome(elsewhere{replica}) {
		t.Errorf("the repository is the home: %v; one at another endpoint is: %v", isHome(s), isHome(elsewhere{replica}))
	}
	var err error
	if isHome(replica) {
		err = errors.New("it passes for the home")
	}
	knownbug.Expect(t, "A promotion trusts a replica at the source's own path or address", "passes for the home", err)
}
