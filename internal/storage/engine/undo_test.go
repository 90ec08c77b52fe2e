package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestCompactionsWaitForARollbackButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := openSwept(t, vfs.NewMem())
		defer e.Close()
		lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 10, 10))
		undo := func(flushes int) (sublevels int32) {
			for i := range flushes {
				value := []byte{byte(i)}
				check(t, lease.Undo(keys.Write{Key: keys.Encode(1, userKey(1)), Value: value}, keys.Write{Key: keys.Encode(1, userKey(9)), Value: value}))
				check(t, e.flush())
				time.Sleep(undoGap / 2)
			}
			return e.data.Metrics().Levels[0].Sublevels
		}
		if got := undo(mostHeldFlushes - 1); got < mostHeldFlushes/2 {
			t.Errorf("compactions have left only %d flushes", got)
		}
		if got := undo(4); got >= mostHeldFlushes/2 {
			t.Errorf("%d flushes still wait in a long run", got)
		}
		time.Sleep(undoGap)
		held := undo(mostHeldFlushes - 1)
		if time.Sleep(2 * undoGap); held < mostHeldFlushes/2 || e.data.Metrics().Levels[0].Sublevels >= mostHeldFlushes/2 {
			t.Errorf("a second run has held %d flushes, and %d still wait after it", held, e.data.Metrics().Levels[0].Sublevels)
		}
	})
}
