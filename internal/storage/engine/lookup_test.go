package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func blocksRead(e *Engine) int64 {
	cache := e.data.Metrics().BlockCache
	return cache.Hits + cache.Misses
}

func TestAGetOfAWrittenKeyReadsNoOlderLevel(t *testing.T) {
	lease := load(t, openSwept(t, vfs.NewMem()), keys.TableSpan(1), randomTables(1, 1, 1, 100, 1000))
	changed := keys.Encode(1, userKey(10))
	check(t, lease.Put(changed, []byte("new")))
	// Pebble also reads new files in the background, for a short while.
	eventually(t, "a get of a key in memory reads no block", func() bool {
		before := blocksRead(lease.engine)
		if value, _, err := lease.Get(changed); !bytes.Equal(value, []byte("new")) {
			t.Fatalf("the changed key has %.20q: %v", value, err)
		}
		return blocksRead(lease.engine) == before
	})
}

// One iterator would read 512 KiB ahead at the sixth key. For some length of the file, that ends within its index.
func TestAGetOfManyNeighbouringKeysMeetsNoDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	const pairs, stride, count = 30000, 1960, 6
	data := randomTables(1, 1, 1, pairs, 250)
	for end := pairs; end > pairs-130; end -= 13 {
		e := openSwept(t, vfs.NewMem())
		lease := must(e.Claim(keys.TableSpan(1)))
		pack, files := newPack(e, data.within(keys.Span{End: keys.Encode(1, userKey(end))}), pairs)
		check(t, errors.Join(lease.Attach(pack, files), pack.Close()))
		var wanted [][]byte
		for i := range count {
			wanted = append(wanted, keys.Encode(1, userKey(end-(count-i)*stride)))
		}
		right := 0
		check(t, lease.GetMany(wanted, func(i int, value []byte, _ bool) bool {
			if string(value) == data[string(wanted[i])] {
				right++
			}
			return true
		}))
		if right != count {
			t.Errorf("in a file of %d pairs, %d of %d values are right", end, right, count)
		}
	}
}

// An iterator that has gone on through cached keys reads ahead once it meets cold ones, so its reads must not be marked.
func TestAGetOfManyKeysGoesOnFromCachedOnesToColdOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const pairs, stride, cold = 30000, 130, 200
	data := randomTables(1, 1, 1, pairs, 250)
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	pack, files := newPack(e, data, pairs)
	check(t, errors.Join(lease.Attach(pack, files), pack.Close()))
	var wanted [][]byte
	for i := range cold {
		for j := range 2 * cachedRun * (i % 2) {
			wanted = append(wanted, keys.Encode(1, userKey(i*stride+j%3)))
		}
		wanted = append(wanted, keys.Encode(1, userKey(i*stride)), append(keys.Encode(1, userKey(i*stride)), '!'))
	}
	for range 2 {
		answers := 0
		check(t, lease.GetMany(wanted, func(i int, value []byte, found bool) bool {
			if want, there := data[string(wanted[i])]; string(value) != want || found != there {
				t.Errorf("%q has %.20q", wanted[i], value)
			}
			answers++
			return true
		}))
		if answers != len(wanted) {
			t.Errorf("%d of %d keys were answered", answers, len(wanted))
		}
	}
}

func TestASeekerDropsItsMarkForAsLongAsItKeepsItsIterator(t *testing.T) {
	data := randomTables(1, 1, 1, 3000, 250)
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	pack, files := newPack(e, data, 3000)
	check(t, errors.Join(lease.Attach(pack, files), pack.Close()))
	s := seeker{moment: must(e.data.NewIter(nil))}
	defer func() { check(t, errors.Join(s.close(), s.moment.Close())) }()
	isMarked := func(key int) bool {
		check(t, s.lookUp(keys.Encode(1, userKey(key)), func([]byte, bool) {}))
		defer s.mark.read.Store(s.mark.read.Load())
		return noteRead(s.marked)
	}
	for i := range cachedRun + 1 { // the first reads the file
		if !isMarked(0) {
			t.Fatalf("key %d is not marked", i)
		}
	}
	if isMarked(0) || isMarked(1000) || !isMarked(2000) {
		t.Error("the iterator was not kept, or was kept after it had read the file")
	}
}
