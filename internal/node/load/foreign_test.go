package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

// A foreignWriter makes a data file of pairs, whose keys are given in order.
type foreignWriter func(t *testing.T, sorted []string, pairs map[string]string) []byte

func byHand(h backuptest.ByHand) foreignWriter {
	return func(_ *testing.T, sorted []string, pairs map[string]string) []byte { return h.File(sorted, pairs) }
}

// byPebble gives each key as many versions, of which the newest is right.
func byPebble(options sstable.WriterOptions, versions int) foreignWriter {
	return func(t *testing.T, sorted []string, pairs map[string]string) []byte {
		var object objstorage.MemObj
		out := sstable.NewRawWriter(&object, options)
		for _, key := range sorted {
			for n := range versions {
				version := pebble.MakeInternalKey([]byte(key), pebble.SeqNum(versions-1-n), sstable.InternalKeyKindSet)
				must(t, out.Add(version, []byte(pairs[key][n:]), false))
			}
		}
		must(t, out.Close())
		return object.Data()
	}
}

// loadForeign starts a leader's load of one table, whose one file write has made.
func loadForeign(t *testing.T, write foreignWriter) (*world, *node) {
	w := newWorld(t)
	s := w.shard(1, 1, 1, 250)
	w.forge(100, 0, write(t, slices.Sorted(maps.Keys(w.pairs[100])), w.pairs[100]))
	n := w.node(1)
	n.load(s)
	return w, n
}

func TestOtherProgramsFilesServeEveryKey(t *testing.T) {
	t.Parallel()
	writers := map[string]foreignWriter{"by hand": byHand(backuptest.ByHand{})}
	for format := sstable.TableFormatPebblev1; format <= sstable.TableFormatPebblev7; format++ {
		options := backup.WriterOptions()
		options.TableFormat, options.BlockSize, options.IndexBlockSize = format, 4<<10, 128
		options.Compression, options.DisableValueBlocks = sstable.ZstdCompression, false
		writers[fmt.Sprint(format)] = byPebble(options, 1)
	}
	for name, write := range writers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, n := loadForeign(t, write)
			lease := n.seal(w.shards[1])
			for key, want := range w.pairs[100] {
				if got, _, err := lease.Get(keys.Encode(100, []byte(key))); err != nil || string(got) != want {
					t.Fatalf("key %s has %d bytes: %v", key, len(got), err)
				}
			}
		})
	}
}

// Each of these has the hash, bounds and totals that its manifest gives.
func TestOtherProgramsMistakesAreDamage(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]foreignWriter{
		"index":    byHand(backuptest.ByHand{IndexFirstKeys: true}),
		"lz4":      byHand(backuptest.ByHand{Compression: 4}),
		"versions": byPebble(backup.WriterOptions(), 2),
		"order": func(_ *testing.T, sorted []string, pairs map[string]string) []byte {
			slices.Reverse(sorted[10:90])
			return backuptest.ByHand{}.File(sorted, pairs)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, n := loadForeign(t, write)
			if got := n.outcome(w.shards[1]).Damage; len(got) != 1 || !strings.Contains(got[0].Reason, "not a valid data file") {
				t.Errorf("the damage is %v", got)
			}
		})
	}
}

// Pebble cannot cut an attached file that records no sizes: it gives the parts a size near 2^63, or panics in a race build.
func TestAFileThatRecordsNoSizesCanBeCut(t *testing.T) {
	t.Parallel()
	w, n := loadForeign(t, byHand(backuptest.ByHand{}))
	left := n.seal(w.shards[1])
	whole, err := left.Size(t.Context())
	must(t, err)
	right, err := left.Split(keys.Encode(100, []byte(slices.Sorted(maps.Keys(w.pairs[100]))[50])))
	must(t, err)
	must(t, left.Release())
	if part, err := right.Size(t.Context()); err != nil || part.Logical == 0 || part.Logical >= whole.Logical || part.Stored > whole.Stored {
		t.Errorf("most of %+v measures %+v, %v", whole, part, err)
	}
}

// Pebble's writer takes pairs that no client could read back.
func TestAPairBeyondTheLimitsIsDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct{ files, key, value int }{
		"long value":          {1, 0, backup.MaxValue + 1},
		"long key":            {1, backup.MaxKey, 1},
		"long key, rewritten": {plan.ManyFiles, backup.MaxKey, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := w.shard(1, 1, c.files, 2)
			sorted := slices.Sorted(maps.Keys(w.pairs[100]))
			odd, value := sorted[0]+strings.Repeat("x", c.key+1), make([]byte, c.value)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			w.pairs[100][odd] = string(value)
			w.forge(100, 0, byPebble(backup.WriterOptions(), 1)(t, []string{sorted[0], odd, sorted[1]}, w.pairs[100]))
			totals := backup.Totals(w.tables[1][0].Expected.Plain())
			totals.AddPair([]byte(odd), value)
			w.tables[1][0].Expected = pb.TotalsOf(totals)
			n := w.node(1)
			n.load(s)
			if got := n.outcome(s).Damage; len(got) != 1 || !strings.Contains(got[0].Reason, fileName(100, 0)) || !strings.Contains(got[0].Reason, "the limit is") {
				t.Errorf("the damage is %v", got)
			}
		})
	}
}
