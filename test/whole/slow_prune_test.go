package whole_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// distantURL returns the URL of a prefix in the world's store, for a machine that is far from it.
func distantURL(w *whole.World, prefix string, latency time.Duration) string {
	return ruledURL(w, prefix, func(*http.Request) (int, string) {
		time.Sleep(latency)
		return 0, ""
	})
}

func TestAnOperatorsSlowPruneEndsBesideAStandingBackups(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "1s", "--keep-last", "20", "--id", "standing")
		writer := s.Client()
		puts := startTraffic(w, 1, 300*time.Millisecond, func(ctx context.Context, _ int) error {
			return writer.Put(ctx, "a", []byte("key"), []byte(time.Now().String()))
		})
		time.Sleep(30 * time.Second)
		s.Run("backups", "prune", distantURL(w, "repo", 700*time.Millisecond), "--keep-last", "3")
		w.Must(puts.end())
	})
}

func TestASlowCopyEndsBesideAStandingBackupThatPrunes(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "1s", "--keep-last", "10", "--id", "standing")
		time.Sleep(15 * time.Second)
		s.Run("backups", "copy", s.url, distantURL(w, "offsite", 300*time.Millisecond))
		s.Run("inspect", w.Store.URL("offsite"), "--check")
	})
}

// The mirror never has the point at which the standby is.
func TestAStandbyLetsItsLaggingMirrorBePruned(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, mirror := newSource(w, "old"), w.NewCluster("new", 3), w.Store.URL("offsite")
		s.addPoint()
		s.Run("backups", "copy", s.url, mirror)
		c.Run("restore", s.url, "--mirror", mirror, "--follow", "--id", "standby")
		time.Sleep(15 * time.Second)
		c.Run("job", "pause", "standby")
		for range 3 {
			s.Run("backup", "--repo", s.url)
		}
		s.Run("backups", "copy", s.url, mirror)
		s.Run("backup", "--repo", s.url)
		c.Run("job", "resume", "standby")
		time.Sleep(time.Minute)
		mentions(w, s.Run("backups", "prune", mirror, "--keep-last", "1"), "leaving 1 point")
	})
}
