package whole_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/test/whole"
)

// lagBehindAFreeze has the source freeze and add a point that its standby does not see, as if a lagging replica were at the same URL.
func lagBehindAFreeze(w *whole.World, s *source, c *whole.Cluster) (catchUp func()) {
	repo, ahead := filepath.Join(w.Store.Dir, "repo"), filepath.Join(w.Store.Dir, "ahead")
	c.Machines().Each((*whole.Machine).Stop)
	replicate(w)
	s.put("a", "key", "last")
	s.Run("freeze")
	s.addPoint()
	w.Must(os.Rename(repo, ahead))
	w.Must(os.Rename(filepath.Join(w.Store.Dir, "replica"), repo))
	c.Machines().Each((*whole.Machine).Start)
	return func() {
		end := w.Store.Silence()
		defer end()
		w.Must(os.Rename(repo, filepath.Join(w.Store.Dir, "behind")))
		w.Must(os.Rename(ahead, repo))
	}
}

func TestAPlannedMoveWaitsForTheFrozenPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		catchUp := lagBehindAFreeze(w, s, c)
		c.Run("job", "promote", "standby", "--frozen", "--detach")
		awaitJob(c, pausedFor("was not frozen"))
		c.Leader().Kill()
		awaitJob(c, pausedFor("run `longshore job promote standby`"))
		catchUp()
		mentions(w, c.Run("job", "wait", "standby"), "frozen at that point, which")
		if value := c.Run("get", "a", "key"); strings.TrimSpace(value) != "last" {
			w.Errorf("the key has %q", value)
		}
		c.Run("job", "promote", "standby", "--frozen")
	})
}

func TestAPlannedMoveThatWaitsCanBecomeAFailover(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby", "--frozen", "--detach")
		awaitJob(c, pausedFor("was not frozen"))
		s.put("a", "key", "later")
		s.addPoint() // the repository has not been taken over
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
		refused(c.Start("job", "promote", "standby", "--frozen"), w, "keep the applications on the source")
	})
}
