package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

func TestAFailbackIsPromotedBesideAStuckDisk(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		s.Run("freeze")
		s.addPoint()
		next := promoted(s, c, "standby")
		next.put("a", "key", "later")
		next.addPoint()
		s.Run("restore", s.url, "--follow", "--replace", "--id", "back")
		defer s.Nodes()[2].FreezeDisk()()
		time.Sleep(10 * time.Second)
		next.Run("freeze")
		next.addPoint()
		err := promoteWithin(s.Cluster, time.Minute, "back")
		w.Must(err)
		s.Run("put", "a", "key", "back")
	})
}

func TestAClusterIsUnfrozenBesideAStuckDisk(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Run("table", "create", "t")
		c.Run("freeze")
		defer c.Nodes()[2].FreezeDisk()()
		time.Sleep(10 * time.Second)
		c.Run("unfreeze")
		c.Run("put", "t", "key", "value")
	})
}
