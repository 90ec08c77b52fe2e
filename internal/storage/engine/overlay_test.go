package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// overlay applies changes, of which an empty value deletes its key.
func overlay(lease *Lease, changes contents) error {
	return lease.Overlay(1<<40, space.Loads, func(add func(*backup.Record) error) (err error) {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			err = errors.Join(err, add(&backup.Record{Key: []byte(key), Value: []byte(changes[key]), Deleted: changes[key] == ""}))
		}
		return err
	})
}

func TestAnOverlayOutlastsAPowerCutAndACompaction(t *testing.T) {
	for seed := range uint64(5) {
		fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
		span, want, changes := keys.TablesSpan(1, 3), randomTables(seed, 1, 2, 1500, 100), contents{}
		lease := load(t, openSwept(t, fs), span, want)
		for range 1 << (3 * seed) {
			key := string(keys.Encode(1+random.Uint64N(3), userKey(random.IntN(1600))))
			if changes[key] = fmt.Sprint(random.Int()); random.IntN(2) == 0 {
				changes[key] = ""
			}
		}
		maps.Copy(want, changes)
		maps.DeleteFunc(want, func(_, value string) bool { return value == "" })
		if err := overlay(lease, contents{string(keys.Encode(3, userKey(0))): "x", string(keys.Encode(4, userKey(0))): "x"}); !errors.Is(err, ErrOutside) {
			t.Errorf("a change outside the lease gave %v", err)
		}
		check(t, overlay(lease, changes))
		expect(t, lease, want)
		readBackAgrees(t, lease, everything, keys.Span{Start: keys.Encode(1, userKey(700)), End: keys.Encode(2, userKey(9))})

		e := open(t, testConfig(memdisk.Clone(fs, vfs.CrashCloneCfg{})))
		lease = must(e.Claim(span))
		check(t, e.Sweep())
		expect(t, lease, want)
		check(t, e.data.Compact(t.Context(), span.Start, span.End, false))
		expect(t, lease, want)
	}
}

// BenchmarkOverlay folds eight change lists, of the sizes that merging leaves, as a restore does. It counts their stored bytes.
func BenchmarkOverlay(b *testing.B) {
	random, lists := rand.New(rand.NewPCG(1, 0)), make([]backup.List, 8)
	for n := range 30_000 {
		var value []byte
		for range 2 + random.IntN(5) {
			value = fmt.Appendf(value, "%016x; a label that is in every value: ", random.Uint64())
		}
		lists[min(random.IntN(8), random.IntN(8), random.IntN(8))].Put(keys.Encode(1, userKey(10*n)), value)
	}
	var stored [][]byte
	for _, list := range lists {
		stored = append(stored, list.Encode())
	}
	b.SetBytes(int64(len(slices.Concat(stored...))))
	lease := must(open(b, Config{FS: vfs.Default, Dir: b.TempDir(), Log: testConfig(nil).Log}).Claim(keys.TableSpan(1)))
	var parser backup.ListParser
	for b.Loop() {
		changes := backup.Merge(must(parser.Parse(stored...))...)
		check(b, lease.Overlay(1<<40, space.Loads, func(add func(*backup.Record) error) (err error) {
			for r := changes.Next(); r != nil && err == nil; r = changes.Next() {
				err = add(r)
			}
			return err
		}))
		check(b, lease.Clear())
	}
}
