package repository_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

// overtakenCopy copies a repository whose owner adds some points, and prunes, for each that the copy stores or misses.
func overtakenCopy(t *testing.T, keep, added int) (offsite store, _ error) {
	main, owner := newStore(), newCluster(t, "owner")
	for range keep {
		owner.add(main)
	}
	var mu sync.Mutex
	offsite, begun := newStore(), map[string]bool{}
	_, err := repository.Copy(t.Context(), main.with(func(verb, name string) error {
		mu.Lock()
		defer mu.Unlock()
		parts := strings.Split(name, "/")
		if verb != "get" || parts[0] != "pages" || begun[parts[1]] {
			return nil
		} else if begun[parts[1]] = true; len(begun) > 100 {
			return errors.New("the copy does not end")
		}
		for range added {
			owner.add(main)
		}
		_, err := repository.Prune(t.Context(), main, nil, keepLast(keep))
		return err
	}), offsite, nil)
	return offsite, err
}

func TestACopyEndsBesideAnOwnerThatAddsAndPrunesFaster(t *testing.T) {
	offsite, err := overtakenCopy(t, 8, 2)
	if err != nil {
		t.Fatal(err)
	}
	ids := must(repository.IDs(t.Context(), offsite))
	checkNewest(t, offsite, ids[len(ids)-1])
	for _, id := range ids {
		if !restorable(t.Context(), offsite, id) {
			t.Errorf("point %s cannot be restored", id)
		}
	}
}

func TestACopyThatCannotCatchAnyPointSaysSo(t *testing.T) {
	if _, err := overtakenCopy(t, 1, 2); err == nil || !strings.Contains(err.Error(), "keep them for longer") {
		t.Errorf("the copy gave %v", err)
	}
}
