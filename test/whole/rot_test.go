package whole_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// rot zeroes the objects of a point, apart from some.
func (s *standing) rot(point string, spared ...string) {
	for _, name := range s.objectsOf(point) {
		if data, err := os.ReadFile(filepath.Join(s.dir, name)); !slices.Contains(spared, name) {
			s.Must(errors.Join(err, os.WriteFile(filepath.Join(s.dir, name), make([]byte, len(data)), 0o600)))
		}
	}
}

// checkGoodIsSound fails if the status calls a point good that is damaged.
func (s *standing) checkGoodIsSound() error {
	if _, point, _ := lastGood(s.Cluster); point != "" {
		return s.Start("inspect", s.url, "--point", point, "--check").Err()
	}
	return nil
}

var twoTables = gen.Config{Tables: 2, Files: 2, Bytes: 1 << 20, UniformTables: true}

func TestAPointThatOvertakesAFullOneIsNotCalledGood(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, twoTables, "2s")
		s.rot(s.job().Point)
		refused(s.Start("restore", s.url, "--verify-only"), w.T, "tables failed")
		s.Run("backup", "--repo", s.url, "--full", "--rate-limit", "20kB/s", "--id", "full", "--detach")
		time.Sleep(10 * time.Second)
		s.Run("job", "cancel", "standing")
		s.Run("job", "wait", "full")
		w.Must(s.checkGoodIsSound())
	})
}

func TestRotThatAPruneHasFoundIsNotCalledGood(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, twoTables, "2s", "--keep-last", "6")
		before := s.objectsOf(s.job().Point)
		createWith(s.Cluster, "new", "value")
		s.rot(jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point, before...)
		time.Sleep(time.Minute)
		w.Must(s.checkGoodIsSound())
	})
}

func TestRotIsRememberedOnceARestoreHasGoneOnFromACopy(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, offsite := newStanding(w, 3, twoTables, "24h"), w.Store.URL("offsite")
		s.Run("backups", "copy", s.url, offsite)
		s.rot(s.job().Point)
		refused(s.Start("restore", s.url, "--prefix", "r/", "--id", "r"), w.T, "tables failed")
		s.Run("job", "resume", "r", "--from", offsite)
		s.Run("job", "wait", "r")
		w.Must(s.checkGoodIsSound())
	})
}

func TestRotThatARestorePassesOverIsNotCalledGood(t *testing.T) {
	for _, flag := range []string{"--prefix=r/", "--verify-only"} {
		t.Run(flag, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, offsite := newStanding(w, 3, twoTables, "24h"), w.Store.URL("offsite")
				s.Run("backups", "copy", s.url, offsite)
				s.rot(s.job().Point)
				if summary := s.Run("restore", s.url, "--mirror", offsite, flag); !strings.Contains(summary, rotWarning+s.url) || strings.Contains(summary, rotWarning+offsite) {
					w.Errorf("the summary is %s", summary)
				}
				w.Must(s.checkGoodIsSound())
				s.Run("restore", offsite, "--verify-only")
				w.Must(s.checkGoodIsSound())
			})
		})
	}
}
