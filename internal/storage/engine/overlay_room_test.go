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
