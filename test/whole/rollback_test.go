package whole_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func jobNamed(c *whole.Cluster, id string) (job *api.Job) {
	c.Helper()
	c.Within(10*time.Minute, func() (err error) {
		job, err = c.Admin.GetJob(c.Context(), &api.GetJobRequest{Id: id})
		return err
	})
	return job
}

func expectInPlace(c *whole.Cluster, id string, tables, writes int64) {
	c.Helper()
	if job := jobNamed(c, id); job.State != api.JobSucceeded || job.InPlace.GetTables() != tables || job.InPlace.GetWrites() != writes {
		c.Fatalf("%d tables should have changed in place, by %d writes: %v", tables, writes, job)
	}
}

func TestARollbackWritesOnlyWhatDiffers(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.put("a", "t1/x", "old")
		s.put("a", "t2/x", "old")
		s.addPoint()
		first, point := s.newest, s.points[s.newest]
		damage := func() {
			s.put("a", "t1/x", "new")
			s.put("a", "t1/y", "new")
			s.put("a", "t2/x", "new")
			s.Run("delete", "b", "key")
			delete(s.now["b"], "key")
		}
		damage()
		if plan := s.Run("restore", s.url, "--replace", "--dry-run"); !strings.Contains(plan, "4 writes") {
			w.Fatalf("the plan is %s", plan)
		}
		holds(s.Cluster, "", s.now)

		s.Run("restore", s.url, "--replace", "--id", "range", "--tables", "a", "--key-prefix", "t1/")
		expectInPlace(s.Cluster, "range", 1, 2)
		if got := s.Run("job", "tables", "range", "--json"); !strings.Contains(got, `"keys":1,`) || !strings.Contains(got, "only a range") {
			w.Fatalf("the job's tables are %s", got)
		}
		s.now["a"]["t1/x"] = "old"
		delete(s.now["a"], "t1/y")
		holds(s.Cluster, "", s.now)
		fails(s.Cluster, 1, "range", "restore", s.url, "--replace", "--id", "range", "--tables", "a")
		fails(s.Cluster, 1, "to take a range of keys", "restore", s.url, "--replace", "--prefix", "x/", "--key-prefix", "t1/")
		fails(s.Cluster, 2, "without --replace", "restore", s.url, "--key-prefix", "t1/")
		fails(s.Cluster, 1, "--max-pause is 1ms", "restore", s.url, "--replace", "--id", "all", "--key-prefix", "t", "--max-pause", "1ms")
		holds(s.Cluster, "", s.now)

		s.Run("restore", s.url, "--replace", "--id", "all") // the refusal has not taken the id
		expectInPlace(s.Cluster, "all", 3, 2)
		holds(s.Cluster, "", point)

		s.now["b"]["key"], s.now["a"]["t2/x"] = "b", "old"
		damage()
		s.Run("restore", s.url, "--replace", "--id", "all") // a repeat discards nothing
		fails(s.Cluster, 1, "to load them anew", "restore", s.url, "--replace", "--id", "all", "--max-pause", "0s")
		holds(s.Cluster, "", s.now)
		s.Run("restore", s.url, "--replace", "--id", "beside", "--max-pause", "1ms")
		expectInPlace(s.Cluster, "beside", 0, 0)
		holds(s.Cluster, "", point)

		damage()
		s.Run("table", "drop", "c", "--yes")
		s.Run("restore", s.url, "--replace", "--id", "dropped")
		expectInPlace(s.Cluster, "dropped", 0, 0)
		holds(s.Cluster, "", point)

		damage()
		s.put("c", "large", strings.Repeat("x", 2<<20/3))
		s.addPoint()
		s.Run("delete", "c", "large")
		s.put("a", "t1/x", "newer")
		s.Run("restore", s.url, "--replace", "--id", "mixed", "--max-pause", "550ms")
		expectInPlace(s.Cluster, "mixed", 2, 1)
		holds(s.Cluster, "", s.points[s.newest])

		s.Run("restore", s.url, "--replace", "--id", "last", "--point", first)
		s.Machines().Each((*whole.Machine).CutPower)
		s.Machines().Each((*whole.Machine).Start)
		w.Must(s.AwaitLive(w.Context()))
		holds(s.Cluster, "", point)
		s.Run("table", "rename", "a", "z")
		s.Run("table", "drop", "--tables", "[bz]", "--yes")
		holds(s.Cluster, "", contents{"c": point["c"]})
	})
}

// A tenant is two tables of many shards, which are damaged and rolled back together.
type tenant struct {
	*standing
	id      string // of the point
	point   contents
	scribes []*scribe
	marks   [][2]string // tables and keys, all over the shards, in the order in which damage writes them
}

const (
	mark    = "marked"
	written = "written "
)

func newTenant(w *whole.World, nodes int, every string) *tenant {
	config := gen.Config{Tables: 4, TenantTables: 2, Files: 40, Bytes: 4 << 20, Seed: w.Seed}
	t := &tenant{standing: newStanding(w, nodes, config, every), point: contents{}}
	for table := range 2 {
		scribe := t.newScribe(table)
		t.scribes, t.point[scribe.name] = append(t.scribes, scribe), maps.Clone(scribe.pairs)
		for i := range 6 {
			t.marks = append(t.marks, [2]string{scribe.name, scribe.keys[i*(len(scribe.keys)-2)/5] + mark})
		}
	}
	w.Random.Shuffle(len(t.marks), func(i, j int) { t.marks[i], t.marks[j] = t.marks[j], t.marks[i] })
	t.id = t.job().Point
	return t
}

func (t *tenant) close() {
	for _, s := range t.scribes {
		s.client.Close()
	}
}

// damage writes the marks, and deletes a stretch of each table.
func (t *tenant) damage() {
	c := t.scribes[0].client
	for _, m := range t.marks {
		t.Within(30*time.Minute, func() error { return c.Put(t.Context(), m[0], []byte(m[1]), []byte(mark)) })
	}
	for _, s := range t.scribes {
		from := s.random.IntN(len(s.keys) * 2 / 3)
		t.Within(30*time.Minute, func() error {
			writer := c.NewWriter(t.Context())
			for _, key := range s.keys[from : from+len(s.keys)/3] {
				_ = writer.Delete(s.name, []byte(key)) // Flush tells
			}
			return writer.Flush()
		})
	}
}

func (t *tenant) rollback(id string, more ...string) []string {
	return append([]string{"restore", t.url, "--point", t.id, "--replace", "--id", id, "--tables", "table-0*", "--group-by", gen.TenantSeparator}, more...)
}

// scan returns a table's pairs, or nil if the scan fails.
func (t *tenant) scan(ctx context.Context, table string, pause time.Duration) map[string]string {
	pairs := map[string]string{}
	for page, err := range t.scribes[0].client.ScanPages(ctx, table, client.Range{}) {
		if err != nil {
			return nil
		}
		for _, pair := range page {
			pairs[string(pair.Key)] = string(pair.Value)
		}
		time.Sleep(pause)
	}
	return pairs
}

func (t *tenant) now() contents {
	now := contents{}
	for table := range t.point {
		t.Within(30*time.Minute, func() error {
			if now[table] = t.scan(t.Context(), table, 0); now[table] == nil {
				return errors.New("the scan has failed")
			}
			return nil
		})
	}
	return now
}

// watch checks, until ctx ends, that the marks all go at one moment, and that no scan has only some.
func (t *tenant) watch(ctx context.Context, work *sync.WaitGroup) {
	work.Go(func() {
		for i, gone := 0, false; parallel.Sleep(ctx, 10*time.Millisecond); i++ {
			m := t.marks[i%len(t.marks)]
			if _, err := t.scribes[1].client.Get(ctx, m[0], []byte(m[1])); err == nil && gone {
				t.Errorf("the mark %q is there after another has gone", m)
				return
			} else if errors.Is(err, client.ErrNoSuchKey) {
				gone = true
			} else if errors.Is(err, client.ErrNoSuchTable) {
				t.Errorf("a read has failed with %v", err)
			}
		}
	})
	work.Go(func() {
		for i := 0; parallel.Sleep(ctx, 200*time.Millisecond); i++ {
			marks := 0
			for _, value := range t.scan(ctx, t.scribes[i%2].name, 300*time.Millisecond) {
				if value == mark {
					marks++
				}
			}
			if marks%(len(t.marks)/2) != 0 {
				t.Errorf("a scan has %d marks", marks)
			}
		}
	})
}

// A lateWrite was sent while its table was being rolled back.
type lateWrite struct {
	table, key string
	confirmed  bool
}

// writeOn writes new keys and old ones, each once, until ctx ends.
func (t *tenant) writeOn(ctx context.Context, round int) (writes []lateWrite) {
	for i := 0; parallel.Sleep(ctx, 15*time.Millisecond); i++ {
		s := t.scribes[i%2]
		key := s.keys[(i/2*7919+round)%(len(s.keys)-1)]
		if i%3 == 0 || i/2 >= len(s.keys)-1 {
			key += fmt.Sprint("+", i)
		}
		writes = append(writes, lateWrite{s.name, key, s.client.Put(t.Context(), s.name, []byte(key), fmt.Append(nil, written, round)) == nil})
	}
	return writes
}

// expectPoint checks that the tenant is the point, with exactly the writes that came after some moment.
func (t *tenant) expectPoint(round int, writes []lateWrite) {
	t.Helper()
	now, kept := t.now(), 0
	for _, w := range writes {
		if now[w.table][w.key] != fmt.Sprint(written, round) {
			if kept > 0 && w.confirmed {
				t.Fatalf("%+v is lost, though %d earlier writes are kept", w, kept)
			}
			continue
		} else if w.confirmed {
			kept++
		}
		if old, had := t.point[w.table][w.key]; had {
			now[w.table][w.key] = old
		} else {
			delete(now[w.table], w.key)
		}
	}
	expectWrites(t.World, writesBetween(now, t.point), nil)
}

// checkPoints checks that no recovery point has caught a switch half done. Damage writes the marks in order.
func (t *tenant) checkPoints() {
	for line := range strings.Lines(t.Run("backups", "list", t.url, "--json")) {
		var point struct{ ID string }
		t.Must(json.Unmarshal([]byte(line), &point))
		missing, writes := false, parseWrites(t.World, t.Run("diff", t.url, "--from", t.id, "--point", point.ID, "--tables", "table-0*"))
		for _, m := range t.marks {
			if has := slices.Contains(writes, write{m[0], m[1], mark, false}); has && missing {
				t.Fatalf("point %s has only some marks", point.ID)
			} else if !has {
				missing = true
			}
		}
	}
}

func TestARollbackIsOneMomentUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 1, func(w *whole.World) {
		t := newTenant(w, 3+w.Random.IntN(3), "8s")
		defer t.close()
		faults, calm := context.WithCancel(w.Context())
		defer calm()
		var work sync.WaitGroup
		work.Go(func() {
			defer calm()
			t.AddNode().Start()
			t.Inflict(30*time.Second, whole.Faults...)
		})
		var inPlace, round int
		// Without the rests, a calm would fit dozens of rounds, which cost much and show little.
		for ; parallel.Sleep(faults, time.Duration(w.Seed+uint64(round))%3*time.Second+2*time.Second); round++ {
			t.damage()
			ctx, stop := context.WithCancel(w.Context())
			var clients sync.WaitGroup
			var writes []lateWrite
			t.watch(ctx, &clients)
			clients.Go(func() { writes = t.writeOn(ctx, round) })
			id := fmt.Sprint("back-", round)
			w.Within(30*time.Minute, func() error { return t.Start(t.rollback(id, "--wait", "tables")...).Err() })
			time.Sleep(200 * time.Millisecond)
			stop()
			clients.Wait()
			t.expectPoint(round, writes)
			if jobNamed(t.Cluster, id).InPlace.GetTables() > 0 {
				inPlace++
			}
		}
		work.Wait()
		for i := range round {
			w.Within(30*time.Minute, func() error { return t.Start("job", "wait", fmt.Sprint("back-", i)).Err() })
		}
		w.Logf("%d of %d rollbacks were in place", inPlace, round)
		w.Within(10*time.Minute, func() error { return t.Start("verify").Err() })
		t.checkPoints()
	})
}

// stall submits a rollback, and returns once its switch is committed. Its writes then take several seconds, unless the links are mended.
func (t *tenant) stall(id string) (mend func()) {
	t.Helper()
	t.damage()
	return t.stallUndamaged(id)
}

func (t *tenant) stallUndamaged(id string) (mend func()) {
	t.Helper()
	t.Run(t.rollback(id, "--detach", "--rate-limit", "1MiB")...)
	for t.Nodes().Each(func(m *whole.Machine) { m.SetRate(300 << 10) }); ; time.Sleep(20 * time.Millisecond) {
		if job := jobNamed(t.Cluster, id); job.Phase == "switch" {
			break
		} else if job.State != api.JobRunning {
			t.Fatalf("the job is %v", job)
		}
	}
	time.Sleep(300 * time.Millisecond)
	if job := jobNamed(t.Cluster, id); job.Phase != "switch" {
		t.Fatalf("the job is %v", job)
	}
	return func() { t.Nodes().Each(func(m *whole.Machine) { m.SetRate(0) }) }
}

func TestASwitchThatHasBegunIsFinished(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		for id, meanwhile := range map[string]func(id string){
			"cancel": func(id string) { _ = t.Start("job", "cancel", id).Err() },
			"power": func(string) {
				away := filepath.Join(w.Dir, "away") // it needs no store
				w.Must(os.Rename(t.dir, away))
				t.Machines().Each((*whole.Machine).CutPower)
				t.Machines().Each((*whole.Machine).Start)
				t.now()
				w.Must(os.Rename(away, t.dir))
			},
			"files": func(string) {
				t.Nodes().Each((*whole.Machine).Kill)
				for _, m := range t.Nodes() {
					w.Must(m.Disk().RemoveAll(filepath.Join(m.Data, "patches")))
				}
				t.Nodes().Each((*whole.Machine).Start)
			},
		} {
			mend := t.stall(id)
			ctx, stop := context.WithCancel(w.Context())
			var clients sync.WaitGroup
			t.watch(ctx, &clients)
			meanwhile(id)
			if mend(); id == "cancel" {
				fails(t.Cluster, 1, "it has changed 2 of its tables in place", "job", "wait", id)
			} else {
				t.Run("job", "wait", id)
			}
			stop()
			clients.Wait()
			t.expectPoint(0, nil)
			w.Within(10*time.Minute, func() error { return t.Start("verify").Err() })
		}
	})
}

func TestARollbackThatIsCancelledOrCannotReadItsPointChangesNothing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		t.damage()
		before := t.now()
		t.Run(t.rollback("slow", "--detach", "--rate-limit", "100KiB")...)
		time.Sleep(2 * time.Second)
		fails(t.Cluster, 1, "job slow", t.rollback("other", "--max-pause", "0s")...)
		fails(t.Cluster, 1, "a longer --max-pause", t.rollback("slow", "--max-pause", "0s")...)
		fails(t.Cluster, 1, "job slow", "table", "drop", t.scribes[0].name, "--yes")
		fails(t.Cluster, 1, "job slow", "table", "drop", "--tables", "table-0*", "--yes")
		fails(t.Cluster, 1, "job slow", "table", "rename", t.scribes[0].name, "aside")
		t.Run("job", "pause", "slow")
		time.Sleep(time.Minute)
		t.Run("job", "cancel", "slow")
		expectWrites(w, writesBetween(t.now(), before), nil)

		b := t.open(t.id)
		tables, err := b.Matching(w.Context(), []string{t.scribes[1].name})
		w.Must(err)
		w.Must(b.Files(w.Context(), tables, func(_ int, f backup.File) error { return os.Truncate(filepath.Join(t.dir, f.Name), 10) }))
		fails(t.Cluster, 1, "damaged", t.rollback("damaged")...)
		expectWrites(w, writesBetween(t.now(), before), nil)
	})
}

func TestARollbackNeedsNoRoomForASecondCopy(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		t.damage()
		before := t.now()
		t.Nodes().Each(func(m *whole.Machine) { m.FillDisk(92) })
		time.Sleep(10 * time.Second)
		fails(t.Cluster, 1, "too small", t.rollback("back", "--max-pause", "0s")...)
		fails(t.Cluster, 1, "does not fit", t.rollback("back", "--max-pause", "1ms")...)
		expectWrites(w, writesBetween(t.now(), before), nil)
		t.Run(t.rollback("back")...)
		t.expectPoint(0, nil)
	})
}

func TestATableWithNoWholeCopyIsLoadedAnew(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3")
		c.Nodes().Each((*whole.Machine).Stop)
		c.Nodes().Each(func(m *whole.Machine) { rotPacks(m, w) })
		c.Nodes().Each((*whole.Machine).Start)
		w.Within(10*time.Minute, func() error {
			if _ = c.Start("export", "--timeout", "3s").Err(); !strings.Contains(c.Run("tables"), "unavailable") {
				return errors.New("the damage has not been found")
			}
			return nil
		})
		fails(c, 1, "damaged", "diff", url, "--timeout", "5s")
		c.Run("restore", url, "--replace", "--id", "anew")
		c.Holds(data, "")
	})
}

// No client has written the tables since their restore, so their replicas take them to equal that point.
func TestPointsAndRollbacksSeeWhatADiscardedSwitchHasWritten(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1s")
		defer t.close()
		t.damage()
		later, _ := t.nextPoint()
		want := t.now()
		t.Run("job", "cancel", "standing")
		t.Run("restore", t.url, "--replace", "--max-pause", "0s", "--id", "anew", "--ready-copies", "3", "--shard-size", "1MiB")
		live := want
		for round := 2; len(writesBetween(live, want)) == 0; round++ { // each gives the switch longer
			id := fmt.Sprint("back-", round)
			mend := t.stallUndamaged(id)
			time.Sleep(time.Duration(round) * time.Second)
			t.Run("job", "cancel", id, "--discard")
			if reason := jobNamed(t.Cluster, id).Reason; !strings.Contains(reason, t.scribes[0].name) {
				w.Errorf("the job says %q", reason)
			}
			mend()
			live = t.now()
		}
		t.Run("backup", "--repo", t.url, "--every", "1s", "--id", "second")
		t.Run("restore", t.url, "--prefix", "saved/")
		saved := scanAll(t.Cluster, "saved/")
		maps.DeleteFunc(saved, func(table string, _ map[string]string) bool { return live[table] == nil })
		expectWrites(w, writesBetween(saved, live), nil)
		t.Run("restore", t.url, "--point", later.Point, "--replace", "--id", "again")
		expectWrites(w, writesBetween(t.now(), want), nil)
	})
}

func TestAForcedRecoveryInMidSwitchKeepsTheTablesClosed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		for _, id := range []string{"resumed", "discarded"} {
			mend := t.stall(id)
			time.Sleep(2 * time.Second)
			t.Coordinators().Each(func(m *whole.Machine) { m.ReplaceDisk("") })
			mend()
			t.Coordinators().Each((*whole.Machine).Start)
			w.Within(10*time.Minute, func() error { return t.Start("recover", "--catalog", "--force", "--yes").Err() })
			time.Sleep(30 * time.Second)
			if job := jobNamed(t.Cluster, id); job.State != api.JobPaused || t.scan(w.Context(), t.scribes[0].name, 0) != nil {
				w.Fatalf("a table is open, or the job is not paused: %v", job)
			}
			fails(t.Cluster, 1, "--discard", "job", "cancel", id)
			if id == "resumed" {
				t.Run("job", "resume", id)
				t.Run("job", "wait", id)
			} else {
				t.Run("job", "cancel", id, "--discard")
				t.now()
				t.Run(t.rollback("again")...)
			}
			t.expectPoint(0, nil)
			w.Within(10*time.Minute, func() error { return t.Start("verify").Err() })
		}
		live := scanAll(t.Cluster, "")
		t.Run("backup", "--repo", t.url, "--take-over")
		t.Run("restore", t.url, "--prefix", "saved/")
		expectWrites(w, writesBetween(scanAll(t.Cluster, "saved/"), live), nil)
	})
}

func TestNoExportFromDisksHasAHalfChangedTable(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		t := newTenant(w, 3, "1h")
		defer t.close()
		export := []string{"export", "--tables", t.scribes[0].name}
		for _, m := range t.Nodes() {
			export = append(export, "--from-disk", m.Data)
		}
		mend := t.stall("back")
		time.Sleep(2 * time.Second)
		t.Nodes().Each((*whole.Machine).Kill)
		if printed := fails(t.Cluster, 1, "--allow-partial", export...); strings.Contains(printed, `"key"`) {
			w.Errorf("the export has printed %.200s", printed)
		} else if list := t.Run(append(export, "--list")...); !strings.Contains(list, "changing it in place") {
			w.Errorf("the list is %s", list)
		}
		mend()
		t.Nodes().Each((*whole.Machine).Start)
		t.Run("job", "wait", "back")
		want := t.Run("export", "--tables", t.scribes[0].name)
		t.Nodes().Each((*whole.Machine).Kill)
		if t.Run(export...) != want {
			w.Error("after the switch, the export differs from the table")
		}
		t.Nodes().Each((*whole.Machine).Start)
	})
}

// rotten restores a table of one shard, and changes a key. The followers then have rot in a file that no comparison reads.
func rotten(w *whole.World) (c *whole.Cluster, url string, data *gen.Dataset, leader *whole.Machine) {
	c = w.NewCluster("main", 3)
	url, data = w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
	c.Run("restore", url, "--ready-copies", "3")
	c.Run("put", data.TableName(0), "\x7f", "damage")
	time.Sleep(5 * time.Second) // the background check rests
	leader = c.Machine(listShards(c)[0].Leader)
	for _, m := range c.Nodes().Without(whole.Machines{leader}) {
		rotPacks(m, w)
	}
	return c, url, data, leader
}

func rotPacks(m *whole.Machine, w *whole.World) {
	names, err := m.Disk().List(filepath.Join(m.Data, "packs"))
	w.Must(err)
	for _, name := range names {
		f, err := m.Disk().OpenReadWrite(filepath.Join(m.Data, "packs", name), vfs.WriteCategoryUnspecified)
		w.Must(err)
		_, err = f.WriteAt(make([]byte, 5000), 100_000)
		w.Must(errors.Join(err, f.Sync(), f.Close()))
	}
	m.Excuse(damage.DamagedFile)
}

func TestRotOnFollowersDoesNotOutlastARollback(t *testing.T) {
	for name, flags := range map[string][]string{"whole": nil, "range": {"--key-start", "\x01"}} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, url, data, leader := rotten(w)
				c.Run(append([]string{"restore", url, "--replace", "--id", "back"}, flags...)...)
				leader.ReplaceDisk("")
				leader.Start()
				expectInPlace(c, "back", 1, 1)
				c.Holds(data, "")
			})
		})
	}
}

// expectPaused waits for a job whose tables are open to say what it waits for.
func expectPaused(c *whole.Cluster, id, reason string) {
	c.Helper()
	c.Within(time.Minute, func() error {
		if job := jobNamed(c, id); job.State != api.JobPaused || job.TablesDone != job.Tables || !strings.Contains(job.Reason, reason) {
			return fmt.Errorf("the job is %v", job)
		}
		return nil
	})
}

// Clients may have written since the switch, so the job cannot load the table anew by itself.
func TestARollbackDoesNotSucceedIfItsLastCopyRotsAfterTheSwitch(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url, data, leader := rotten(w)
		away := c.Nodes().Without(whole.Machines{leader})[0]
		c.Run("restore", url, "--replace", "--id", "back", "--detach")
		away.Kill() // which holds the check up
		c.Run("restore", url, "--replace", "--id", "back", "--wait", "tables")
		c.Run("put", data.TableName(0), "\x7f", "later")
		rotPacks(leader, w)
		away.Start()
		expectPaused(c, "back", "has no whole copy")
		expectPaused(c, "back", "--keep-old damaged/")
		c.Run("job", "cancel", "back")
		fails(c, 1, "has not read all their replicas", "job", "wait", "back")
		c.Run("restore", url, "--replace", "--id", "anew", "--keep-old", "damaged/")
		if got := c.Run("get", "damaged/"+data.TableName(0), "\x7f"); got != "later\n" {
			w.Errorf("the later write is %q", got)
		}
		c.Run("table", "drop", "damaged/"+data.TableName(0), "--yes")
		c.Holds(data, "")
	})
}

func TestARollbackOpensOnTwoReplicasAndSucceedsOnThree(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url, data, leader := rotten(w)
		away := c.Nodes().Without(whole.Machines{leader})[0]
		c.Run("restore", url, "--replace", "--id", "back", "--detach")
		away.Kill()
		c.Run("restore", url, "--replace", "--id", "back", "--wait", "tables")
		c.Coordinators().Each((*whole.Machine).Kill)
		c.Coordinators().Each((*whole.Machine).Start)
		time.Sleep(30 * time.Second)
		expectPaused(c, "back", "")
		away.Start()
		c.Run("job", "wait", "back")
		leader.ReplaceDisk("")
		leader.Start()
		c.Holds(data, "")
	})
}

func TestARollbackThatARecoveryHasUndoneDoesNotSucceed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 4)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 1 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3")
		c.Run("put", data.TableName(0), "\x7f", "damage")
		c.Run("verify")
		var holders whole.Machines
		for _, name := range listShards(c)[0].Replicas {
			holders = append(holders, c.Machine(name))
		}
		holders[0].Kill()
		time.Sleep(5 * time.Second)
		c.Run("restore", url, "--replace", "--id", "back", "--wait", "tables")
		holders[1:].Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		holders.Each((*whole.Machine).Start)
		c.Within(5*time.Minute, func() error { return c.Start("recover", "--shard", "all", "--yes").Err() })
		fails(c, 1, "was recovered from a copy", "job", "wait", "back")
		c.Run("restore", url, "--replace", "--id", "again")
		expectInPlace(c, "again", 1, 1)
		c.Holds(data, "")
	})
}

func TestARollbackThatLoadsSomeTablesChecksTheOthers(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 2, Files: 2, Bytes: 4 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3", "--tables", data.TableName(0))
		time.Sleep(5 * time.Second) // the background check rests
		leader := c.Machine(listShards(c)[0].Leader)
		c.Nodes().Without(whole.Machines{leader}).Each(func(m *whole.Machine) { rotPacks(m, w) })
		c.Run("table", "create", data.TableName(1))
		c.Run("restore", url, "--replace", "--id", "back", "--max-pause", "510ms")
		leader.ReplaceDisk("")
		leader.Start()
		expectInPlace(c, "back", 1, 0)
		c.Holds(data, "")
	})
}

func TestAFollowerWithRotGivesNoWrongAnswerAfterARollback(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url, data, leader := rotten(w)
		want := c.Run("export")
		c.Run("restore", url, "--replace", "--id", "back", "--wait", "tables")
		leader.Kill()
		if _, printed, _ := c.Start("export", "--timeout", "10s").Wait(); !strings.HasPrefix(want, printed[:strings.LastIndex(strings.TrimRight(printed, "\n"), "\n")+1]) {
			w.Errorf("the export has other pairs: %.300s", printed)
		}
		leader.Start()
		c.Holds(data, "")
	})
}
