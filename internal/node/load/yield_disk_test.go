package load

import (
	"testing"
	"testing/synctest"

	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestAReadBackHoldsNoRequestUpWhileTheDiskIsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Loader{reading: make(slots, 1), longReadBack: longReadBack, unread: 200 << 20}
		l.Engine, l.behind.long = &engine.Engine{Disk: new(engine.Disk)}, 1
		for range besideReadBack {
			l.window.Take(400_000)
		}
		if !l.readingBack() {
			t.Error("requests crowd a read-back out, though the disk takes all that it gets")
		}
		disk := l.Engine.Budget()
		end := disk.Begin(t.Context(), 1<<30)
		go func() { disk.Begin(t.Context(), 1<<30)() }()
		synctest.Wait()
		end()
		if synctest.Wait(); l.readingBack() {
			t.Error("a read-back leaves the disk idle")
		}
	})
}
