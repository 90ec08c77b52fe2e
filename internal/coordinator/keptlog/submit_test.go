package keptlog

import (
	"fmt"
	"testing"
)

func TestSubmittedEntriesKeepTheirOrderAndShareRecords(t *testing.T) {
	scenario(t, func(t *testing.T, _ *world, g *group, writer *Writer) {
		before := writer.log.State.Head()
		var waits []func() (any, error)
		var entries []string
		for i := range 20 {
			entries = append(entries, fmt.Sprint("entry-", i))
			waits = append(waits, writer.Submit([]byte(entries[i])))
		}
		for _, wait := range waits {
			_, err := wait()
			must(t, err)
		}
		g.expect(append([]string{"a"}, entries...)...)
		if records := writer.log.State.Head().Index - before.Index; records > 10 {
			t.Errorf("20 entries took %d records", records)
		}
	})
}
