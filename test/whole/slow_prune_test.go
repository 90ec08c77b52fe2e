package whole_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// distantURL returns the URL of a prefix in the world's store, for a machine that is far from it.
func distantURL(w *whole.World, prefix string) string {
	return ruledURL(w, prefix, func(*http.Request) (int, string) {
		time.Sleep(300 * time.Millisecond)
		return 0, ""
	})
}

func TestAnOperatorsSlowPruneEndsBesideAStandingBackups(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "1s", "--keep-last", "20", "--id", "standing")
		time.Sleep(30 * time.Second)
		s.Run("backups", "prune", distantURL(w, "repo"), "--keep-last", "3")
	})
}

func TestASlowCopyEndsBesideAStandingBackupThatPrunes(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "1s", "--keep-last", "10", "--id", "standing")
		time.Sleep(15 * time.Second)
		s.Run("backups", "copy", s.url, distantURL(w, "offsite"))
		s.Run("inspect", w.Store.URL("offsite"), "--check")
	})
}
