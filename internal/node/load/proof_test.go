package load

import (
	"context"
	"io"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestAGatewaysPageIsTroubleNotDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, page := range map[string]func(data []byte) []byte{
		"another size":  func([]byte) []byte { return []byte("<html>Back soon</html>") },
		"the same size": func(data []byte) []byte { return flipped(data, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := w.shard(1, 2, 2, 1)
			intact := maps.Clone(w.objects)
			for name, data := range intact {
				w.objects[name] = page(data)
			}
			n := w.node(1)
			expectTrouble(n, s, "backup cannot be reached", func() {
				eventually(t, "as many wrong answers as would prove damage", func() (enough bool) {
					w.do(func() { enough = w.reads[fileName(100, 0)] > damageConfirmations })
					return enough
				})
				w.do(func() { w.objects = intact })
			})
		})
	}
}

func TestDamageIsReportedWhileOtherFilesAreOutstanding(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 3, 2, 1)
	var missed atomic.Pointer[time.Time]
	w.setFault(func(ctx context.Context, name string, try int, data []byte) (io.Reader, error) {
		if name == fileName(100, 1) {
			now := time.Now()
			missed.Store(&now)
			return nil, os.ErrNotExist
		}
		return failing(fileName(102, 0))(ctx, name, try, data)
	})
	w.bystander(s)
	n := w.node(1)
	n.load(s)
	if got := n.outcome(s).Damage; len(got) != 1 || got[0].Table != 100 || !strings.Contains(got[0].Reason, "missing") {
		t.Fatalf("got %v, want only table 100 to be missing a file", got)
	}
	if waited := time.Since(*missed.Load()); waited < 2*time.Second {
		t.Errorf("the report left the other files only %v to show their damage", waited)
	}
	w.setFault(nil)
	s = w.leaveOut(1, 100)
	n.Want(s, n.id)
	n.seal(s)
	w.do(func() {
		if reads := w.reads[fileName(101, 0)]; reads != 1 || w.reads[backup.RootName] == 0 {
			t.Errorf("an intact file was read %d times, and the root %d", reads, w.reads[backup.RootName])
		}
	})
}

// failing makes every read of one object fail for a passing reason.
func failing(object string) fault {
	return func(_ context.Context, name string, _ int, _ []byte) (io.Reader, error) {
		if name == object {
			return nil, syscall.ECONNRESET
		}
		return nil, nil
	}
}
