package whole_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/test/whole"
)

// One member never hears of the freeze, another goes back to a disk from before it, and the third is down with the coordinators.
func TestAnOldDiskDoesNotUndoAFreeze(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		db := c.Client(client.WithTimeout(30 * time.Second))
		defer db.Close()
		c.Run("table", "create", "a")
		w.Must(db.Put(w.Context(), "a", []byte("k"), nil))
		time.Sleep(10 * time.Second)
		var shard struct {
			Leader   string
			Replicas []string
		}
		w.Must(json.Unmarshal([]byte(c.Run("shards", "--json")), &shard))
		followers := slices.DeleteFunc(shard.Replicas, func(name string) bool { return name == shard.Leader })
		cutOff, old := whole.Machines{c.Machine(followers[0])}, c.Machine(followers[1])

		mend := w.Network.Partition(cutOff.Hosts(), c.Machines().Without(cutOff).Hosts())
		time.Sleep(10 * time.Second)
		before := old.CopyDisk()
		c.Run("freeze", "--now")
		append(c.Coordinators(), c.Machine(shard.Leader), old).Each((*whole.Machine).Kill)
		old.ReplaceDisk(before)
		time.Sleep(time.Minute)
		mend()
		old.Start()
		if err := db.Put(w.Context(), "a", []byte("late"), nil); err == nil {
			w.Errorf("the frozen cluster acknowledged a write")
		}
		append(c.Coordinators(), c.Machine(shard.Leader)).Each((*whole.Machine).Start)
	})
}

func TestAFreezeOutlastsManyOtherCommandsWhileItsBackupCatchesUp(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "1h", "--id", "points")
		s.put("a", "later", "value")
		mend := w.Network.Partition(s.Machines().Hosts(), []*whole.Host{w.Store.Host})
		freeze, db := s.Start("freeze"), s.Client()
		defer db.Close()
		time.Sleep(time.Second)
		for range 4200 {
			_ = db.CreateTable(w.Context(), "a") // the refusal is an answer to keep
		}
		mend()
		freeze.Succeeds()
	})
}
