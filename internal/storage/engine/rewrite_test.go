package engine

import (
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestReadersMissNothingDuringARewrite(t *testing.T) {
	e := openSwept(t, vfs.NewMem())
	data, span, key := randomTables(1, 1, 1, 3, 10), keys.TableSpan(1), keys.Encode(1, userKey(1))
	lease := load(t, e, span, data)
	var done atomic.Bool
	var readers sync.WaitGroup
	for name, whole := range map[string]func() bool{
		"a get": func() bool {
			_, found, err := lease.Get(key)
			return found && err == nil
		},
		"a scan": func() bool { return maps.Equal(must(scanAll(lease)), data) },
		"a view": func() bool {
			view := must(lease.View())
			defer view.Close()
			return maps.Equal(viewContents(t, view), data)
		},
	} {
		readers.Go(func() {
			for !done.Load() {
				if !whole() {
					t.Errorf("%s missed pairs", name)
					return
				}
			}
		})
	}
	for range 300 {
		check(t, lease.rewrite(span))
	}
	done.Store(true)
	readers.Wait()
}
