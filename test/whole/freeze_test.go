package whole_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// writers put new keys into the table "a" until they are stopped, and remember which were acknowledged.
type writers struct {
	stop func()
	// frozen is set while no write that begins may succeed.
	frozen atomic.Bool
	mu     sync.Mutex
	saved  []string
}

func startWriters(c *whole.Cluster) *writers {
	var stopped atomic.Bool
	var running sync.WaitGroup
	w := &writers{stop: func() { stopped.Store(true); running.Wait() }}
	for writer := range 3 {
		db := c.Client(client.WithTimeout(5 * time.Second))
		running.Go(func() {
			defer db.Close()
			for i := 0; !stopped.Load() && c.Context().Err() == nil; i++ {
				key, frozen := fmt.Sprint(writer, "-", i), w.frozen.Load()
				if err := db.Put(c.Context(), "a", []byte(key), nil); err == nil && frozen {
					c.Errorf("%s was written after the freeze", key)
				} else if err == nil {
					w.mu.Lock()
					w.saved = append(w.saved, key)
					w.mu.Unlock()
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	return w
}

func TestAPlannedMoveLosesNoWriteUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 8, func(w *whole.World) {
		url, old, next := w.Store.URL("repo"), w.NewCluster("old", 3+w.Random.IntN(4)), w.NewCluster("new", 3)
		old.Run("table", "create", "a")
		old.Run("backup", "--repo", url)
		next.Run("restore", url, "--follow", "--id", "standby")
		clients, delay, faulted := startWriters(old), time.Duration(w.Random.IntN(40))*time.Second, make(chan struct{})
		go func() {
			defer close(faulted)
			old.Inflict(90*time.Second, whole.Faults...)
		}()
		time.Sleep(delay)
		w.Within(10*time.Minute, func() error { return old.Start("freeze").Err() })
		clients.frozen.Store(true)
		<-faulted
		if status, _, stderr := old.Start("backup", "--repo", url).Wait(); status != 0 {
			if !strings.Contains(stderr, "cannot be told from a copy of its disks") || !old.AllRebooted() {
				w.Fatal(stderr)
			}
			old.Run("backup", "--repo", url, "--take-over")
			awaitJob(next, pausedFor("or a copy of its disks"))
			next.Run("job", "resume", "standby")
		}
		if summary := next.Run("job", "promote", "standby"); !strings.Contains(summary, "every write that it had acknowledged") {
			w.Errorf("the summary is %s", summary)
		}
		clients.stop()

		db := next.Client()
		defer db.Close()
		for _, key := range clients.saved {
			if _, err := db.Get(w.Context(), "a", []byte(key)); err != nil {
				w.Fatalf("the acknowledged key %s gives %v", key, err)
			}
		}
	})
}

// leaderOf returns the node that leads the cluster's only shard.
func leaderOf(c *whole.Cluster) *whole.Machine {
	var shard struct{ Leader string }
	c.Within(time.Minute, func() error {
		if err := json.Unmarshal([]byte(c.Run("shards", "--json")), &shard); err != nil || shard.Leader != "" {
			return err
		}
		return errors.New("the shard has no leader")
	})
	return c.Machine(shard.Leader)
}

// The leader hears of the freeze only from its followers, and after a restart they have it only from their disks.
func TestAFreezeHoldsOnALeaderThatNoCoordinatorHasTold(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "a")
		db := c.Client()
		defer db.Close()
		put := func() error { return db.Put(w.Context(), "a", []byte("k"), nil) }
		w.Must(put())
		leader := leaderOf(c)
		others := slices.DeleteFunc(c.Machines(), func(m *whole.Machine) bool { return m == leader })
		mend := w.Network.Partition([]*whole.Host{leader.Host}, others.Hosts())
		c.Run("freeze")
		c.Coordinators().Each((*whole.Machine).CutPower)
		if followers := slices.DeleteFunc(others, func(m *whole.Machine) bool { return !m.Running() }); w.Seed%2 == 0 {
			followers.Each((*whole.Machine).CutPower)
			followers.Each((*whole.Machine).Start)
		}
		mend()
		w.Within(time.Minute, func() error {
			err := put()
			if err == nil {
				w.Fatal("a frozen cluster acknowledged a write")
			} else if errors.Is(err, client.ErrFrozen) {
				return nil
			}
			return err
		})
		_, err := db.Get(w.Context(), "a", []byte("k"))
		w.Must(err)
		c.Coordinators().Each((*whole.Machine).Start)
		w.Within(time.Minute, func() error { return c.Start("unfreeze").Err() })
		w.Must(put())
	})
}

func TestAFreezeNeedsTwoReplicasOfEveryShard(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Run("table", "create", "a")
		var shard struct{ Replicas []string }
		w.Must(json.Unmarshal([]byte(c.Run("shards", "--json")), &shard))
		first, second := c.Machine(shard.Replicas[0]), c.Machine(shard.Replicas[1])
		first.Pause()
		second.Pause()
		refused(c.Start("freeze"), w, "cannot be told")
		first.Resume()
		c.Run("freeze")
		second.Resume()
	})
}

func TestAFrozenClustersTablesDoNotChange(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, _ := w.Store.Generate("b", gen.Config{Tables: 2, Files: 2, Bytes: 1 << 20, Seed: 1})
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "a")
		c.Run("restore", url, "--id", "slow", "--rate-limit", "1kB/s", "--detach")
		refused(c.Start("freeze"), w, "job slow has yet to open its tables")
		c.Run("job", "cancel", "slow")
		c.Run("freeze")
		for _, args := range [][]string{{"table", "drop", "a", "--yes"}, {"table", "create", "b"}, {"table", "rename", "a", "b"}, {"restore", url}, {"put", "a", "k", "v"}} {
			refused(c.Start(args...), w, "the cluster is frozen")
		}
		if _, stdout, _ := c.Start("status").Wait(); !strings.Contains(stdout, "The cluster is frozen") {
			w.Errorf("status says %s", stdout)
		}
	})
}
