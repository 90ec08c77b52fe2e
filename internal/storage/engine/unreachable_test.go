package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// The iterator stands for Pebble's background work, which keeps an old list of files as a view does.
func TestAPackThatWasFreedIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 3, largeValue))
	defer must(must(e.Claim(keys.TableSpan(2))).View()).Close()
	iter := must(e.data.NewIter(nil))
	check(t, errors.Join(lease.Release(), e.tidy(false)))
	iter.First()
	if err := iter.Close(); err == nil || pebble.IsCorruptionError(err) || isUnreadable(err) {
		t.Errorf("reading it gave %v", err)
	}
}
