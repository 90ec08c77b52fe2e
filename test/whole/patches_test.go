package whole_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/test/whole"
)

func standbyOf(c *whole.Cluster) (job *api.Job) {
	c.Within(5*time.Minute, func() (err error) {
		job, err = c.Admin.GetJob(c.Context(), &api.GetJobRequest{Id: "standby"})
		return err
	})
	return job
}

func tableIDs(c *whole.Cluster) map[string]uint64 {
	found := map[string]uint64{}
	for line := range strings.Lines(c.Run("tables", "--json")) {
		var table struct {
			Name string
			ID   uint64
		}
		c.Must(json.Unmarshal([]byte(line), &table))
		found[table.Name] = table.ID
	}
	return found
}

// putMany writes so many values of a size to a table. They compress well, or not at all.
func (s *source) putMany(table string, count, size int, random bool) {
	db := s.Client(client.WithTimeout(time.Minute))
	defer db.Close()
	for i := range count {
		key, value := fmt.Sprint("many-", i), bytes.Repeat([]byte{byte('a' + s.Random.IntN(26))}, size)
		for j := 0; random && j < size; j++ {
			value[j] = byte(s.Random.Uint32())
		}
		s.Must(db.Put(s.Context(), table, []byte(key), value))
		s.now[table][key] = string(value)
	}
}

// patchFiles returns the paths of a node's patch files.
func patchFiles(m *whole.Machine) (paths []string) {
	names, _ := m.Disk().List(filepath.Join(m.Data, "patches"))
	for _, name := range names {
		paths = append(paths, filepath.Join(m.Data, "patches", name))
	}
	return paths
}

// writeAsPatch sends a write to every node as a patch's would be sent, and reports whether one has taken it.
func writeAsPatch(c *whole.Cluster, table, version uint64, key, value string) bool {
	folder, err := trust.Load(c.Nodes()[0].Credentials)
	c.Must(err)
	pool := rpc.NewPool(folder, c.Operator.NewProgram().Dial)
	defer pool.Close()
	batch := shard.Batch{Writes: []keys.Write{{Key: keys.Encode(table, []byte(key)), Value: []byte(value)}}, Version: version, Patch: true}
	for range 20 {
		for _, m := range c.Nodes() {
			response, err := pb.NewPatchesClient(pool.Conn(m.Address())).Write(c.Context(), &pb.PatchWrites{Batches: []*pb.ShardBatch{batch.Pack()}})
			if err == nil && len(response.Failed) == 0 {
				return true
			}
		}
		time.Sleep(time.Second)
	}
	return false
}

// inMidPatch returns a standby that has committed a point and has yet to write it, because its nodes' links are slow.
func inMidPatch(w *whole.World) (s *source, c *whole.Cluster, version uint64) {
	s, c = follow(w)
	before := s.newest
	c.Nodes().Each(func(m *whole.Machine) { m.SetRate(200 << 10) })
	s.putMany("a", 20, 30_000, true)
	s.put("b", "key", "changed")
	s.addPoint()
	job := standbyOf(c)
	for began := time.Now(); job.Phase != "patch"; job = standbyOf(c) {
		if time.Sleep(50 * time.Millisecond); time.Since(began) > time.Minute {
			w.Fatalf("the standby is %v", job)
		}
	}
	if job.Point != before {
		w.Errorf("in mid-patch, the standby claims to have point %s", job.Point)
	}
	for _, m := range c.Nodes() {
		for _, path := range patchFiles(m) {
			_, err := fmt.Sscanf(filepath.Base(path), "%d-", &version)
			w.Must(err)
		}
	}
	return s, c, version
}

func TestAStandbyDownloadsOnlyWhatItsSourceStores(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newStanding(w, 3, gen.Config{Tables: 4, Files: 24, Bytes: 12 << 20, Seed: 1}, "5s"), w.NewCluster("new", 6)
		s.nextPoint()
		c.Run("restore", s.url, "--follow", "--id", "standby", "--shard-size", "2MiB")
		ids, db, want := tableIDs(c), s.Client(), map[[2]string]string{}
		defer db.Close()
		received := w.Store.Stats().Received
		for round := range 12 {
			c.Run("job", []string{"resume", "pause"}[round/2%2], "standby") // so that it has several points to apply at once
			for table := range ids {
				for i := range 20 {
					key, value := string([]byte{byte(i * 12), byte(w.Random.IntN(2))}), fmt.Sprint(w.Random.Uint64())
					if w.Random.IntN(4) == 0 {
						value = ""
						w.Must(db.Delete(w.Context(), table, []byte(key)))
					} else {
						w.Must(db.Put(w.Context(), table, []byte(key), []byte(value)))
					}
					want[[2]string{table, key}] = value
				}
			}
			time.Sleep(5 * time.Second)
		}
		c.Run("job", "resume", "standby")
		last, _ := s.nextPoint()
		awaitJob(c, func(job shownJob) bool { return job.Point >= last.Point })
		if got, stored := standbyOf(c).Following.PatchStoreBytes, w.Store.Stats().Received-received; got == 0 || got > stored || got > 256<<10 {
			w.Errorf("the standby has downloaded %d bytes, and its source has stored %d", got, stored)
		}
		if after := tableIDs(c); !maps.Equal(ids, after) {
			w.Errorf("the tables' ids went from %v to %v", ids, after)
		}
		c.Run("job", "promote", "standby")
		if verified := c.Run("verify", "--json"); strings.Count(verified, `"matches_backup":true`) != len(ids) {
			w.Errorf("verify says %s", verified)
		}
		opened := c.Client()
		defer opened.Close()
		for key, value := range want {
			if got, err := opened.Get(w.Context(), key[0], []byte(key[1])); string(got) != value || (err == nil) != (value != "") {
				w.Errorf("%q is %q (%v), want %q", key, got, err, value)
			}
		}
		c.Within(time.Minute, func() error {
			for _, m := range c.Nodes() {
				if left := patchFiles(m); left != nil {
					return fmt.Errorf("%v are left", left)
				}
			}
			return nil
		})
	})
}

func TestACommittedPointIsFinishedWithoutTheStore(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		s, c, _ := inMidPatch(w)
		defer w.Store.Silence()()
		if w.Seed == 1 {
			c.Run("job", "cancel", "standby")
		}
		c.Machines().Each((*whole.Machine).CutPower)
		c.Nodes()[w.Seed%3].ReplaceDisk("")
		c.Machines().Each(func(m *whole.Machine) { m.SetRate(0); m.Start() })
		c.Within(5*time.Minute, func() error { return c.Start("job", "promote", "standby", "--now").Err() })
		holds(c, "", s.now)
	})
}

func TestAStandbyThatLosesAPatchHasNoPointUntilItHasCompared(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s, c, _ := inMidPatch(w)
		c.Nodes().Each((*whole.Machine).Kill)
		mend := w.Store.Silence()
		c.Nodes().Each(func(m *whole.Machine) {
			w.Must(os.RemoveAll(filepath.Join(m.Data, "patches")))
			m.SetRate(0)
			m.Start()
		})
		c.Within(5*time.Minute, func() error {
			if standbyOf(c).Following.Doubt == "" {
				return fs.ErrNotExist
			}
			return nil
		})
		refused(c.Start("job", "promote", "standby", "--now"), w, "no whole point")
		if w.Seed == 2 {
			if summary := c.Run("job", "promote", "standby", "--now", "--force"); !strings.Contains(summary, "may not be at that point") {
				w.Errorf("the summary is %s", summary)
			}
			mend()
			c.Run("backup", "--repo", s.url)
			if differences := c.Run("diff", s.url); strings.TrimSpace(differences) != "" {
				w.Errorf("the next point differs from the tables: %.200q", differences)
			}
			return
		}
		mend()
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

func TestALatePatchUndoesNoLaterWrite(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		s, c, version := inMidPatch(w)
		c.Nodes().Each(func(m *whole.Machine) { m.SetRate(0) })
		awaitJob(c, at(s.newest))
		ids := tableIDs(c)
		if !writeAsPatch(c, ids["b"], version, "key", "changed") {
			w.Fatal("the patch's own write cannot be repeated")
		}
		s.put("a", "many-0", "later")
		s.addPoint()
		awaitJob(c, at(s.newest))
		if writeAsPatch(c, ids["a"], version, "many-0", "late") {
			w.Error("a patch was written after the next one")
		}
		c.Run("job", "promote", "standby")
		c.Run("put", "b", "key", "a client's")
		s.now["b"]["key"] = "a client's"
		time.Sleep(time.Duration(w.Seed-1) * 10 * time.Second) // the fence is in the log, or has been stored
		if c.Nodes().Each((*whole.Machine).CutPower); w.Seed == 3 {
			c.Nodes()[0].ReplaceDisk("")
		}
		c.Nodes().Each((*whole.Machine).Start)
		holds(c, "", s.now)
		if writeAsPatch(c, ids["b"], version, "key", "changed") {
			w.Error("a patch was written after a client's write")
		}
		holds(c, "", s.now)
	})
}

func TestTheRollingReadBackFindsAndMendsAWrongPair(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newStanding(w, 3, gen.Config{Tables: 1, Files: 12, Bytes: 12 << 20, Seed: 1}, "20s"), w.NewCluster("new", 3)
		c.Run("restore", s.url, "--follow", "--id", "standby", "--shard-size", "1MiB")
		var name string
		var id, version uint64
		for name, id = range tableIDs(c) {
		}
		// A pass takes several points, each of which changes keys on both sides of how far it has got.
		db := s.Client()
		defer db.Close()
		awaitPasses := func(passes int64) *api.Following {
			for began := time.Now(); time.Since(began) < 20*time.Minute; time.Sleep(10 * time.Second) {
				for _, key := range []string{"\x00", "\xff"} {
					w.Must(db.Put(w.Context(), name, []byte(key), fmt.Append(nil, time.Now().Unix())))
				}
				if f := standbyOf(c).Following; f.ReadBacks >= passes {
					return f
				}
			}
			w.Fatalf("the standby is %v", standbyOf(c))
			return nil
		}
		if f := awaitPasses(1); f.Flaws != 0 {
			w.Fatalf("the read-back finds %d flaws in a sound table", f.Flaws)
		}
		c.Run("job", "pause", "standby")
		time.Sleep(5 * time.Second)
		nodes, err := c.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
		w.Must(err)
		if version = nodes.Revision; !writeAsPatch(c, id, version, "\xfe", "stray") {
			w.Fatal("the stray pair cannot be written")
		}
		c.Run("job", "resume", "standby")
		if f := awaitPasses(3); f.Flaws != 1 {
			w.Errorf("the read-back finds %d flaws in two passes", f.Flaws)
		}
		c.Run("job", "promote", "standby")
		if verified := c.Run("verify", "--json"); !strings.Contains(verified, `"matches_backup":true`) || tableIDs(c)[name] != id {
			w.Errorf("verify says %s", verified)
		}
	})
}

func TestAStandbyLoadsAMuchChangedTableAgain(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		before := tableIDs(c)
		s.putMany("a", 70, 1<<20, false)
		s.put("b", "key", "changed")
		s.addPoint()
		awaitJob(c, at(s.newest))
		if after := tableIDs(c); after["a"] == before["a"] || after["b"] != before["b"] {
			w.Errorf("the tables' ids went from %v to %v", before, after)
		}
		c.Run("job", "promote", "standby")
		holds(c, "", s.now)
	})
}

func TestARepeatedPromotionDoesNotPassForALaterMove(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "promote", "standby")
		c.Run("job", "promote", "standby")
		s.put("a", "key", "after the move was called off")
		s.addPoint("--take-over")
		refused(c.Start("job", "promote", "standby"), w, "promoted earlier")
	})
}

func TestOnlyAResumeAfterThePauseAcceptsATakeOverByTheSource(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		mend := w.Network.Partition(c.Machines().Hosts(), []*whole.Host{w.Store.Host})
		awaitJob(c, pausedFor("newest point"))
		c.Run("job", "resume", "standby")
		w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "repo")))
		s.addPoint("--take-over")
		mend()
		awaitJob(c, pausedFor("or a copy of its disks"))
		c.Run("job", "promote", "standby", "--detach")
		time.Sleep(30 * time.Second)
		awaitJob(c, pausedFor("or a copy of its disks"))
		c.Run("job", "resume", "standby")
		awaitJob(c, func(job shownJob) bool { return job.State == "succeeded" && job.Point == s.newest })
	})
}

func TestAPromotionWaitsForAnOriginalThatAnotherProgramHasCopied(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, near := newSource(w, "old"), w.NewCluster("new", 3), w.NewStore("near", emulator.Config{})
		s.addPoint()
		w.Must(os.CopyFS(filepath.Join(near.Dir, "repo"), os.DirFS(filepath.Join(w.Store.Dir, "repo"))))
		c.Run("restore", s.url, "--mirror", near.URL("repo"), "--follow", "--id", "standby")
		mend := w.Network.Partition(c.Machines().Hosts(), []*whole.Host{w.Store.Host})
		s.put("a", "key", "last")
		s.addPoint()
		promotion := c.Start("job", "promote", "standby")
		time.Sleep(time.Minute)
		mend()
		promotion.Succeeds()
		holds(c, "", s.now)
	})
}

func TestAStandbySaysThatItsSourceLeavesTablesOut(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.addPoint("--exclude", "c")
		for _, summary := range []string{c.Run("restore", s.url, "--follow", "--id", "standby"), c.Run("job", "promote", "standby")} {
			if !strings.Contains(summary, "holds only the tables that") {
				w.Errorf("the summary is %s", summary)
			}
		}
	})
}

func TestAPruneLeavesAStandbyThePointsThatItHasYetToApply(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		left := func() int {
			time.Sleep(time.Minute)
			s.Run("backups", "prune", s.url, "--keep-last", "1")
			roots, err := filepath.Glob(filepath.Join(w.Store.Dir, "repo/points/*"))
			w.Must(err)
			return len(roots)
		}
		c.Run("job", "pause", "standby")
		time.Sleep(time.Minute)
		for i := range 3 {
			s.put("a", "key", fmt.Sprint(i))
			s.addPoint()
		}
		if points := left(); points != 4 {
			w.Errorf("a prune leaves a paused standby %d of 4 points", points)
		}
		leader := c.Leader()
		leader.Kill()
		leader.Start()
		c.Run("job", "resume", "standby")
		if points := left(); points != 1 {
			w.Errorf("a prune leaves %d points that the standby has applied", points)
		}
		c.Run("job", "cancel", "standby")
		s.addPoint()
		if points := left(); points != 1 {
			w.Errorf("a prune leaves a cancelled standby %d points", points)
		}
	})
}

func TestAStandbyFollowsEncryptedPointsThroughAMirror(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, vault, key := newSource(w, "old"), w.NewCluster("new", 3), w.NewStore("vault", emulator.Config{}), backup.NewKey()
		append(s.Coordinators(), c.Coordinators()...).Each(func(m *whole.Machine) {
			m.Stop()
			m.Configure = func(config *process.Config) { config.BackupKey = key }
			m.Start()
		})
		s.Run("backup", "--repo", s.url, "--every", "5s")
		copyAll := func() {
			time.Sleep(20 * time.Second)
			w.Must(os.RemoveAll(filepath.Join(vault.Dir, "repo")))
			w.Must(os.CopyFS(filepath.Join(vault.Dir, "repo"), os.DirFS(filepath.Join(w.Store.Dir, "repo"))))
		}
		copyAll()
		c.Run("restore", s.url, "--mirror", vault.URL("repo"), "--follow", "--id", "standby")
		ids := tableIDs(c)
		defer w.Network.Partition(c.Machines().Hosts(), []*whole.Host{w.Store.Host})()
		s.put("a", "key", "listed")
		s.rename("b", "compared")
		s.put("compared", "other", "new")
		copyAll()
		time.Sleep(time.Minute)
		if after := tableIDs(c); after["a"] != ids["a"] || after["compared"] != ids["b"] {
			w.Errorf("the tables' ids went from %v to %v", ids, after)
		}
		c.Run("job", "promote", "standby", "--now")
		holds(c, "", s.now)
	})
}

// rotEveryCopy damages the restored files on all nodes.
func rotEveryCopy(c *whole.Cluster) {
	c.Nodes().Each(func(m *whole.Machine) {
		m.Stop()
		m.Excuse(damage.DamagedFile)
		packs, _ := filepath.Glob(filepath.Join(m.Data, "packs/*"))
		for _, pack := range packs {
			file, err := os.OpenFile(pack, os.O_WRONLY, 0)
			c.Must(err)
			_, err = file.WriteAt(make([]byte, 5000), 100_000)
			c.Must(errors.Join(err, file.Close()))
		}
	})
	c.Nodes().Each((*whole.Machine).Start)
}

func TestAStandbyLoadsAgainWhatHasNoWholeCopy(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: 1})
		s, c := w.NewCluster("old", 3), w.NewCluster("new", 3)
		s.Run("restore", url)
		s.Run("backup", "--repo", w.Store.URL("repo"))
		c.Run("restore", w.Store.URL("repo"), "--follow", "--id", "standby", "--ready-copies", "3")
		rotEveryCopy(c)
		time.Sleep(5 * time.Minute)
		c.Run("job", "promote", "standby")
		c.Holds(data, "")
	})
}
