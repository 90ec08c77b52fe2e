package engine

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestChangesGetTheCompressionThatKeepsThemWithinTheirPlan(t *testing.T) {
	t.Parallel()
	data := textTable(3000, 1000)
	inBackup, _ := backupFiles(data, len(data))
	for planned, wantPasses := range map[int64]int{int64(len(inBackup)): 2, 3 * int64(len(inBackup)): 1} {
		e, passes := openSwept(t, vfs.NewMem()), 0
		lease := must(e.Claim(keys.TableSpan(1)))
		check(t, lease.Overlay(planned, space.Loads, func(add func(*backup.Record) error) error {
			passes++
			for _, key := range slices.Sorted(maps.Keys(data)) {
				if err := add(&backup.Record{Key: []byte(key), Value: []byte(data[key])}); err != nil {
					return err
				}
			}
			return nil
		}))
		expect(t, lease, data)
		if stored := must(lease.Size(t.Context())).Stored; stored > planned*21/20 || passes != wantPasses || e.promised.Load() != 0 {
			t.Errorf("%d bytes were planned, and %d passes stored %d; %d are still set aside", planned, passes, stored, e.promised.Load())
		}
	}
}

func TestDeletionsHideKeysWithEitherCompression(t *testing.T) {
	t.Parallel()
	data := textTable(300, 1000)
	sorted := slices.Sorted(maps.Keys(data))
	for planned, wantPasses := range map[int64]int{0: 2, 1 << 30: 1} {
		e, passes, want := openSwept(t, vfs.NewMem()), 0, maps.Clone(data)
		lease := must(e.Claim(keys.TableSpan(1)))
		overlay := func(planned int64, deleted func(i int) bool) error {
			return lease.Overlay(planned, space.Loads, func(add func(*backup.Record) error) (err error) {
				passes++
				for i := 0; i < len(sorted) && err == nil; i++ {
					r := backup.Record{Key: []byte(sorted[i]), Deleted: deleted(i)}
					if r.Deleted {
						delete(want, sorted[i])
					} else {
						r.Value = []byte(data[sorted[i]])
					}
					err = add(&r)
				}
				return err
			})
		}
		check(t, overlay(1<<30, func(int) bool { return false }))
		passes = 0
		check(t, overlay(planned, func(i int) bool { return i%3 == 0 }))
		if expect(t, lease, want); passes != wantPasses {
			t.Errorf("%d planned bytes took %d passes", planned, passes)
		}
	}
}
