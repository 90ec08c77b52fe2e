package whole_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// unlessStatusObjects returns an error if status says that nothing is wrong.
func unlessStatusObjects(c *whole.Cluster) error {
	if status := statusOf(c); strings.Contains(status, "Nothing is wrong") {
		return errors.New(status)
	}
	return nil
}

func TestAStandingBackupGoesOnAfterTheCatalogIsRecovered(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Run("table", "create", "t")
		c.Run("backup", "--repo", w.Store.URL("repo"), "--every", "5s", "--id", "standing")
		time.Sleep(15 * time.Second)
		c.Coordinators().Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		c.Coordinators().Each((*whole.Machine).Start)
		time.Sleep(10 * time.Second)
		c.Run("recover", "--catalog")
		before := jobNamed(c, "standing").Points
		c.Run("put", "t", "key", "later")
		time.Sleep(time.Minute)
		var err error
		if job := jobNamed(c, "standing"); job.Points == before {
			err = fmt.Errorf("the job is %s: %s", job.State, job.Reason)
		}
		knownbug.Expect(w, "After `recover --catalog`, backups to a repository stop", "is paused: .*rebooted, moved or copied at once", err)
	})
}

// These are the manual's steps for a node that keeps old data.
func TestADrainedNodeThatIsEmptiedTakesPartAgain(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		node, _ := oneShard(c)
		c.Run("node", "drain", node.Name)
		node.ReplaceDisk("")
		node.Start()
		time.Sleep(time.Minute)
		reply, err := c.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
		w.Must(err)
		emptied := reply.Nodes[slices.IndexFunc(reply.Nodes, func(n *api.Node) bool { return n.Name == node.Name })]
		if emptied.State != "active" {
			err = fmt.Errorf("the node is %s, and live: %v", emptied.State, emptied.Live)
		}
		knownbug.Expect(w, "A drained node stays drained on an empty folder", "is draining, and live: true", err)
	})
}

func TestFoundingSucceedsOrNamesTheAbsentCoordinator(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewStoppedCluster("main", 3)
		absent := c.Coordinators()[2]
		c.Machines().Without(whole.Machines{absent}).Each((*whole.Machine).Start)
		time.Sleep(10 * time.Second)
		err := c.Start("bootstrap", "--timeout", "30s").Err()
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, statusOf(c))
			if strings.Contains(err.Error(), absent.Address()) && !strings.Contains(err.Error(), "at least two") {
				err = nil
			}
		}
		knownbug.Expect(w, "A new cluster waits for its third coordinator, and does not say so", "at least two of the coordinators", err)
		absent.Start()
		c.Run("bootstrap")
	})
}

func TestSleepingShardsRaiseNoAlarmOverAReturnedNode(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newCrowdedSite(w, 240)
		away := s.Nodes()[5]
		away.Kill()
		w.Within(10*time.Minute, func() error {
			time.Sleep(5 * time.Second)
			for _, shard := range s.shards() {
				if strings.Contains(shard.Note, "copying") || slices.Contains(shard.Replicas, away.Name) {
					return fmt.Errorf("repair has not ended: %v", shard)
				}
			}
			return nil
		})
		s.restart()
		var alarm error
		for end := time.Now().Add(20 * time.Second); alarm == nil && time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			status, err := s.Admin.Status(w.Context(), &api.StatusRequest{})
			w.Must(err)
			for _, problem := range status.Problems {
				if problem.Kind == "data_kept" && problem.NeedsOperator {
					alarm = errors.New(problem.Summary)
				}
			}
		}
		knownbug.Expect(w, "After a restart, `status` can call a returned node's old data the last copy", "may be the last copy", alarm)
	})
}

func TestStatusTellsThatTheOnlyStandingBackupIsCancelled(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "5s", "--id", "standing")
		s.Run("job", "cancel", "standing")
		s.put("a", "key", "in no point")
		time.Sleep(2 * time.Minute)
		knownbug.Expect(w, "`status` says that nothing is wrong after the only standing backup is cancelled", "Nothing is wrong", unlessStatusObjects(s.Cluster))
	})
}

func TestStatusTellsOfACancelledStandbysHiddenTables(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		c.Run("job", "cancel", "standby")
		time.Sleep(time.Minute)
		var err error
		if c.Run("tables", "--json") != "" && c.Start("get", "a", "key").Err() != nil {
			err = unlessStatusObjects(c)
		}
		knownbug.Expect(w, "`status` says that nothing is wrong beside a cancelled standby's hidden tables", "Nothing is wrong", err)
	})
}

// The freeze is for a last backup, which cannot be made.
func TestAFreezeStopsNoWritesWhileTheStandingBackupsStoreIsDown(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "5s", "--id", "standing")
		w.Store.SetFaults(emulator.Faults{Down: true})
		time.Sleep(time.Minute)
		freeze := s.Start("freeze")
		time.AfterFunc(3*time.Minute, freeze.Interrupt)
		freeze.Wait() // it may refuse, or wait
		err := s.Start("put", "a", "key", "later").Err()
		knownbug.Expect(w, "`freeze` stops writes although the standing backup's store is down", "frozen", err)
	})
}

func TestACopyEndsToANodeWhoseLinkCarriesLessThanTheShardIsWritten(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		_, followers := oneShard(c)
		writer := c.Client(client.WithTimeout(time.Minute))
		value := randomBytes(100 << 10)
		puts := startTraffic(w, 1, time.Second, func(ctx context.Context, _ int) error { return writer.Put(ctx, "t", []byte("key"), value) })
		time.Sleep(5 * time.Second)
		added := c.AddNode()
		added.SetRate(30 << 10)
		added.Start()
		time.Sleep(5 * time.Second)
		drain := c.Start("node", "drain", followers[0].Name)
		time.AfterFunc(2*time.Minute, drain.Interrupt)
		err := drain.Err()
		w.Must(puts.end())
		knownbug.Expect(w, "A copy never ends to a node whose link carries less than the shard is written", "still holds 1 replica", err)
	})
}

func TestAnExportPrintsTheSoundShardsOfATableThatHasLostOne(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 16, Bytes: 8 << 20, Seed: w.Seed})
		c := w.NewCluster("main", 9)
		c.Run("restore", url, "--shard-size", "1MiB")
		first := listShards(c)[0]
		lost := c.Nodes().Where(func(m *whole.Machine) bool { return slices.Contains(first.Replicas, m.Name) })
		lost.Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		lost.Each((*whole.Machine).Start)
		time.Sleep(30 * time.Second)
		if !slices.ContainsFunc(listShards(c), func(s *api.Shard) bool { return s.State == "serving" }) {
			w.Fatal("no shard is left")
		}
		_, stdout, stderr := c.Start("export", "--tables", data.TableName(0), "--allow-partial", "--timeout", "5s").Wait()
		var err error
		if !strings.Contains(stdout, `"value`) {
			err = fmt.Errorf("no pair was printed: %s", stderr)
		}
		knownbug.Expect(w, "No command exports a live table around a lost shard, or restores only that range", "no pair was printed", err)
	})
}
