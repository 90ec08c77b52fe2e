package whole_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// A full disk that must help to commit a delete skips the puts that it has missed. Its log then no longer follows on from the backup.
func TestAShardIsRecoveredFromItsBackupThoughItsLateReplicaHasSkippedWrites(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const diskSize = 200 << 20
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 12, Bytes: 12 << 20, Seed: w.Seed})
		c.Run("restore", url, "--id", "job", "--source", "store", "--shard-size", "1MiB", "--rate-limit", "1MB/s", "--wait", "tables")
		c.Run("job", "limit", "job", "1kB/s")
		time.Sleep(5 * time.Second)
		first := listShards(c)[0]
		name, _, _ := strings.Cut(first.Note, " has yet to load its copy")
		late := c.Machine(name)
		if late == nil {
			w.Fatalf("the first shard has no late replica: %v", first)
		}
		late.ResizeDisk(diskSize, 0)
		usage, err := late.Disk().GetDiskUsage(late.Data)
		w.Must(err)
		late.ResizeDisk(diskSize, diskSize*99/100-int64(usage.UsedBytes))
		time.Sleep(5 * time.Second)

		table, users := data.TableName(0), c.Client(client.WithTimeout(30*time.Second))
		key, _ := data.Pair(0, 0)
		for i := range 12 {
			w.Must(users.Put(w.Context(), table, fmt.Append(slices.Clone(key), i), randomBytes(1<<20)))
		}
		others := c.Nodes().Without(whole.Machines{late})
		others.Without(whole.Machines{c.Machine(listShards(c)[0].Leader)})[0].Kill()
		w.Must(users.Delete(w.Context(), table, fmt.Append(slices.Clone(key), 0)))

		others.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		late.ResizeDisk(1<<30, 0)
		others.Each((*whole.Machine).Start)
		time.Sleep(15 * time.Second)
		c.Run("job", "limit", "job", "0")
		if err = runWithin(c, time.Minute, "recover", "--shard", fmt.Sprint(first.Id), "--yes"); err == nil {
			w.Within(time.Minute, func() error { _, err := users.Get(w.Context(), table, key); return err })
		}
		knownbug.Expect(w, "A shard is called lost although its restore's backup has its data", "no whole copy is left", err)
	})
}

// A vote must be stored, so two stuck disks leave a shard no way to elect.
func TestASleepingShardThatCannotElectIsNotListedAsServing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newCrowdedSite(w, 360)
		s.restart()
		stuck := holdersOf(s.Cluster, s.shards()[0])[:2]
		for _, m := range stuck {
			defer m.FreezeDisk()()
		}
		time.Sleep(10 * time.Second)
		passes := func(shard *api.Shard) bool {
			return shard.Asleep && shard.State == "serving" && len(holdersOf(s.Cluster, shard).Without(stuck)) == 1
		}
		var err error
		if listed := slices.DeleteFunc(s.shards(), func(shard *api.Shard) bool { return !passes(shard) }); len(listed) > 0 {
			err = fmt.Errorf("%d shards with two stuck disks are listed as serving", len(listed))
		}
		knownbug.Expect(w, "A sleeping shard that could not elect a leader counts as serving", "listed as serving", err)
	})
}

// Clients rewrite one key, so a copy of its latest value would be enough.
func TestACopyEndsOverALinkThatIsThinnerThanTheWrites(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		thin, puts, drain := drainToAThinLink(c)
		const limit = time.Minute
		timer := time.AfterFunc(limit, drain.Interrupt)
		err := drain.Err()
		if !timer.Stop() {
			mentions(w, statusOf(c), "the copy to "+thin.Name+" keeps failing")
			err = fmt.Errorf("the drain has not ended after %v", limit)
		}
		w.Must(puts.end())
		knownbug.Expect(w, "A copy of a replica never ends over a link that is thinner than its shard's writes", "has not ended", err)
	})
}

func TestALoadGoesOnWhenItsLeadersDiskFreezes(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		leader, _ := oneShard(c)
		thaw := leader.FreezeDisk()
		err := c.Start("load", saved(w, `{"table":"t","key":"key","value":"value"}`+"\n")).Err()
		c.Run("put", "t", "other", "value") // the shard has a new leader
		thaw()
		knownbug.Expect(w, "A `load` fails if the disk of a node that has taken one of its writes freezes", "outcome unknown", err)
	})
}
