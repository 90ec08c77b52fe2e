package objstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Opening a pipe that has no writer blocks as opening a file on a dead mount does.
func TestAReadOfAHungFolderEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "file")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := newDirStore(dir, Options{}).Read(ctx, "file", 0, -1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	if f, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil { // frees the abandoned call
		_ = f.Close()
	}
}

func TestASlowWriteIsReportedAndAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := make(chan error, 2)
		d := newDirStore(t.TempDir(), Options{Waiting: func(why error) { reports <- why }})
		err := retry(t.Context(), func(w *watchdog) error {
			return d.putDetached(w.ctx, "file", strings.NewReader("x"), func(f folder, from, to string) error {
				time.Sleep(time.Hour)
				return f.rename(from, to)
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		if first, second := <-reports, <-reports; first == nil || !strings.Contains(first.Error(), "does not answer") || second != nil {
			t.Errorf("the reports were %v and %v", first, second)
		}
	})
}

func TestCallsOnAHungFolderAreLeftAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, thawed := newDirStore(t.TempDir(), Options{}), make(chan struct{})
		for range maxAbandoned {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			err := retry(ctx, func(w *watchdog) error {
				return d.change(w.ctx, func(context.Context) error { <-thawed; return nil })
			})
			if cancel(); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a hung call gave %v", err)
			}
		}
		if _, err := d.Read(t.Context(), "file", 0, -1); err == nil || Lasting(err) {
			t.Errorf("one call too many gave %v", err)
		}
		close(thawed)
		synctest.Wait()
		if _, err := d.Read(t.Context(), "file", 0, -1); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("after the thaw, a read gave %v", err)
		}
	})
}
