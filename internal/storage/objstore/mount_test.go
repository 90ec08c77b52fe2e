package objstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// hangOn makes as many calls hang as may, until never is closed.
func hangOn(t *testing.T, d dirStore, never chan struct{}) {
	for range maxAbandoned {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_ = d.change(ctx, func(context.Context) error { <-never; return nil })
		cancel()
	}
}

// The calls on the dead mount never return. In one case the directory's own attributes are still cached, so only its identity changes.
func TestAFolderThatIsMountedAgainIsUsedAgain(t *testing.T) {
	for _, cached := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			never, other := make(chan struct{}), t.TempDir()
			defer close(never)
			var mounted atomic.Bool
			var looks atomic.Int32
			d := newDirStore(t.TempDir(), Options{})
			d.mount = newMount(func() (fs.FileInfo, error) {
				if looks.Add(1); cached && mounted.Load() {
					return os.Stat(other)
				} else if !cached && !mounted.Load() {
					<-never
				}
				return os.Stat(d.root)
			})
			waiting := make(chan error, 1)
			go func() { waiting <- d.change(t.Context(), func(context.Context) error { <-never; return nil }) }()
			hangOn(t, d, never)
			time.Sleep(time.Hour)
			if _, err := d.Read(t.Context(), "file", 0, -1); err == nil || Lasting(err) || len(waiting) > 0 || !cached && looks.Load() > 100 {
				t.Fatalf("after %d looks at the dead mount, a read gave %v and %d waits have ended", looks.Load(), err, len(waiting))
			}
			mounted.Store(true)
			time.Sleep(10 * time.Minute)
			if _, err := d.Read(t.Context(), "file", 0, -1); !errors.Is(err, fs.ErrNotExist) || Remounts(d) != 1 {
				t.Fatalf("after %d remounts, a read gave %v", Remounts(d), err)
			}
			if err := <-waiting; err == nil || Lasting(err) {
				t.Errorf("the call that had hung gave %v", err)
			}
		})
	}
}
