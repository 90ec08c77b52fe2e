package whole_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

// mirrored is a repository with a copy in a store that answers later, and a table "new" that has changed since their last point.
type mirrored struct {
	*standing
	far            *whole.Store
	offsite, point string
	added          []string // the paths of the objects that came with that point
}

func newMirrored(w *whole.World) *mirrored {
	m := &mirrored{standing: newStanding(w, 3, twoTables, "24h"), far: w.NewStore("far", emulator.Config{Latency: 200 * time.Millisecond})}
	before := m.paths()
	createWith(m.Cluster, "new", "value")
	m.offsite, m.point = m.far.URL("offsite"), jobOf(w, m.Run("backup", "--repo", m.url, "--json")).Point
	m.added = slices.DeleteFunc(m.paths(), func(path string) bool { return slices.Contains(before, path) })
	m.Run("backups", "copy", m.url, m.offsite)
	m.Run("put", "new", string(theKey), "mistake")
	return m
}

func (m *mirrored) paths() (paths []string) {
	for _, pattern := range []string{"data/*/*/*/*/*", "pages/*/*/*/*", "points/*.json"} {
		found, err := filepath.Glob(filepath.Join(m.dir, pattern))
		m.Must(err)
		paths = append(paths, found...)
	}
	return paths
}

// read runs a command on both copies, and returns all that it prints.
func (m *mirrored) read(command string) string {
	args := strings.Fields(command)
	status, stdout, stderr := m.Start(append(args, m.url, "--mirror", m.offsite, "--tables", "new")...).Wait()
	if status != 0 {
		m.Fatalf("%s has exited with %d: %s%s", command, status, stdout, stderr)
	}
	return stdout + stderr
}

const rotWarning = "damaged files in the copy at "

func TestRotThatAMirrorMakesUpForIsReported(t *testing.T) {
	zero := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, make([]byte, len(data)), 0o600)
	}
	const rollback, plain = "restore --replace", "restore --prefix r/"
	for name, c := range map[string]struct {
		command, folder string
		harm            func(path string) error
	}{
		"data in a rollback":          {rollback, "data/", zero},
		"lost data in a dry run":      {rollback + " --dry-run", "data/", os.Remove},
		"data in a diff":              {"diff", "data/", zero},
		"pages in a rollback":         {rollback, "pages/", zero},
		"pages in a diff":             {"diff", "pages/", zero},
		"pages in a plain restore":    {plain, "pages/", zero},
		"lost pages in a restore":     {plain, "pages/", os.Remove},
		"the root in a plain restore": {plain, "points/", zero},
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				m := newMirrored(w)
				for _, path := range m.added {
					if strings.HasPrefix(path, filepath.Join(m.dir, c.folder)) {
						w.Must(c.harm(path))
					}
				}
				if said := m.read(c.command); !strings.Contains(said, rotWarning+m.url) || strings.Contains(said, rotWarning+m.offsite) {
					w.Errorf("the command says %s", said)
				}
				if _, point, damaged := lastGood(m.Cluster); point != "" || !damaged {
					w.Errorf("the status calls point %q good, and reports damage: %v", point, damaged)
				}
				m.Run("backup", "--repo", m.url, "--full")
				if _, point, damaged := lastGood(m.Cluster); point == "" || damaged {
					w.Errorf("after a full backup, the status calls point %q good, and reports damage: %v", point, damaged)
				}
			})
		})
	}
}

func TestWrongAnswersThatPassDoNotCondemnABackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		m := newMirrored(w)
		w.Store.SetFaults(emulator.Faults{Match: "data/", Flips: 1})
		m.far.SetFaults(emulator.Faults{Match: "data/", Stalls: 1, StallFor: 8 * time.Second})
		began := time.Now()
		time.AfterFunc(6*time.Second, func() { w.Store.SetFaults(emulator.Faults{}) })
		if said := m.read("diff"); strings.Contains(said, rotWarning) {
			w.Errorf("the command says %s", said)
		} else if time.Since(began) < 8*time.Second {
			w.Fatal("the mirror's data was not read")
		}
		if _, point, damaged := lastGood(m.Cluster); point != m.point || damaged {
			w.Errorf("the status calls point %q good, and reports damage: %v", point, damaged)
		}
	})
}
