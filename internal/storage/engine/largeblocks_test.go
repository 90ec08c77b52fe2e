package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// endedAtOnce reports whether Pebble's search for a flipped bit ended at its first try.
func endedAtOnce(err error) bool {
	for ; err != nil; err = errors.Unwrap(err) {
		if strings.Contains(fmt.Sprintf("%+v", err), "bit flip found: byte index 0.") {
			return true
		}
	}
	return false
}

func TestRotInALargeValueIsFoundWithoutASearch(t *testing.T) {
	const pairs, rotten = 21, 15
	span, data := keys.TableSpan(1), randomTables(1, 1, 1, pairs, 150_000)
	key := func(i int) []byte { return keys.Encode(1, userKey(i)) }
	for name, store := range map[string]func(*Engine, vfs.FS) string{
		"restored": func(e *Engine, disk vfs.FS) string {
			load(t, e, span, data)
			return filesIn(disk, packDir, packSuffix)[0]
		},
		"rewritten": func(e *Engine, disk vfs.FS) string {
			check(t, load(t, e, span, data).rewrite(span))
			return filesIn(disk, dataDir, ".sst")[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			e := openSwept(t, disk)
			path := store(e, disk)
			check(t, e.Close())
			editFile(disk, path, flipAt((rotten+0.5)/pairs))
			e = open(t, testConfig(disk))

			if _, _, err := lookUp(e.data, key(rotten)); !endedAtOnce(err) {
				t.Errorf("a get: %+v", err)
			}
			// A scan reads ahead, so blocks reach Pebble in parts, and the damaged one before it is needed.
			iter := must(e.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}))
			sound := 0
			for iter.First(); iter.Valid() && string(iter.Value()) == data[string(key(sound))]; iter.Next() {
				sound++
			}
			if err := iter.Close(); sound != rotten || !endedAtOnce(err) {
				t.Errorf("a scan read %d pairs: %+v", sound, err)
			}
			if value, _, err := lookUp(e.data, key(rotten+1)); string(value) != data[string(key(rotten+1))] {
				t.Errorf("the next value: %v", err)
			}
		})
	}
}

func TestNoGetOfARottenBlockWaitsForASearch(t *testing.T) {
	const pairs = 2000
	span, data := keys.TableSpan(1), randomTables(1, 1, 1, pairs, 500)
	for _, rewritten := range []bool{false, true} {
		disk := vfs.NewMem()
		e := openSwept(t, disk)
		lease := load(t, e, span, data)
		path := filesIn(disk, packDir, packSuffix)[0]
		if rewritten {
			check(t, lease.rewrite(span))
			path = filesIn(disk, dataDir, ".sst")[0]
		}
		check(t, e.Close())
		editFile(disk, path, flipAt(0.3))
		e = open(t, testConfig(disk))

		failures := 0
		for i := range pairs {
			key := keys.Encode(1, userKey(i))
			value, _, err := lookUp(e.data, key)
			if err != nil {
				failures++
			}
			if err == nil && string(value) != data[string(key)] || err != nil && !endedAtOnce(err) {
				t.Fatalf("rewritten: %v; pair %d: %+v", rewritten, i, err)
			}
		}
		if failures < 2 || failures > pairs/4 {
			t.Errorf("rewritten: %v; %d gets failed", rewritten, failures)
		}
	}
}

func TestNoScanWaitsForASearchOnceAnyFileIsKnownToBeDamaged(t *testing.T) {
	const files = 4
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	for table := uint64(1); table <= files; table++ {
		load(t, e, keys.TableSpan(table), randomTables(table, table, 1, 2000, 500))
	}
	check(t, e.Close())
	for _, path := range filesIn(disk, packDir, packSuffix) {
		editFile(disk, path, flipAt(0.3))
	}
	e = open(t, testConfig(disk))
	for table := uint64(1); table <= files; table++ {
		span := keys.TableSpan(table)
		iter := must(e.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}))
		for valid := iter.First(); valid; {
			valid = iter.Next()
		}
		if err := iter.Close(); err == nil || table > 1 && !endedAtOnce(err) {
			t.Errorf("a scan of table %d: %v", table, err)
		}
	}
}

// Pebble has the file open, so it does not meet the footer again.
func TestRotInALargeValueAndInTheFooterIsFoundWithoutASearch(t *testing.T) {
	span, data := keys.TableSpan(1), randomTables(1, 1, 1, 21, 150_000)
	small := keys.Encode(1, userKey(0))
	data[string(small)] = data[string(small)][:100_000]
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	check(t, load(t, e, span, data).rewrite(span))
	check(t, e.Close())
	e = open(t, testConfig(disk))
	_, _, err := lookUp(e.data, small)
	check(t, err)
	file := must(disk.OpenReadWrite(filesIn(disk, dataDir, ".sst")[0], vfs.WriteCategoryUnspecified))
	size := must(file.Stat()).Size()
	must(file.WriteAt([]byte("damage"), size*31/42))
	must(file.WriteAt([]byte("damage"), size-6))
	check(t, file.Close())
	if _, _, err := lookUp(e.data, keys.Encode(1, userKey(15))); !endedAtOnce(err) {
		t.Errorf("a get: %v", err)
	}
}
