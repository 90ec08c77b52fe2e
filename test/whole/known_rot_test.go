package whole_test

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

func TestRotThatARollbackPassesOverIsNotCalledGood(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, offsite := newStanding(w, 3, twoTables, "24h"), w.Store.URL("offsite")
		before := s.objectsOf(s.job().Point)
		createWith(s.Cluster, "new", "value")
		point := jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point
		s.Run("backups", "copy", s.url, offsite)
		s.rot(point, before...)
		s.Run("put", "new", "key", "mistake")
		s.Run("restore", s.url, "--mirror", offsite, "--tables", "new", "--replace", "--id", "undo")
		knownbug.Expect(w, "A rollback with a mirror does not report the damage that it passes over", "inspect", s.checkGoodIsSound())
	})
}
