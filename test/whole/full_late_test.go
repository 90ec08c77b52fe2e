package whole_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestEveryShardHasALeaderBesideALateReplicaAFullDiskAndADeadNode(t *testing.T) {
	whole.RunSeeds(t, 1, func(w *whole.World) { _ = loseANodeBesideAFullDisk(w) }, 6) // the next test judges the deletes
}

func TestDeletesGoOnBesideAFullDiskAndADeadLateReplica(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		knownbug.Expect(w, "A full disk stalls a shard whose late replica is down", "outcome unknown", loseANodeBesideAFullDisk(w))
	})
}

// loseANodeBesideAFullDisk does so during a restore's second pass, and checks that every shard gets a leader and loses nothing.
// It returns the errors of the deletes that it tried meanwhile. Each node is the late replica of some shards and leads others.
func loseANodeBesideAFullDisk(w *whole.World) error {
	const shards, diskSize = 12, 200 << 20
	c := w.NewCluster("main", 3)
	url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: shards, Bytes: shards << 20, Seed: w.Seed})
	c.Run("restore", url, "--id", "job", "--source", "store", "--shard-size", "1MiB", "--rate-limit", "1MB/s", "--wait", "tables")
	c.Run("job", "limit", "job", "1kB/s")
	full, dead := c.Nodes()[w.Seed%3], c.Nodes()[(w.Seed+1)%3]
	full.ResizeDisk(diskSize, 0)
	usage, err := full.Disk().GetDiskUsage(full.Data)
	w.Must(err)
	full.ResizeDisk(diskSize, diskSize*99/100-int64(usage.UsedBytes))
	time.Sleep(5 * time.Second)

	table, users := data.TableName(0), c.Client(client.WithTimeout(30*time.Second))
	key := func(i int64, suffix string) []byte {
		key, _ := data.Pair(0, data.Keys(0)*i/(2*shards))
		return append(key, suffix...)
	}
	value := randomBytes(300 << 10)
	for i := range int64(2 * shards) {
		w.Must(errors.Join(users.Put(c.Context(), table, key(i, "-kept"), value), users.Put(c.Context(), table, key(i, "-gone"), value[:1])))
	}
	dead.Kill()
	c.Run("job", "limit", "job", "100MB/s")
	var deletes sync.WaitGroup
	failed := make([]error, 2*shards)
	for i := range int64(2 * shards) {
		deletes.Go(func() { failed[i] = users.Delete(c.Context(), table, key(i, "-gone")) })
	}
	deletes.Wait()
	w.Within(10*time.Second, func() error {
		for _, s := range listShards(c) {
			if s.Leader == "" {
				return fmt.Errorf("shard %d has no leader: %s", s.Id, s.Note)
			}
		}
		return nil
	})

	full.ResizeDisk(1<<30, 0)
	dead.Start()
	w.Must(unlessSucceeds(c, "job", 2*time.Minute))
	w.Within(time.Minute, func() error { return c.Start("verify").Err() })
	for i := range int64(2 * shards) {
		if got, err := users.Get(c.Context(), table, key(i, "-kept")); err != nil || string(got) != string(value) {
			w.Fatalf("a confirmed put reads as %d other bytes: %v", len(got), err)
		}
		w.Must(errors.Join(users.Delete(c.Context(), table, key(i, "-kept")), users.Delete(c.Context(), table, key(i, "-gone"))))
	}
	c.Holds(data, "")
	return errors.Join(failed...)
}
