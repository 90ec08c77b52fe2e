package whole_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestARollbackGoesOnThoughALeaderCannotReachTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url := grid{1, 3}.damaged(c, plainValues(10), plainValues(1))
		leader := c.Machine(listShards(c)[0].Leader)
		defer w.Network.Partition([]*whole.Host{leader.Host}, []*whole.Host{w.Store.Host})()
		c.Run("restore", url, "--replace", "--key-prefix", "k001", "--id", "back", "--detach")
		w.Must(unlessSucceeds(c, "back", 2*time.Minute))
	})
}

func TestAStandbyComparesAPointThoughALeaderCannotReachTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		leader := c.Machine(listShards(c)[0].Leader)
		defer w.Network.Partition([]*whole.Host{leader.Host}, []*whole.Host{w.Store.Host})()
		s.put("a", "key", "changed")
		s.Run("freeze")
		s.addPoint("--full") // which lists no changes
		err := promoteWithin(c, 2*time.Minute, "standby")
		w.Must(err)
		holds(c, "", s.now)
	})
}

// cutFromStore breaks the paths of some machines to the store.
func cutFromStore(w *whole.World, machines ...*whole.Machine) (mend func()) {
	return w.Network.Partition(whole.Machines(machines).Hosts(), []*whole.Host{w.Store.Host})
}

func TestADiffWithAPointNeedsOnlyOneMembersPathToTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		s.put("a", "key", "bad")
		leader := s.Machine(listShards(s.Cluster)[0].Leader)
		defer cutFromStore(w, leader, s.Nodes().Without(whole.Machines{leader})[0])()
		if found := s.Run("diff", s.url, "--timeout", "30s"); !strings.Contains(found, `"value":"a"`) {
			w.Errorf("the diff is %q", found)
		}
	})
}

func TestAFailbackChecksItsWritesThoughALeaderCannotReachTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.put("a", "key", "undone")
		s.put("a", "key", "a") // so that only the store can show that nothing differs
		s.addPoint("--full")
		next := promoted(s, c, "standby")
		next.put("a", "key", "later")
		next.addPoint("--full")
		defer cutFromStore(w, s.Machine(listShards(s.Cluster)[0].Leader))()
		w.Must(runWithin(s.Cluster, 90*time.Second, "restore", s.url, "--follow", "--replace", "--id", "back"))
		next.Run("freeze")
		next.addPoint()
		w.Must(promoteWithin(s.Cluster, time.Minute, "back"))
		holds(s.Cluster, "", next.now)
	})
}

func TestStatusNamesTheBrokenPathOfAnIdleStandby(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		time.Sleep(10 * time.Second)
		node := c.Nodes()[1]
		defer cutFromStore(w, node)()
		w.Within(90*time.Second, func() error {
			if status := statusOf(c); !strings.Contains(status, node.Name+" to the store") {
				return errors.New(status)
			}
			return nil
		})
	})
}
