package objstore

import (
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Every put begins with that check. There are more checkers than cores, so some are held up in the middle of it.
func TestAFolderThatTheFirstPutIsMakingHasNotGone(t *testing.T) {
	parent := t.TempDir()
	width := 2 * runtime.GOMAXPROCS(0)
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		width = 4 // with 64 on 32 idle cores, one round spun in the race detector for minutes
	}
	for round := range 30 {
		d := newDirStore(filepath.Join(parent, fmt.Sprint(round)), Options{})
		var checkers errgroup.Group
		var done atomic.Bool
		for range width {
			checkers.Go(func() (err error) {
				for err == nil && !done.Load() {
					err = unlessMissing(d.within(false, func(folder) error { return nil }))
				}
				return err
			})
		}
		err := d.Put(t.Context(), "object", strings.NewReader("content"))
		done.Store(true)
		if gone := checkers.Wait(); err != nil || gone != nil {
			t.Fatalf("the put gave %v, and a check beside it %v", err, gone)
		}
	}
}
