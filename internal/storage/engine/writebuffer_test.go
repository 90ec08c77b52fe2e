package engine

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// openWithStuckAttach returns a lease with some data, beside another whose attach waits for the MANIFEST until release is called.
func openWithStuckAttach(t *testing.T, fs vfs.FS, data contents) (_ *Lease, release func()) {
	var armed atomic.Bool
	stuck, released, attached := make(chan struct{}), make(chan struct{}), make(chan error)
	e := openSwept(t, errorfs.Wrap(clonable(fs), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, dataDir+"/"+manifestPrefix) && armed.Swap(false) {
			close(stuck)
			<-released
		}
		return nil
	})))
	lease, other := load(t, e, keys.TableSpan(1), data), must(e.Claim(keys.TableSpan(2)))
	pack, files := newPack(e, randomTables(2, 2, 1, 10, 10), 1000)
	armed.Store(true)
	go func() { attached <- other.Attach(pack, files) }()
	<-stuck
	release = sync.OnceFunc(func() {
		close(released)
		check(t, <-attached)
	})
	t.Cleanup(release)
	return lease, release
}

func TestWritesDoNotWaitForAnotherLeasesAttach(t *testing.T) {
	fs, want := vfs.NewCrashableMem(), randomTables(1, 1, 1, 300, 10)
	lease, release := openWithStuckAttach(t, fs, want)
	changes := randomTables(3, 1, 1, 200, 1000) // more than one commit's worth
	deleted, emptied := keys.Encode(1, userKey(250)), keys.Encode(1, userKey(7))
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for key, value := range changes {
			must(0, lease.Put([]byte(key), []byte(value)))
		}
		must(0, lease.Delete(deleted))
		must(0, lease.Put(emptied, nil))
	}()
	eventually(t, "the writes return", done.Load)
	maps.Copy(want, changes)
	want[string(emptied)] = ""
	delete(want, string(deleted))

	expect(t, lease, want)
	for i := range 300 {
		key := keys.Encode(1, userKey(i))
		wanted, exists := want[string(key)]
		if value, found, err := lease.Get(key); err != nil || found != exists || string(value) != wanted {
			t.Fatalf("key %d gave %d bytes, %v and %v", i, len(value), found, err)
		}
	}
	wanted := [][]byte{deleted, emptied, keys.Encode(1, userKey(8)), keys.Encode(1, userKey(299))}
	check(t, lease.GetMany(wanted, func(i int, value []byte, found bool) bool {
		if expected, exists := want[string(wanted[i])]; found != exists || string(value) != expected {
			t.Errorf("among several, key %x gave %d bytes and %v", wanted[i], len(value), found)
		}
		return true
	}))
	view, viewed := must(lease.View()), maps.Clone(want)
	defer view.Close()
	check(t, lease.Put(deleted, []byte("later")))
	want[string(deleted)] = "later"

	release()
	check(t, lease.engine.SyncData())
	if !maps.Equal(viewContents(t, view), viewed) {
		t.Error("the view differs from what the lease held when it was taken")
	}
	e := open(t, testConfig(memdisk.Clone(fs, vfs.CrashCloneCfg{})))
	expect(t, must(e.Claim(lease.Span())), want)
}

func TestWritersWaitOnceTheBufferIsFull(t *testing.T) {
	lease, release := openWithStuckAttach(t, vfs.NewMem(), randomTables(1, 1, 1, 1, 10))
	const valueSize = 100 << 10
	want, b := randomTables(3, 1, 1, 2*bufferSize/valueSize, valueSize), &lease.engine.buffer
	var writing sync.WaitGroup
	writing.Go(func() {
		for key, value := range want {
			must(0, lease.Put([]byte(key), []byte(value)))
		}
	})
	var full *writeGroup
	eventually(t, "the buffer is full", func() bool {
		b.mu.RLock()
		defer b.mu.RUnlock()
		full = b.open
		return full != nil && full.size >= bufferSize
	})
	release()
	writing.Wait()
	if full.size > bufferSize+2*valueSize {
		t.Errorf("%d bytes gathered", full.size)
	}
	expect(t, lease, want)
}

// A large write bypasses the buffer once its lease has drained. An older write that was still there would hide it.
func TestALeaseHasNotDrainedWhileReadersFindItsWritesInTheBuffer(t *testing.T) {
	lease, release := openWithStuckAttach(t, vfs.NewMem(), randomTables(1, 1, 1, 1, 10))
	check(t, lease.Put(keys.Encode(1, userKey(0)), make([]byte, commitSize)))
	b := &lease.engine.buffer
	b.mu.RLock() // as a reader does
	defer b.mu.RUnlock()
	release()
	eventually(t, "the committed group waits to leave the buffer", func() bool {
		free := b.mu.TryRLock()
		if free {
			b.mu.RUnlock()
		}
		return !free
	})
	if lease.buffered.Load() == nil {
		t.Error("the lease counts as drained")
	}
}

// The writer gives its keys one count after another. Now and then a value is too large for the buffer.
func TestReadersSeeWritesInTheirOrder(t *testing.T) {
	const rounds, pairs = 600, 4
	lease := must(openSwept(t, vfs.NewMem()).Claim(keys.TableSpan(1)))
	var written atomic.Int64
	writeRound := func(round int) {
		for i := range pairs {
			padding := round % 7 * 1000
			if round%151 == 150 && i == 2 {
				padding = largestBuffered
			}
			must(0, lease.Put(keys.Encode(1, userKey(i)), append(fmt.Appendf(nil, "%06d", round), make([]byte, padding)...)))
		}
		written.Store(int64(round))
	}
	writeRound(0)
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for round := 1; round <= rounds; round++ {
			writeRound(round)
		}
	})
	count := func(value []byte) int { return must(strconv.Atoi(string(value[:6]))) }
	for least := 0; least < rounds; {
		least = int(written.Load())
		page, _, err := lease.Scan(everything, pairs, 1<<30)
		check(t, err)
		first := count(page[0].Value)
		for i, pair := range page[1:] {
			if got, before := count(pair.Value), count(page[i].Value); got > before || got < max(least, first-1) {
				t.Fatalf("a scan after round %d began with %d, and has %d after %d", least, first, got, before)
			}
		}
		if value, _, err := lease.Get(page[0].Key); err != nil || count(value) < first {
			t.Fatalf("a get went back from %d, or failed: %v", first, err)
		}
	}
}

func TestTheDatabaseNeverHoldsPartOfABatch(t *testing.T) {
	const rounds, pairs = 500, 7
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for round := range rounds {
			var writes []keys.Write
			for i := range pairs {
				writes = append(writes, keys.Write{Key: keys.Encode(1, userKey(i)), Value: make([]byte, 3000+round)})
			}
			must(0, lease.Write(writes...))
		}
	}()
	for !done.Load() {
		lengths := map[int]int{}
		check(t, e.walk(must(e.data.NewIter(nil)), nil, everything, func(_, value []byte) error { lengths[len(value)]++; return nil }))
		for _, count := range lengths {
			if count != pairs {
				t.Errorf("the values' lengths occur so often: %v", lengths)
			}
		}
	}
}

func BenchmarkPut(b *testing.B) {
	for _, size := range []int{100, 1000, 100_000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			lease, value := must(openSwept(b, vfs.NewMem()).Claim(keys.TableSpan(1))), make([]byte, size)
			for i := 0; b.Loop(); i++ {
				check(b, lease.Put(keys.Encode(1, userKey(i*7919%10_000)), value))
			}
		})
	}
}
