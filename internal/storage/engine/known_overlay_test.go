package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// A slice is compressed as a whole, and a table block by block.
func TestChangesThatRepeatFarApartStayWithinTheirPlan(t *testing.T) {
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
	planned, lease := int64(len(slice)), must(openSwept(t, vfs.NewMem()).Claim(keys.TableSpan(1)))
	check(t, lease.Overlay(planned, func(add func(*backup.Record) error) (err error) {
		for i := 0; i < len(changes) && err == nil; i++ {
			err = add(&changes[i].Record)
		}
		return err
	}))
	var err error
	if stored := must(lease.Size(t.Context())).Stored; stored > planned+convertSlack {
		err = fmt.Errorf("%d bytes were planned, and they take %d", planned, stored)
	}
	knownbug.Expect(t, "A recovery point's changes can take more room than the plan counts", "they take", err)
}
