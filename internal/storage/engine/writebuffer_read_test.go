package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestSmallReadsDoNotCopyTheWriteBuffer(t *testing.T) {
	const valueSize, pairs = 1000, bufferSize / 2000
	lease, _ := openWithStuckAttach(t, vfs.NewMem(), randomTables(1, 1, 1, 1, 10))
	for i := range pairs {
		check(t, lease.Put(keys.Encode(1, userKey(i)), make([]byte, valueSize)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ends := [][]byte{keys.Encode(1, userKey(0)), keys.Encode(1, userKey(pairs-1))}
	check(t, lease.GetMany(ends, func(int, []byte, bool) bool { return true }))
	_, _, err := lease.Scan(everything, 2, 1<<20)
	check(t, err)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated >= pairs*valueSize {
		t.Errorf("reading four pairs allocated %d bytes", allocated)
	}
}

// While the attach is stuck, a key may be in the database and in both of the buffer's groups. Afterwards groups
// leave the buffer during the reads, and large writes bypass it.
func TestReadsThroughTheWriteBufferMatchAMap(t *testing.T) {
	const steps, keyCount = 300, 120
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, want := rand.New(rand.NewPCG(seed, 0)), randomTables(seed, 1, 1, keyCount*2/3, 10)
			lease, release := openWithStuckAttach(t, vfs.NewMem(), want)
			anyKey := func() []byte { return keys.Encode(1, userKey(random.IntN(keyCount))) }
			write := func(size int) {
				var writes []keys.Write
				for _, i := range random.Perm(keyCount)[:1+random.IntN(4)] {
					w := keys.Write{Key: keys.Encode(1, userKey(i)), Delete: random.IntN(3) == 0}
					if delete(want, string(w.Key)); !w.Delete {
						if random.IntN(8) > 0 {
							w.Value = append(fmt.Append(nil, random.Uint64()), make([]byte, size)...)
						}
						want[string(w.Key)], size = string(w.Value), 0
					}
					writes = append(writes, w)
				}
				check(t, lease.Write(writes...))
			}
			views := map[*View]contents{}
			for step := range steps {
				if step == steps/2 {
					release()
				}
				if write(random.IntN(500)); step > steps/2 && step%70 == 0 {
					write(largestBuffered)
				}
				if step%25 == 0 {
					views[must(lease.View())] = maps.Clone(want)
				}
				expectPage(t, lease, want, keys.Span{Start: anyKey(), End: anyKey()}, 1+random.IntN(keyCount/2))
				expectGets(t, lease, want, anyKey(), anyKey(), anyKey())
			}
			for view, viewed := range views {
				if !maps.Equal(viewContents(t, view), viewed) {
					t.Error("a view differs from what the lease held when it was taken")
				}
				view.Close()
			}
		})
	}
}

func expectPage(t *testing.T, lease *Lease, want contents, span keys.Span, limit int) {
	t.Helper()
	page, next, err := lease.Scan(span, limit, 1<<30)
	check(t, err)
	wantKeys, wantNext := slices.Sorted(maps.Keys(want.within(span))), ""
	if len(wantKeys) > limit {
		wantKeys, wantNext = wantKeys[:limit], wantKeys[limit]
	}
	same := func(got Pair, key string) bool { return string(got.Key) == key && string(got.Value) == want[key] }
	if !slices.EqualFunc(page, wantKeys, same) || string(next) != wantNext {
		t.Errorf("a scan of %q gave %d pairs before %q, which differ from the %d before %q", span, len(page), next, len(wantKeys), wantNext)
	}
}

func expectGets(t *testing.T, lease *Lease, want contents, wanted ...[]byte) {
	t.Helper()
	compare := func(i int, value []byte, found bool) bool {
		if expected, exists := want[string(wanted[i])]; found != exists || string(value) != expected {
			t.Errorf("key %q gave %.30q and %v, want %.30q and %v", wanted[i], value, found, expected, exists)
		}
		return true
	}
	check(t, lease.GetMany(wanted, compare))
	for i, key := range wanted {
		value, found, err := lease.Get(key)
		check(t, err)
		compare(i, value, found)
	}
}
