package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// mistakenFilter is a bloom filter under the usual name that hashes other bytes than the keys.
type mistakenFilter struct{ pebble.FilterPolicy }

type mistakenWriter struct{ pebble.FilterWriter }

func (f mistakenFilter) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	return mistakenWriter{f.FilterPolicy.NewWriter(kind)}
}

func (w mistakenWriter) AddKey(key []byte) { w.FilterWriter.AddKey(append([]byte("other"), key...)) }

func TestAWrongFilterInABackupFileHidesNoKey(t *testing.T) {
	const pairs = 100
	options := backup.WriterOptions()
	options.FilterPolicy = mistakenFilter{bloom.FilterPolicy(10)}
	var object objstorage.MemObj
	out := sstable.NewWriter(&object, options)
	for i := range pairs {
		check(t, out.Set(userKey(i), []byte("value")))
	}
	check(t, out.Close())

	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	// Pebble reads no filter on the bottom level. A tombstone keeps the file above it.
	check(t, e.data.Delete(keys.Encode(1, userKey(1)), pebble.NoSync))
	pack := must(e.CreatePack(space.Loads, object.Size()))
	must(pack.WriteAt(object.Data(), 0))
	check(t, lease.Attach(pack, []File{{Table: 1, Size: object.Size(), FirstKey: userKey(0), LastKey: userKey(pairs - 1)}}))
	check(t, pack.Close())
	for i := range pairs {
		if _, found, err := lease.Get(keys.Encode(1, userKey(i))); err != nil || !found {
			t.Fatalf("key %d is not found: %v", i, err)
		}
	}
}

func TestTheEnginesOwnFiltersAreRead(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	check(t, lease.Put(keys.Encode(1, userKey(0)), nil))
	check(t, lease.Put(keys.Encode(1, userKey(2)), nil))
	check(t, e.flush())
	if _, found, err := lease.Get(keys.Encode(1, userKey(1))); err != nil || found || e.data.Metrics().Filter.Hits == 0 {
		t.Errorf("a missing key gave %v and %v, and the filters %+v", found, err, e.data.Metrics().Filter)
	}
}
