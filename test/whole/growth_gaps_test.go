package whole_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

// growingPoint makes a point that has 6.3 MB in the store, and takes 9.3 MB as tables.
// It returns the paths of the objects with its changes, and a cluster of empty nodes.
func growingPoint(w *whole.World) (url string, changes []string, empty *whole.Cluster) {
	c, url, g, same := w.NewCluster("main", 3), w.Store.URL("repo"), grid{4, 100}, noisyValues(20<<10)()
	objects := func() (paths []string) {
		w.Must(filepath.WalkDir(filepath.Join(w.Store.Dir, "repo", "data"), func(path string, e fs.DirEntry, err error) error {
			if err == nil && !e.IsDir() {
				paths = append(paths, path)
			}
			return err
		}))
		return paths
	}
	c.Run("import", g.file(w, noisyValues(20<<10)), "--to", w.Store.URL("b"))
	c.Run("restore", w.Store.URL("b"))
	c.Run("backup", "--repo", url, "--every", "1h")
	before := objects()
	c.Run("load", g.file(w, func() string { return same }))
	c.Run("backup", "--repo", url)
	c.Machines().Each((*whole.Machine).Kill)
	return url, slices.DeleteFunc(objects(), func(path string) bool { return slices.Contains(before, path) }), w.NewCluster("small", 3)
}

func TestARestoreIsNotPromisedTheRoomThatAnothersChangesGrowInto(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, _, c := growingPoint(w)
		shrinkDisks(c, 200<<20, 76) // which leaves 16.8 MB
		c.Run("restore", url, "--prefix", "x/", "--rate-limit", "10kB/s", "--detach")
		fails(c, 1, "disks are too small", "restore", url, "--prefix", "y/", "--detach")
	})
}

func TestChangesThatHaveRottedAreMeasuredAtAMirror(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, changes, c := growingPoint(w)
		mirror := w.NewStore("far", emulator.Config{Latency: 200 * time.Millisecond}).URL("mirror") // so that it answers last
		c.Run("backups", "copy", url, mirror)
		for _, path := range changes {
			data, err := os.ReadFile(path)
			w.Must(err)
			w.Must(os.WriteFile(path, make([]byte, len(data)), 0o600))
		}
		shrinkDisks(c, 200<<20, 80) // which leaves 8.4 MB
		fails(c, 1, "disks are too small", "restore", url, "--mirror", mirror, "--detach")
	})
}
