package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A slice is compressed as a whole, and a table block by block.
func TestChangesThatRepeatFarApartOutgrowTheirPlanOnlyWithinTheJobsLimit(t *testing.T) {
	t.Parallel()
	const kinds = 100
	var values [][]byte
	for _, value := range textTable(kinds, 1000) {
		values = append(values, []byte(value))
	}
	changes := make([]backup.Change, 10*kinds)
	for i := range changes {
		changes[i].Record = backup.Record{Key: keys.Encode(1, fmt.Appendf(nil, "key-%06d", i)), Value: values[i%kinds]}
	}
	_, slice := backup.EncodeSlice(changes)
	for _, c := range []struct {
		percent, planned int64
		fits             bool
	}{{50, int64(len(slice)), true}, {90, int64(len(slice)), false}, {90, 1 << 20, true}} {
		disk := newSizedFS(c.percent)
		e := openSwept(t, disk)
		lease := must(e.Claim(keys.TableSpan(1)))
		err := lease.Overlay(c.planned, space.Loads, func(add func(*backup.Record) error) (err error) {
			for i := 0; i < len(changes) && err == nil; i++ {
				err = add(&changes[i].Record)
			}
			return err
		})
		stored := must(lease.Size(t.Context())).Stored
		if c.fits && err != nil || !c.fits && !errors.Is(err, ErrDiskFull) || c.fits != (stored > 0) || e.promised.Load() != 0 {
			t.Errorf("%+v: %d bytes are stored, and %d set aside: %v", c, stored, e.promised.Load(), err)
		}
	}
}
