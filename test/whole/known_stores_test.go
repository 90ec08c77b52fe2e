package whole_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestARestoreThatMayNotListFailsForAMissingFile(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		w.Store.Generate("b", gen.Config{Tables: 1, Files: 1, Bytes: 64 << 10, Seed: w.Seed})
		lost := 0
		w.Must(filepath.WalkDir(w.Store.Dir, func(path string, _ os.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".sst" {
				return err
			}
			lost++
			return os.Remove(path)
		}))
		if lost != 1 {
			w.Fatalf("the backup had %d files", lost)
		}
		backup := ruledURL(w, "b", func(r *http.Request) (int, string) {
			if isListing(r) || readsAbsentObject(w, r) {
				return http.StatusForbidden, "AccessDenied"
			}
			return 0, ""
		})
		c := w.NewCluster("main", 3)
		c.Run("restore", backup, "--id", "job", "--detach")
		time.Sleep(5 * time.Minute)
		var err error
		if job := jobNamed(c, "job"); job.State != "failed" {
			err = fmt.Errorf("the job is %s: %s", job.State, job.Reason)
		}
		knownbug.Expect(w, "Without the right to list, a restore waits for ever for a missing file", "is paused: .*denie", err)
	})
}

func TestAStoreThatDeniesReadsOfAbsentObjectsTakesABackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		repo := ruledURL(w, "repo", func(r *http.Request) (int, string) {
			if readsAbsentObject(w, r) {
				return http.StatusForbidden, "AccessDenied"
			}
			return 0, ""
		})
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "t")
		err := runWithin(c, time.Minute, "backup", "--repo", repo)
		knownbug.Expect(w, "A store that answers 403 for missing objects takes no backup or copy", "missing object, and some other stores always do", err)
	})
}
