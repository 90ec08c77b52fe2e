package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestOnlyDeletesTakeTurnsToReadTheirValues(t *testing.T) {
	e := open(t, testConfig(vfs.NewMem()))
	lease, key := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 3, 100)), keys.Encode(1, userKey(1))
	for range cap(e.deleteTurns) {
		e.deleteTurns <- struct{}{}
	}
	deleted := make(chan error, 1)
	go func() { deleted <- lease.Delete(key) }()
	time.Sleep(50 * time.Millisecond) // for a delete that takes no turn
	check(t, lease.Put(keys.Encode(1, []byte("other")), nil))
	if _, found, err := lease.Get(key); !found {
		t.Errorf("the key is gone while all turns are taken: %v", err)
	}
	<-e.deleteTurns
	check(t, <-deleted)
	check(t, lease.Delete(keys.Encode(1, userKey(2)))) // with the turn that the first gave back
	if _, found, err := lease.Get(key); found || err != nil {
		t.Errorf("after its delete, found is %v: %v", found, err)
	}
}
