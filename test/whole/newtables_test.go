package whole_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/test/whole"
)

// scribes returns one for each table, and a function that closes them.
func (s *standing) scribes() (all []*scribe, _ func()) {
	for table := range s.data.Tables {
		all = append(all, s.newScribe(table))
	}
	return all, func() {
		for _, scribe := range all {
			scribe.client.Close()
		}
	}
}

func scatterOver(scribes []*scribe, writes int) {
	for i := range writes {
		scribes[i%len(scribes)].scatter()
	}
}

// addPoint adds a point now, and fails the test unless that has what the scribes have written.
func (s *standing) addPoint(scribes []*scribe, flags ...string) *backup.Backup {
	s.Helper()
	b := s.open(jobOf(s.World, s.Run(append([]string{"backup", "--repo", s.url, "--json"}, flags...)...)).Point)
	tables := backuptest.Contents(s.T, b)
	for _, scribe := range scribes {
		if !maps.Equal(tables[scribe.name], scribe.pairs) {
			s.Fatalf("point %s has table %s otherwise than clients wrote it", b.Point.ID, scribe.name)
		}
	}
	return b
}

// The second cluster's shards are smaller or larger than those of the first, so they cut across its slices.
func TestTheFirstPointAfterASwitchReadsOnlyWhatWasWritten(t *testing.T) {
	whole.RunSeeds(t, 4, func(w *whole.World) {
		const size = 24 << 20
		s := newStanding(w, 3, gen.Config{Tables: 3, Files: 60, Bytes: size, Seed: w.Seed, UniformTables: true}, "24h")
		scribes, closeAll := s.scribes()
		defer closeAll()
		writePoints := func(n int) {
			for range n {
				scatterOver(scribes, 60)
				s.Run("backup", "--repo", s.url)
			}
		}
		writePoints(3)
		second, shardSize, promoted := w.NewCluster("second", 3), []string{"1536KiB", "5MiB"}[w.Seed/2%2], w.Seed%2 == 0
		flags := []string{"--every", "24h", "--id", "standing"}
		if promoted {
			second.Run("restore", s.url, "--follow", "--id", "standby", "--shard-size", shardSize)
			writePoints(1)
			second.Nodes().Each((*whole.Machine).Kill)
			second.Nodes().Each((*whole.Machine).Start)
			writePoints(1)
			second.Run("job", "promote", "standby")
		} else {
			second.Run("restore", s.url, "--shard-size", shardSize)
			flags = append(flags, "--take-over")
		}
		s.Machines().Each((*whole.Machine).Kill)
		s.Cluster = second
		for _, scribe := range scribes {
			scribe.client.Close()
			scribe.client = second.Client()
		}
		scatterOver(scribes[:2], 60)
		second.Nodes()[0].Kill()
		second.Nodes()[0].Start()
		scatterOver(scribes[:2], 60)
		for point := range 3 {
			b := s.addPoint(scribes, flags...)
			if job := s.job(); job.ShardsCompared > 0 || b.Point.AddedBytes > size/20 {
				w.Errorf("point %d has compared %d of %d shards, and added %d bytes", point, job.ShardsCompared, job.ShardsRead, b.Point.AddedBytes)
			}
			flags = nil
			scatterOver(scribes, 60)
		}
		s.Run("inspect", s.url, "--check")
	})
}

// The newest point no longer has the table, and a prune runs before the next.
func TestATableThatCameFromTheRepositoryIsNotStoredAgain(t *testing.T) {
	for _, beside := range []bool{true, false} {
		t.Run(fmt.Sprint("standing=", beside), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				const size = 12 << 20
				s := newStanding(w, 3, gen.Config{Tables: 2, Files: 30, Bytes: size, Seed: w.Seed, UniformTables: true}, "24h")
				scribes, closeAll := s.scribes()
				defer closeAll()
				scatterOver(scribes, 40)
				good, lost := s.addPoint(scribes).Point.ID, scribes[0]
				s.Run("table", "drop", lost.name, "--yes")
				if s.addPoint(scribes[1:]); !beside {
					s.Run("job", "cancel", "standing")
				}
				s.Run("restore", s.url, "--point", good, "--tables", lost.name, "--prefix", "before/", "--shard-size", "2MiB")
				for i, name := range []string{"before/" + lost.name, "back"} {
					if lost.name = "before/" + s.data.TableName(0); i > 0 {
						s.Run("table", "rename", lost.name, name)
						lost.name = name
					}
					scatterOver(scribes, 40)
					if b := s.addPoint(scribes); b.Point.AddedBytes > size/20 && (beside || i == 0) || beside && s.job().ShardsCompared > 0 {
						w.Errorf("with %s, the point has added %d bytes; the standing job is %v", name, b.Point.AddedBytes, s.job())
					}
					s.Run("backups", "prune", s.url, "--keep-last", "1")
					s.Run("inspect", s.url, "--check")
				}
			})
		})
	}
}

// restoreLarge restores a table that the job's rate limit lets it store in about two minutes, and returns a scribe for that.
func (s *standing) restoreLarge() *scribe {
	url, data := s.Store.Generate("large", gen.Config{Tables: 1, Files: 24, Bytes: 24 << 20, Seed: s.Seed + 1})
	s.Run("job", "limit", "standing", "400kB/s")
	s.Run("restore", url, "--prefix", "large/", "--shard-size", "4MiB")
	other := *s
	other.data = data
	large := other.newScribe(0)
	large.name = "large/" + large.name
	return large
}

func (s *standing) holds() []repository.Hold {
	holds, err := repository.Holds(s.Context(), s.folder)
	s.Must(err)
	return slices.DeleteFunc(holds, func(h repository.Hold) bool { return h.Kind != repository.BackupHold })
}

func TestALargeNewTableHoldsUpNoPoints(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "2s")
		scribes, closeAll := s.scribes()
		defer closeAll()
		large := s.restoreLarge()
		defer large.client.Close()
		scribes = append(scribes, large)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			scatterOver(scribes, 3)
			if job := s.job(); time.Since(time.UnixMilli(job.AsOfUnixMs)) > 8*time.Second {
				w.Fatalf("points have stopped: %v", job)
			}
		}
		job := s.job()
		if b := s.open(job.Point); !slices.Equal(b.Missing.Names, []string{large.name}) || !strings.Contains(job.Bottleneck, large.name) {
			w.Errorf("the point lacks %v, and the job is %v", b.Missing, job)
		}
		s.Run("backups", "prune", s.url, "--keep-last", "1")
		s.addPoint(scribes) // which waits for the table
		if compared := s.job().ShardsCompared; compared > 0 {
			w.Errorf("the table's first point has compared %d shards", compared)
		}
		s.Run("job", "pause", "standing")
		if time.Sleep(5 * time.Second); len(s.holds()) > 0 {
			w.Errorf("the holds %v are left", s.holds())
		}
	})
}

// Each point must have the large table as clients had it, or say that it lacks it. Odd seeds drop the table or cancel the job in mid-copy.
func TestALargeNewTableIsStoredUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 4, func(w *whole.World) {
		s := newStanding(w, 3+w.Random.IntN(2), gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "5s")
		scribes, closeAll := s.scribes()
		defer closeAll()
		large := s.restoreLarge()
		defer large.client.Close()
		switch time.Sleep(20 * time.Second); w.Seed % 4 {
		case 1:
			s.Run("table", "drop", large.name, "--yes")
			began := time.Now()
			if s.addPoint(scribes); time.Since(began) > 10*time.Second {
				w.Errorf("a backup has waited %v for a dropped table", time.Since(began))
			}
		case 0, 2:
			s.writeUnderFaults(append(scribes, large))
		}
		s.Run("job", "cancel", "standing")
		if time.Sleep(5 * time.Second); len(s.holds()) > 0 && w.Seed%2 == 1 {
			w.Errorf("the holds %v are left", s.holds())
		}
	})
}

func (s *standing) writeUnderFaults(scribes []*scribe) {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	var work sync.WaitGroup
	for _, scribe := range scribes {
		work.Go(func() {
			for parallel.Sleep(ctx, 500*time.Millisecond) {
				scribe.scatter()
			}
		})
	}
	work.Go(func() {
		for parallel.Sleep(ctx, 15*time.Second) {
			_ = s.Start("backups", "prune", s.url, "--keep-last", "2").Err() // the store has faults too
		}
	})
	s.Inflict(time.Minute, whole.Faults...)
	s.Run("job", "limit", "standing", "4MB/s")
	s.Within(2*time.Minute, func() error { // all the coordinators may have rebooted
		defer time.Sleep(5 * time.Second)
		return s.Start("backup", "--repo", s.url, "--take-over").Err()
	})
	stop()
	work.Wait()
	s.addPoint(scribes)
	s.Run("job", "pause", "standing")
	s.Must(repository.Each(s.Context(), s.folder, nil, func(b *backup.Backup, err error) error {
		s.Must(err)
		tables := backuptest.Contents(s.T, b)
		for _, scribe := range scribes {
			pairs, found := tables[scribe.name]
			if found && !scribe.had(totalsOf(pairs), b.Point.Time.Add(-time.Minute), b.Point.Time.Add(time.Millisecond)) {
				return fmt.Errorf("point %s has table %s as it never was then", b.Point.ID, scribe.name)
			}
		}
		return nil
	}))
	if flaw := s.job().EarlierFlaw; flaw != "" {
		s.Errorf("the points had a flaw %s", flaw)
	}
}

// The standby loses a patch that it has half written, and is opened all the same.
func TestTheFirstPointAfterAForcedPromotionHasWhatTheTablesHave(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c, _ := inMidPatch(w)
		slices.Concat(s.Machines(), c.Nodes()).Each((*whole.Machine).Kill)
		mend := w.Store.Silence()
		c.Nodes().Each(func(m *whole.Machine) {
			w.Must(os.RemoveAll(filepath.Join(m.Data, "patches")))
			m.SetRate(0)
			m.Start()
		})
		for standbyOf(c).Following.Doubt == "" {
			time.Sleep(time.Second)
		}
		c.Run("job", "promote", "standby", "--now", "--force")
		mend()
		live := scanAll(c, "")
		if maps.EqualFunc(live, s.now, maps.Equal) {
			w.Fatal("the tables are at the point")
		}
		c.Run("backup", "--repo", s.url)
		c.Run("restore", s.url, "--prefix", "saved/")
		if !maps.EqualFunc(scanAll(c, "saved/"), live, maps.Equal) {
			w.Error("the point differs from the tables")
		}
	})
}

// The repository's own files of the table have rotted.
func TestATableFromACopyIsStoredAnew(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "24h")
		good, lost, copied := s.open(s.job().Point), s.data.TableName(0), w.Store.URL("copy")
		s.Run("backups", "copy", s.url, copied)
		s.Run("table", "drop", lost, "--yes")
		s.Run("backup", "--repo", s.url)
		tables, err := good.Tables(w.Context(), backup.Selection{Include: []string{lost}})
		w.Must(err)
		w.Must(good.Files(w.Context(), tables, func(_ int, f backup.File) error {
			return os.WriteFile(filepath.Join(s.dir, f.Name), make([]byte, f.Size), 0o600)
		}))
		s.Run("restore", copied, "--tables", lost)
		s.Run("backup", "--repo", s.url)
		s.Run("inspect", s.url, "--check")
	})
}

func TestTheHistoryOfATableShowsAChangeThatARestoreHasUndone(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 1, Bytes: 1 << 10, Seed: w.Seed}, "1s")
		good, table := s.job().Point, s.data.TableName(0)
		time.Sleep(20 * time.Second)
		s.Run("put", table, "key", "bad")
		s.nextPoint()
		s.Run("restore", s.url, "--point", good, "--replace", "--keep-old", "bad/")
		time.Sleep(90 * time.Second)
		if history := s.Run("backups", "history", s.url, table); !strings.Contains(history, "changed") {
			w.Errorf("the history is %s", history)
		}
	})
}

func TestTheHistoryOfATableShowsARenameAndItsReturn(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 3, Files: 3, Bytes: 3 << 10, Seed: w.Seed}, "1s")
		unwritten, written, unmoved := s.data.TableName(0), s.data.TableName(1), s.data.TableName(2)
		s.Run("put", written, "key", "new")
		s.Run("put", unmoved, "key", "new")
		time.Sleep(100 * time.Second)
		for _, table := range []string{unwritten, written} {
			s.Run("table", "rename", table, "away")
			s.nextPoint()
			s.Run("table", "rename", "away", table)
		}
		time.Sleep(200 * time.Second)
		s.Run("job", "pause", "standing")
		for _, table := range []string{unwritten, written} {
			if history := s.Run("backups", "history", s.url, table); !strings.Contains(history, "went") || !strings.Contains(history, "appeared") {
				w.Errorf("the history of %s is %s", table, history)
			}
		}
		before := w.Store.Stats().Requests
		if s.Run("backups", "history", s.url, unmoved); w.Store.Stats().Requests-before > s.job().Points {
			w.Errorf("%d points have taken %d requests", s.job().Points, w.Store.Stats().Requests-before)
		}
	})
}

func TestNoPruneDeletesSoundPointsForOneThatBorrowsRottenFiles(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		first := s.newest
		var own []string
		w.Must(filepath.WalkDir(filepath.Join(w.Store.Dir, "repo", "data"), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				own = append(own, path)
			}
			return err
		}))
		for round := range 2 {
			for table := range s.now {
				s.put(table, "key", fmt.Sprint(round))
			}
			s.addPoint()
		}
		sound := s.newest
		s.Run("restore", s.url, "--point", first, "--replace", "--max-pause", "0s")
		s.addPoint()
		for _, path := range own {
			data, err := os.ReadFile(path)
			w.Must(errors.Join(err, os.WriteFile(path, make([]byte, len(data)), 0o600)))
		}
		fails(s.Cluster, 1, "damaged", "inspect", s.url, "--check")
		fails(s.Cluster, 1, "damaged", "backups", "prune", s.url, "--keep-last", "1")
		s.Run("inspect", s.url, "--point", sound, "--check")
	})
}
