package whole_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/test/whole"
)

// A standing is a cluster with a standing backup.
type standing struct {
	*whole.Cluster
	url, dir string
	data     *gen.Dataset
	folder   objstore.RetryingStore // reads the repository past the network and its faults
}

func newStanding(w *whole.World, nodes int, config gen.Config, every string, flags ...string) *standing {
	s := &standing{Cluster: w.NewCluster("main", nodes), url: w.Store.URL("repo"), dir: filepath.Join(w.Store.Dir, "repo")}
	var url string
	url, s.data = w.Store.Generate("b", config)
	s.Run("restore", url, "--shard-size", fmt.Sprint(max(1, config.Bytes>>20/12), "MiB"))
	s.Run(append([]string{"backup", "--repo", s.url, "--every", every, "--id", "standing"}, flags...)...)
	store, err := objstore.Open(w.Context(), s.dir, objstore.Options{})
	w.Must(err)
	s.folder = objstore.Retrying(store)
	return s
}

func (s *standing) job() (job *api.Job) {
	s.Within(10*time.Minute, func() (err error) {
		job, err = s.Admin.GetJob(s.Context(), &api.GetJobRequest{Id: "standing"})
		return err
	})
	return job
}

// nextPoint waits for a point whose cut begins after the call, and returns how many shards all points have compared meanwhile.
func (s *standing) nextPoint() (job *api.Job, compared int64) {
	s.Helper()
	began, last := time.Now(), s.job().Points
	for first := last; job.GetPoints() < first+2; time.Sleep(100 * time.Millisecond) {
		if job = s.job(); job.Points > last {
			compared, last = compared+job.ShardsCompared, job.Points
		} else if time.Since(began) > 5*time.Minute {
			s.Fatalf("no point has come: %v", job)
		}
	}
	return job, compared
}

func (s *standing) open(id string) *backup.Backup {
	s.Helper()
	b, err := repository.Open(s.Context(), s.folder, nil, id)
	s.Must(err)
	return b
}

// A scribe writes to one table, one key at a time, and remembers every state that the table has been in.
type scribe struct {
	*standing
	client *client.Client
	random *rand.Rand
	name   string
	pairs  map[string]string
	keys   []string
	// doubtful keys have had a write fail, which may yet take effect. So they are never given another value.
	doubtful map[string]bool

	mu     sync.Mutex
	states []tableState
}

// A tableState is what a write has left.
type tableState struct {
	backup.Totals
	began, ended time.Time // the latter is zero until the write is confirmed
}

func totalsOf(pairs map[string]string) (totals backup.Totals) {
	for key, value := range pairs {
		totals.AddPair([]byte(key), []byte(value))
	}
	return totals
}

func (s *standing) newScribe(table int) *scribe {
	w := &scribe{
		standing: s, client: s.Client(client.WithTimeout(10 * time.Second)), random: rand.New(rand.NewPCG(s.Seed, uint64(table))),
		name: s.data.TableName(table), pairs: map[string]string{}, doubtful: map[string]bool{},
	}
	for key, value := range s.data.Pairs(table) {
		w.pairs[string(key)], w.keys = string(value), append(w.keys, string(key))
	}
	w.keys, w.states = append(w.keys, "key"), []tableState{{Totals: totalsOf(w.pairs)}}
	return w
}

// write puts so many random bytes, or with a negative size deletes the key. It returns once that is confirmed.
func (w *scribe) write(key string, size int) {
	if w.doubtful[key] {
		return
	}
	value := make([]byte, max(size, 0))
	for i := range value {
		value[i] = byte(w.random.Uint32())
	}
	w.mu.Lock()
	next := tableState{Totals: w.states[len(w.states)-1].Totals, began: time.Now()}
	if old, found := w.pairs[key]; found {
		next.Subtract(totalsOf(map[string]string{key: old}))
	}
	if delete(w.pairs, key); size >= 0 {
		w.pairs[key] = string(value)
		next.AddPair([]byte(key), value)
	}
	w.states = append(w.states, next)
	w.mu.Unlock()
	for ok := true; ok; ok = parallel.Sleep(w.Context(), 100*time.Millisecond) {
		var err error
		if size < 0 {
			err = w.client.Delete(w.Context(), w.name, []byte(key))
		} else {
			err = w.client.Put(w.Context(), w.name, []byte(key), value)
		}
		if err == nil {
			break
		}
		w.doubtful[key] = true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.states[len(w.states)-1].ended = time.Now()
}

// scatter makes one write: to a busy key or to any, at either edge, or between two keys.
func (w *scribe) scatter() {
	key := w.keys[w.random.IntN(min([]int{8, len(w.keys)}[w.random.IntN(2)], len(w.keys)))]
	key = []string{key, key, key, key + "+", "!" + key, "~" + key}[w.random.IntN(6)]
	w.write(key, []int{-1, -1, 0, 20, 200, 200, 3000}[w.random.IntN(7)])
}

// run writes until ctx ends. With fat, it piles values up in one place and deletes them again, so that shards split and merge.
func (w *scribe) run(ctx context.Context, fat bool) {
	const fatKeys, rest = 40, 160
	pause := map[bool]time.Duration{true: 300 * time.Millisecond, false: 1500 * time.Millisecond}[fat]
	for step := 0; parallel.Sleep(ctx, time.Duration(w.random.Int64N(int64(pause)))); step++ {
		if n := step % (fatKeys + rest); fat && n < fatKeys {
			w.write(fmt.Sprint(w.keys[len(w.keys)/2], "+fat", n), []int{100 << 10, -1}[step/(fatKeys+rest)%2])
		} else if w.scatter(); w.random.IntN(300) == 0 {
			w.rename()
		} else if w.random.IntN(100) == 0 {
			parallel.Sleep(ctx, 10*time.Second) // so that points leave its shards out
		}
	}
}

func (w *scribe) rename() {
	next := w.name + "'"
	w.Within(30*time.Minute, func() error {
		_ = w.Start("table", "rename", w.name, next).Err() // only the result matters
		_, err := w.client.GetMany(w.Context(), next, [][]byte{[]byte("key")})
		return err
	})
	w.name = next
}

// had reports whether the table has had some totals at any time from one moment to another.
func (w *scribe) had(totals backup.Totals, from, to time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, state := range w.states {
		replaced := i+1 < len(w.states) && !w.states[i+1].ended.IsZero() && w.states[i+1].ended.Before(from)
		if state.Totals == totals && !state.began.After(to) && !replaced {
			return true
		}
	}
	return false
}

// An examiner reads every point of a repository.
type examiner struct {
	*standing
	scribes map[string]*scribe // by their tables' first names
	seen    map[string]map[string]backup.Totals
	digests map[string]backup.Totals
	// These are of the last point.
	id     string
	tables contents
	sliced map[string]int64
	digest map[string]string
	// shards has the replicas of each shard, at the last look.
	shards map[uint64]string

	slices, folds, diffs, splits, merges, moves int
}

// watchShards counts the changes to the shards since its last call.
func (e *examiner) watchShards() {
	ctx, cancel := context.WithTimeout(e.Context(), time.Second)
	defer cancel()
	now := map[uint64]string{}
	stream, err := e.Admin.ListShards(ctx, &api.ListShardsRequest{})
	if err != nil || rpc.Receive(stream, func(page *api.ListShardsResponse) {
		for _, s := range page.Shards {
			now[s.Id] = fmt.Sprint(slices.Sorted(slices.Values(s.Replicas)))
		}
	}) != nil {
		return
	}
	for id, was := range e.shards {
		if now[id] == "" {
			e.merges++
		} else if now[id] != was {
			e.moves++
		}
	}
	for id := range now {
		if e.shards != nil && e.shards[id] == "" {
			e.splits++
		}
	}
	e.shards = now
}

func (e *examiner) examineNew() {
	ids, err := repository.IDs(e.Context(), e.folder)
	e.Must(err)
	for _, id := range ids {
		if e.seen[id] == nil {
			e.examine(e.open(id))
		}
	}
}

// examine fails the test unless each table is as clients had it at some moment between the point's parent and itself.
func (e *examiner) examine(b *backup.Backup) {
	id, tables, from := b.Point.ID, contents(backuptest.Contents(e.T, b)), time.Time{}
	if b.Point.Parent != "" {
		from = repository.TimeOf(b.Point.Parent)
	}
	e.seen[id] = map[string]backup.Totals{}
	for name, pairs := range tables {
		if e.seen[id][name] = totalsOf(pairs); !e.scribes[strings.TrimRight(name, "'")].had(e.seen[id][name], from, b.Point.Time.Add(time.Millisecond)) {
			e.Fatalf("point %s has table %s as it never was then", id, name)
		}
	}
	if len(tables) != len(e.scribes) {
		e.Fatalf("point %s has the tables %v", id, slices.Collect(maps.Keys(tables)))
	}
	described, err := b.Tables(e.Context(), backup.Selection{})
	e.Must(err)
	digest := map[string]string{}
	for _, t := range slices.DeleteFunc(described, func(t backup.Table) bool { return t.ChangedIn == "" }) {
		digest[t.Name] = fmt.Sprint(t.SourceID, " as of ", t.ChangedIn)
		if earlier, found := e.digests[digest[t.Name]]; found && earlier != e.seen[id][t.Name] {
			e.Fatalf("in point %s, table %s has changed and its digest has not", id, t.Name)
		}
		e.digests[digest[t.Name]] = e.seen[id][t.Name]
	}
	if b.Point.Parent == e.id {
		e.examineDiff(b, tables, digest)
	}
	e.id, e.tables, e.digest = id, tables, digest
}

// examineDiff fails the test unless the changes that a point lists turn its parent into it.
func (e *examiner) examineDiff(b *backup.Backup, want contents, digest map[string]string) {
	diff, err := b.Diff(e.Context())
	if errors.Is(err, backup.ErrUnlisted) {
		return
	}
	e.Must(err)
	tables, err := b.Tables(e.Context(), backup.Selection{})
	e.Must(err)
	for _, t := range tables {
		before := e.sliced[t.Name]
		e.sliced[t.Name] = t.Slices.Count
		changes, err := diff.Changes(e.Context(), t.Name, nil, nil)
		if errors.Is(err, backup.ErrUnlisted) {
			continue
		}
		e.Must(err)
		if len(changes) == 0 && t.ChangedIn != "" && digest[t.Name] != e.digest[t.Name] {
			e.Fatalf("in point %s, the digest of table %s has changed and its pairs have not", b.Point.ID, t.Name)
		}
		pairs := e.tables[t.Name]
		for _, c := range changes {
			var old backup.Totals
			if value, found := pairs[string(c.Key)]; found {
				old.AddPair(c.Key, []byte(value))
			}
			if delete(pairs, string(c.Key)); old != c.Old {
				e.Fatalf("point %s is wrong about what %q of table %s was", b.Point.ID, c.Key, t.Name)
			} else if !c.Deleted {
				pairs[string(c.Key)] = string(c.Value)
			}
		}
		if !maps.Equal(pairs, want[t.Name]) {
			e.Fatalf("point %s does not list all its changes to table %s", b.Point.ID, t.Name)
		}
		if e.diffs++; t.Slices.Count < before {
			e.folds++
		} else if t.Slices.Count > before {
			e.slices++
		}
	}
}

// Clients write all over some tables, whose shards split, merge and move, while faults strike and prunes run. Every point must hold what
// the clients had written, and those that are kept must restore so on another cluster, from a copy of the repository.
func TestEveryPointHasWhatClientsWroteUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 8, func(w *whole.World) {
		const tables, length = 18, 90 * time.Second
		s := newStanding(w, 3+w.Random.IntN(3), gen.Config{Tables: tables, Files: 12 + w.Random.Int64N(40), Bytes: 4 << 20, Seed: w.Seed}, "1s")
		e := &examiner{standing: s, scribes: map[string]*scribe{}, seen: map[string]map[string]backup.Totals{}, digests: map[string]backup.Totals{}, sliced: map[string]int64{}}
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		var work sync.WaitGroup
		for table, fat := 0, w.Random.IntN(tables); table < tables; table++ {
			scribe := s.newScribe(table)
			defer scribe.client.Close()
			e.scribes[scribe.name] = scribe
			work.Go(func() { scribe.run(ctx, table == fat) })
		}
		work.Go(func() {
			for parallel.Sleep(ctx, 10*time.Second) {
				e.examineNew()
				e.watchShards()
				_ = s.Start("backups", "prune", s.url, "--keep-last", "12").Err() // the store has faults too
			}
		})
		time.Sleep(length / 3)
		s.AddNode().Start()
		s.Inflict(length, whole.Faults...)
		s.Within(2*time.Minute, func() error { // all the coordinators may have rebooted
			defer time.Sleep(5 * time.Second)
			return s.Start("backup", "--repo", s.url, "--take-over").Err()
		})
		time.Sleep(length / 3)
		stop()
		work.Wait()
		last, _ := s.nextPoint()
		s.Run("job", "cancel", "standing")
		e.examineNew()
		w.Logf("%d points; of %d lists of a table's changes, %d added slices and %d folded some; %d splits, %d merges and %d moves", len(e.seen), e.diffs, e.slices, e.folds, e.splits, e.merges, e.moves)
		if e.slices == 0 || e.folds == 0 || last.EarlierFlaw != "" {
			w.Fatalf("%d points added slices and %d folded some; the job is %v", e.slices, e.folds, last)
		}
		want := contents{}
		for _, scribe := range e.scribes {
			want[scribe.name] = scribe.pairs
		}
		s.Machines().Each((*whole.Machine).Kill)

		second, copied := w.NewCluster("second", 3+w.Random.IntN(3)), w.Store.URL("copy")
		second.Run("backups", "prune", s.url, "--keep-last", "5")
		second.Run("backups", "copy", s.url, copied)
		ids, err := repository.IDs(w.Context(), s.folder)
		w.Must(err)
		for i, id := range ids {
			second.Run("inspect", copied, "--point", id, "--check")
			prefix := fmt.Sprint(i, "/")
			second.Run("restore", copied, "--point", id, "--prefix", prefix, "--shard-size", fmt.Sprint(1+w.Random.IntN(3), "MiB"))
			restored := scanAll(second, prefix)
			for name, totals := range e.seen[id] {
				if totalsOf(restored[name]) != totals {
					w.Fatalf("table %s of point %s is restored otherwise than it reads", name, id)
				}
			}
			if i == len(ids)-1 && !maps.EqualFunc(restored, want, maps.Equal) {
				w.Fatalf("the last point, %s, lacks writes", id)
			}
		}
		second.Within(5*time.Minute, func() error { return second.Start("verify").Err() })
	})
}

// scanAll reads the tables whose names have a prefix.
func scanAll(c *whole.Cluster, prefix string) contents {
	reader, all := c.Client(client.WithTimeout(time.Minute)), contents{}
	defer reader.Close()
	for table, err := range reader.Tables(c.Context(), prefix+"*") {
		c.Must(err)
		pairs := map[string]string{}
		for pair, err := range reader.Scan(c.Context(), table.Name, client.Range{}) {
			c.Must(err)
			pairs[string(pair.Key)] = string(pair.Value)
		}
		all[strings.TrimPrefix(table.Name, prefix)] = pairs
	}
	return all
}

func TestARestartCostsNoComparison(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s := newStanding(w, 6, gen.Config{Tables: 4, Files: 40, Bytes: 12 << 20, Seed: w.Seed, UniformTables: true}, "5s")
		scribes := []*scribe{s.newScribe(0), s.newScribe(1), s.newScribe(2), s.newScribe(3)}
		write := func() {
			for i := range 80 {
				scribes[i%4].scatter()
			}
		}
		for _, c := range []struct {
			what     string
			machines func() whole.Machines
		}{
			{"nothing", func() whole.Machines { return nil }},
			{"a node", func() whole.Machines { return s.Nodes()[:1] }},
			{"a zone", func() whole.Machines { return s.Zone(2) }},
			{"the leader", func() whole.Machines { return whole.Machines{s.Leader()} }},
			{"all the coordinators", s.Coordinators},
		} {
			machines := c.machines()
			write()
			machines.Each((*whole.Machine).Kill)
			write()
			machines.Each((*whole.Machine).Start)
			write()
			job, compared := s.nextPoint()
			if compared > 0 {
				w.Errorf("a restart of %s has had %d shards compared", c.what, compared)
			}
			tables := backuptest.Contents(w.T, s.open(job.Point))
			for _, scribe := range scribes {
				if !maps.Equal(tables[scribe.name], scribe.pairs) {
					w.Fatalf("after a restart of %s, the point lacks writes to %s", c.what, scribe.name)
				}
			}
		}

		// Once every node has restarted, nothing is known. A freeze lets that comparison finish, and the last point needs none.
		s.Run("job", "pause", "standing")
		s.Nodes().Each((*whole.Machine).Kill)
		s.Nodes().Each((*whole.Machine).Start)
		write()
		s.Run("job", "resume", "standing")
		s.Run("freeze")
		if job := s.job(); job.ShardsCompared > 0 || job.AsOfUnixMs < time.Now().Add(-2*time.Second).UnixMilli() {
			w.Errorf("the cluster is frozen at %v", job)
		}
		for _, scribe := range scribes {
			scribe.client.Close()
		}
	})
}

func TestASingleBackupTakesAStandingBackupsNextPointAtOnce(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 4, Files: 40, Bytes: 8 << 20, Seed: w.Seed}, "24h")
		for i := range 3 {
			s.Run("put", s.data.TableName(0), "key", fmt.Sprint(i))
			began := time.Now()
			point := jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point
			if job := s.job(); job.Point != point || job.ShardsRead != 1 || job.ShardsCompared != 0 || time.Since(began) > 3*time.Second {
				w.Errorf("after %v, the backup has point %s, and the standing one is %v", time.Since(began), point, job)
			}
			if got := backuptest.Contents(w.T, s.open(point))[s.data.TableName(0)]["key"]; got != fmt.Sprint(i) {
				w.Errorf("point %d has the value %q", i, got)
			}
		}
		// A second command does not join one whose point may have been cut. A rate limit on the standing backup is no reason to compare.
		s.Run("job", "limit", "standing", "1kB/s")
		s.Run("put", s.data.TableName(0), "large", fmt.Sprint(w.Random.Perm(5000)))
		first := s.Start("backup", "--repo", s.url, "--json")
		time.Sleep(2 * time.Second)
		refused(s.Start("backup", "--repo", s.url), w.T, "may lack the latest writes")
		s.Run("job", "limit", "standing", "0")
		if point := jobOf(w, first.Succeeds()).Point; point != s.job().Point {
			w.Errorf("beside a rate limit, the backup has its own point %s", point)
		}

		// One that asks for something else, or finds the job paused, makes its own.
		other := jobOf(w, s.Run("backup", "--repo", s.url, "--full", "--json")).Point
		s.Run("job", "pause", "standing")
		if own := jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point; own == other || slices.Contains([]string{own, other}, s.job().Point) {
			w.Errorf("the backups have the points %s and %s, and the standing one %s", other, own, s.job().Point)
		}
	})
}

// writePoints scatters writes over all the tables for some points, and returns the last and what it must hold.
func (s *standing) writePoints(points int) (id string, want contents) {
	var scribes []*scribe
	for table := range s.data.Tables {
		scribes = append(scribes, s.newScribe(table))
	}
	for range points {
		for i := range 60 {
			scribes[i%len(scribes)].scatter()
		}
		id = jobOf(s.World, s.Run("backup", "--repo", s.url, "--json")).Point
	}
	want = contents{}
	for _, scribe := range scribes {
		want[scribe.name] = scribe.pairs
		scribe.client.Close()
	}
	return id, want
}

// The restore's shards are smaller than the source's, so each takes only a part of its slices.
func TestARestoreOfSlicesOutlastsFaults(t *testing.T) {
	whole.RunSeeds(t, 4, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 100, Bytes: 36 << 20, Seed: w.Seed, UniformTables: true}, "24h")
		_, want := s.writePoints(8)
		s.Machines().Each((*whole.Machine).Kill)
		c := w.NewCluster("second", 3+w.Random.IntN(3))
		w.Store.SetCaps(1<<20, 0)
		c.Run("restore", s.url, "--shard-size", "1MiB", "--id", "job", "--detach", "--source", []string{"auto", "store", "peers"}[w.Seed%3])
		follower := c.Start("job", "wait", "job")
		c.Inflict(time.Minute, whole.Faults...)
		w.Store.SetCaps(0, 0)
		follower.Succeeds()
		if !maps.EqualFunc(scanAll(c, ""), want, maps.Equal) {
			w.Error("the restored tables differ")
		}
	})
}

// Odd seeds lose the segment, which the next point notices. Even ones have it rot, which its fold does.
func TestADamagedSegmentFailsOnlyItsTablesAndIsReplacedAndReported(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 8, Bytes: 400 << 10, Seed: w.Seed, UniformTables: true}, "1s")
		table, other := s.data.TableName(0), s.data.TableName(1)
		s.Run("put", table, "key", "value")
		job, _ := s.nextPoint()
		b := s.open(job.Point)
		tables, err := b.Tables(w.Context(), backup.Selection{})
		w.Must(err)
		index, err := b.Slices(w.Context(), tables)
		w.Must(err)
		segment := index.In(table, nil, nil)[0].Name

		// One that the store will not serve only defers its table.
		c := w.NewCluster("second", 3)
		w.Store.SetFaults(emulator.Faults{Match: segment, Errors: 1})
		c.Run("restore", s.url, "--point", job.Point, "--prefix", "deferred/", "--id", "deferred", "--detach")
		c.Run("table", "wait", "deferred/"+other)
		w.Store.SetFaults(emulator.Faults{})
		c.Run("job", "wait", "deferred")

		if path := filepath.Join(s.dir, segment); w.Seed%2 == 1 {
			w.Must(os.Remove(path))
			refused(c.Start("restore", s.url, "--point", job.Point, "--prefix", "lost/", "--dry-run"), w.T, segment)
			time.Sleep(5 * time.Second)
			c.Run("inspect", s.url, "--check")
		} else {
			w.Must(os.WriteFile(path, make([]byte, index.In(table, nil, nil)[0].Size), 0o600))
		}
		refused(c.Start("inspect", s.url, "--point", job.Point, "--check"), w.T, segment)
		refused(c.Start("restore", s.url, "--point", job.Point, "--prefix", "lost/"), w.T, segment)
		if restored := scanAll(c, "lost/"+other); len(restored) != 1 {
			w.Errorf("table %s was not restored", other)
		}
		time.Sleep(90 * time.Second)
		s.Run("inspect", s.url, "--check")
		if got := backuptest.Contents(w.T, s.open(s.job().Point))[table]["key"]; got != "value" || s.job().EarlierFlaw == "" {
			w.Errorf("in the end the key has %q, and the job is %v", got, s.job())
		}
	})
}

func TestASingleBackupBesideAStandingOneFindsEveryObject(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 200, Files: 200, Bytes: 8 << 20, Seed: w.Seed, UniformTables: true}, "24h")
		b := s.open(s.job().Point)
		tables, err := b.Tables(w.Context(), backup.Selection{})
		w.Must(err)
		first, last := map[string]int{}, "" // the object that a standing backup's share comes to last
		w.Must(b.Files(w.Context(), tables, func(table int, f backup.File) error {
			if _, found := first[f.Name]; !found {
				first[f.Name], last = table, f.Name
			}
			return nil
		}))
		if first[last] < 64 {
			w.Fatalf("the first share of files names every object: %v", first)
		}
		w.Must(os.Remove(filepath.Join(s.dir, last)))
		refused(s.Start("backup", "--repo", s.url), w.T, last)
	})
}

func TestASegmentThatTheStoreDoesNotServeStopsNoPoints(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 4, Bytes: 200 << 10, Seed: w.Seed}, "1s")
		s.Run("put", s.data.TableName(0), "key", "value")
		job, _ := s.nextPoint()
		b := s.open(job.Point)
		tables, err := b.Tables(w.Context(), backup.Selection{})
		w.Must(err)
		index, err := b.Slices(w.Context(), tables)
		w.Must(err)
		segment := index.In(tables[0].Name, nil, nil)[0].Name
		for s.job().Points < job.Points+50 { // the fold is due after 60
			time.Sleep(time.Second)
		}
		w.Store.SetFaults(emulator.Faults{Match: segment, Cuts: 1})
		time.Sleep(2 * time.Minute)
		if job := s.job(); time.Since(time.UnixMilli(job.AsOfUnixMs)) > 5*time.Second {
			w.Fatalf("points have stopped: %v", job)
		}
		s.Run("inspect", s.url, "--check")
	})
}

func TestAStandingBackupDoesNotKeepADroppedTablesSpace(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const disk, dropped = 400 << 20, 60 << 20
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 8, Bytes: 4 << 20, Seed: w.Seed}, "24h")
		s.Nodes().Each(func(m *whole.Machine) { m.ResizeDisk(disk, 0) })
		s.Run("table", "create", "large")
		large, small := s.newScribe(0), s.newScribe(0)
		defer large.client.Close()
		defer small.client.Close()
		large.name = "large"
		for i := range dropped >> 18 {
			large.write(fmt.Sprint(i), 1<<18)
		}
		time.Sleep(time.Minute)
		s.Run("backup", "--repo", s.url)
		small.write(small.keys[0], 10)
		free := func() int64 {
			reply, err := s.Admin.ListNodes(w.Context(), &api.ListNodesRequest{})
			w.Must(err)
			return reply.Nodes[len(reply.Nodes)-1].FreeBytes
		}
		before := free()
		s.Run("table", "drop", "large", "--yes")
		if time.Sleep(5 * time.Minute); free()-before < dropped/2 {
			w.Errorf("the drop has freed %d bytes", free()-before)
		}
	})
}

func TestAPointShrinksWithItsTables(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 1, Bytes: 1 << 10, Seed: w.Seed}, "24h")
		scribe := s.newScribe(0)
		defer scribe.client.Close()
		for i := range 10 {
			scribe.write(fmt.Sprint(i), 100<<10)
		}
		s.Run("backup", "--repo", s.url, "--full")
		s.Run("backup", "--repo", s.url)
		for i := range 10 { // none of these points deletes much by itself
			scribe.write(fmt.Sprint(i), -1)
			s.Run("backup", "--repo", s.url)
		}
		if stored := s.open(s.job().Point).Summary.StoredBytes; stored > 400<<10 {
			w.Errorf("the point would be planned as %d bytes", stored)
		}
	})
}

func TestAFreezeSaysWhatItWaitsFor(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 1, Bytes: 1 << 10, Seed: w.Seed}, "24h")
		s.Run("job", "limit", "standing", "1kB/s")
		s.Run("put", s.data.TableName(0), "large", fmt.Sprint(w.Random.Perm(20_000)))
		waiting := s.Start("freeze")
		time.Sleep(5 * time.Second)
		s.Run("put", s.data.TableName(0), "key", "clients still write")
		waiting.Interrupt()
		refused(waiting, w.T, "point of job standing")
		began := time.Now()
		if s.Run("freeze", "--now"); time.Since(began) > time.Second {
			w.Errorf("with --now, it took %v", time.Since(began))
		}
	})
}

func TestAStandbyFollowsSlicesAndFolds(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 8, Files: 20, Bytes: 2 << 20, Seed: w.Seed}, "1s")
		standby, want := w.NewCluster("standby", 3), contents{}
		standby.Run("restore", s.url, "--follow", "--id", "standby")
		for table := range 8 {
			scribe := s.newScribe(table)
			for range 10 {
				scribe.scatter()
				time.Sleep(300 * time.Millisecond)
			}
			want[scribe.name] = scribe.pairs
			scribe.client.Close()
		}
		s.Run("freeze")
		s.Run("backup", "--repo", s.url)
		standby.Run("job", "promote", "standby")
		holds(standby, "", want)
	})
}

// A point is robbed of a write, as if no replica had noted it. The later ones then lack it too, until the audit comes by.
func TestTheAuditStoresAndReportsAMissedWrite(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 4, Bytes: 200 << 10, Seed: w.Seed}, "1m")
		table := s.data.TableName(0)
		before, _ := s.nextPoint()
		s.Run("put", table, "missed", "value")
		robbed := jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point
		s.Coordinators().Each((*whole.Machine).Kill)
		var root, own map[string]json.RawMessage
		w.Must(errors.Join(json.Unmarshal(s.open(before.Point).Root(), &root), json.Unmarshal(s.open(robbed).Root(), &own)))
		root["point"] = own["point"]
		text, err := json.Marshal(root)
		w.Must(errors.Join(err, os.WriteFile(filepath.Join(s.dir, "points", robbed+".json"), text, 0o600)))
		s.Coordinators().Each((*whole.Machine).Start)

		has := func(job *api.Job) bool { return backuptest.Contents(w.T, s.open(job.Point))[table]["missed"] != "" }
		if job, _ := s.nextPoint(); has(job) || job.EarlierFlaw != "" {
			w.Fatalf("the write was not missed: %v", job)
		}
		time.Sleep(10 * time.Minute)
		if job := s.job(); !has(job) || job.EarlierFlaw == "" {
			w.Errorf("the audit has not stored and reported the write: %v", job)
		}
		if status, out, _ := s.Start("status").Wait(); status == 0 || !strings.Contains(out, "lack a change") {
			w.Errorf("status exits with %d, and says %s", status, out)
		}
	})
}
