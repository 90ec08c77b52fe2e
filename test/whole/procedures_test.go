package whole_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

func TestRecoveringTheCatalogGivesTheStepWithWhichBackupsGoOn(t *testing.T) {
	for _, lost := range []int{2, 3} {
		t.Run(fmt.Sprint(lost, " disks"), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, url := w.NewCluster("main", 6), w.Store.URL("repo")
				c.Run("table", "create", "t")
				c.Run("backup", "--repo", url, "--every", "5s", "--id", "standing")
				time.Sleep(15 * time.Second)
				c.Coordinators()[:lost].Each(func(m *whole.Machine) { m.ReplaceDisk("") })
				c.Coordinators()[:lost].Each((*whole.Machine).Start)
				time.Sleep(10 * time.Second)
				report := c.Run("recover", "--catalog")
				if advised := strings.Contains(report, "--take-over"); advised != (lost == 3) {
					w.Fatal(report)
				} else if advised {
					refused(c.Start("backup", "--repo", url), w.T, "rebooted, moved or copied at once")
					c.Run("backup", "--repo", url, "--take-over")
				}
				before := jobNamed(c, "standing").Points
				c.Run("put", "t", "key", "later")
				time.Sleep(time.Minute)
				if job := jobNamed(c, "standing"); job.Points == before {
					w.Errorf("the job is %s: %s", job.State, job.Reason)
				}
			})
		})
	}
}

// These are the manual's steps for a node that keeps old data.
func TestADrainedNodeThatIsEmptiedTakesPartAgain(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		node, _ := oneShard(c)
		c.Run("node", "drain", node.Name)
		node.Kill()
		node.Start()
		time.Sleep(30 * time.Second)
		mentions(w, statusOf(c), "Nodes that are drained", node.Name)
		node.ReplaceDisk("")
		node.Start()
		time.Sleep(time.Minute)
		reply, err := c.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
		w.Must(err)
		emptied := reply.Nodes[slices.IndexFunc(reply.Nodes, func(n *api.Node) bool { return n.Name == node.Name })]
		if emptied.State != "active" {
			w.Errorf("the node is %s, and live: %v", emptied.State, emptied.Live)
		}
		mentions(w, statusOf(c), "Nothing is wrong")
	})
}

func TestFoundingNamesTheAbsentCoordinator(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewStoppedCluster("main", 3)
				absent := c.Coordinators()[i]
				c.Machines().Without(whole.Machines{absent}).Each((*whole.Machine).Start)
				time.Sleep(10 * time.Second)
				cause := "needs all the coordinators, and " + absent.Address() + " does not answer"
				refused(c.Start("bootstrap", "--timeout", "30s"), w.T, cause)
				mentions(w, statusOf(c), cause)
				absent.Start()
				c.Run("bootstrap")
			})
		})
	}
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
		w.Must(alarm)
	})
}

func TestStatusTellsThatTheOnlyStandingBackupIsCancelled(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "5s", "--id", "standing")
		s.Run("job", "cancel", "standing")
		s.put("a", "key", "in no point")
		time.Sleep(2 * time.Minute)
		mentions(w, statusOf(s.Cluster), "later writes are in no backup: standing")
		s.Run("backup", "--repo", s.url)
		mentions(w, statusOf(s.Cluster), "Nothing is wrong")
	})
}

func TestStatusTellsOfACancelledStandbysHiddenTables(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		_, c := follow(w)
		c.Run("job", "cancel", "standby")
		time.Sleep(time.Minute)
		mentions(w, statusOf(c), "hidden tables keep their space and fall behind: standby")
		c.Run("job", "cancel", "standby", "--discard")
		time.Sleep(time.Minute)
		mentions(w, statusOf(c), "Nothing is wrong")
	})
}

// The freeze is for a last backup, which cannot be made. With the long interval, the job has not yet met the fault.
func TestAFreezeStopsNoWritesWhileTheStandingBackupsStoreIsDown(t *testing.T) {
	for _, every := range []string{"5s", "24h"} {
		t.Run(every, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s := newSource(w, "main")
				s.Run("backup", "--repo", s.url, "--every", every, "--id", "standing")
				w.Store.SetFaults(emulator.Faults{Down: true})
				time.Sleep(time.Minute)
				freeze := s.Start("freeze")
				time.AfterFunc(time.Minute, freeze.Interrupt)
				mentions(w, fmt.Sprint(freeze.Err()), "job standing cannot add a point", "longshore freeze --now")
				s.put("a", "key", "later")
				s.Run("freeze", "--now")
				s.Run("unfreeze")
				w.Store.SetFaults(emulator.Faults{})
				s.Run("freeze")
			})
		})
	}
}

func TestAFreezeTriesAgainAStandingBackupWhoseLastPointFailed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.Run("backup", "--repo", s.url, "--every", "24h", "--id", "standing")
		s.put("a", "key", "later")
		data, away := filepath.Join(w.Store.Dir, "repo", "data"), filepath.Join(w.Store.Dir, "away")
		w.Must(os.Rename(data, away))
		for range 2 { // the first may succeed, since it looks for the objects only after its point
			if s.Start("freeze").Err() == nil {
				s.Run("unfreeze")
			}
		}
		mentions(w, fmt.Sprint(s.Start("freeze").Err()), "job standing cannot add a point")
		s.Run("backup", "--repo", s.url, "--full")
		s.Run("freeze")
	})
}
