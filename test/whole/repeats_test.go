package whole_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestARepeatedBackupHoldsTheWritesFromBeforeItOrIsRefused(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "orders")
		value := make([]byte, 4<<20)
		_, _ = rand.Read(value)
		w.Must(c.Client().Put(w.Context(), "orders", []byte("large"), value))
		backup := []string{"backup", "--to", w.Store.URL("final"), "--rate-limit", "100KB/s"}
		c.Run(append(backup, "--id", "first", "--detach")...)
		time.Sleep(3 * time.Second)
		c.Run("put", "orders", "k", "later")

		if status, _, stderr := c.Start(backup...).Wait(); status == 0 || !strings.Contains(stderr, "job wait first") {
			w.Fatalf("the repeat exits with %d: %s", status, stderr)
		}
		if status, _, stderr := c.Start(append(backup, "--id", "first")...).Wait(); status != 0 || !strings.Contains(stderr, "may lack writes") {
			w.Fatalf("the repeat with the job's id exits with %d: %s", status, stderr)
		}
	})
}

func TestARepeatedRestoreWhoseRepositoryIsGoneTakesNoUnrelatedMirror(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "orders", "open")
		repo, other := w.Store.URL("repo"), w.Store.URL("other")
		c.Run("backup", "--repo", repo)
		c.Run("put", "orders", "k", "shipped")
		c.Run("backup", "--repo", other)
		restore := []string{"restore", repo, "--prefix", "copy/", "--id", "job"}
		c.Run(restore...)
		w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo")))
		c.Run(restore...)
		if status, _, stderr := c.Start(append(restore, "--mirror", other)...).Wait(); status == 0 || !strings.Contains(stderr, "cannot tell") {
			w.Errorf("the repeat with a mirror exits with %d: %s", status, stderr)
		}
	})
}
