package whole_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/test/whole"
)

// checkKept reads every point, and returns how many there are. The job must be paused, and its prune must have ended.
func (s *standing) checkKept(scribes ...*scribe) (points, plain int) {
	s.Helper()
	ids, err := repository.IDs(s.Context(), s.folder)
	s.Must(err)
	named := map[string]map[string]bool{}
	for _, id := range ids {
		b := s.open(id)
		tables := backuptest.Contents(s.T, b)
		for _, w := range scribes {
			for name, pairs := range tables {
				if strings.TrimRight(name, "'") == strings.TrimRight(w.name, "'") && !w.had(totalsOf(pairs), time.Time{}, b.Point.Time) {
					s.Errorf("point %s has a table %s that there never was", id, name)
				}
			}
		}
		named[id] = map[string]bool{}
		s.Must(b.Extents(s.Context(), map[string]bool{}, func(e backup.Extent) { named[id][e.Name] = true }))
		if parent := named[b.Point.Parent]; b.Point.Plain && parent != nil {
			plain++
			for name := range named[id] {
				if !parent[name] && !strings.Contains(name, "/"+id[len(id)-8:]) {
					s.Errorf("the plain point %s names %s, which is neither its own nor its parent's", id, name)
				}
			}
		}
	}
	return len(ids), plain
}

// settle waits for a prune that began after the call, and then pauses the job.
func (s *standing) settle() {
	s.Helper()
	points := s.job().Points
	s.Within(30*time.Minute, func() error {
		if job := s.job(); job.LastPrune.GetAfterPoints() <= points || job.LastPrune.Failure != "" {
			return fmt.Errorf("the job is %v", job)
		}
		return s.Start("job", "pause", "standing").Err()
	})
	time.Sleep(time.Second)
	before, err := repository.IDs(s.Context(), s.folder)
	time.Sleep(time.Minute)
	after, err2 := repository.IDs(s.Context(), s.folder)
	if s.Must(errors.Join(err, err2)); slices.ContainsFunc(before, func(id string) bool { return !slices.Contains(after, id) }) {
		s.Errorf("while the job was paused, %v became %v", before, after)
	}
}

func TestAStandingBackupPrunesOnlyWhatHasExpiredUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s := newStanding(w, 4, gen.Config{Tables: 3, Files: 6, Bytes: 1 << 20, Seed: w.Seed}, "3s", "--keep-last", "8")
		scribes := []*scribe{s.newScribe(0), s.newScribe(1)}
		ctx, stop := context.WithCancel(w.Context())
		var writers sync.WaitGroup
		for _, scribe := range scribes {
			writers.Go(func() { scribe.run(ctx, false) })
		}
		time.Sleep(20 * time.Second)
		s.Run("restore", s.url, "--tables", s.data.TableName(2), "--prefix", "side/") // its points may share an older one's files
		s.Run("table", "drop", "--yes", s.data.TableName(2))
		s.Inflict(90*time.Second, whole.Faults...)
		if s.Start("job", "show", "standing").Succeeds(); s.job().Reason != "" { // all coordinators may have rebooted at once
			s.Within(30*time.Minute, func() error { return s.Start("backup", "--repo", s.url, "--take-over").Err() })
		}
		for range 5 {
			s.nextPoint()
		}
		s.settle()
		stop()
		writers.Wait()
		if points, plain := s.checkKept(scribes...); points < 8 || points > 14 || plain == 0 {
			w.Errorf("%d points are left, of which %d are plain", points, plain)
		}
	})
}

func TestAStandingBackupsPrunesReadNoKeptPointAndSayHowTheyEnd(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 64 << 10}, "1s", "--keep-last", "20")
		if refusal := s.Start("backup", "--repo", s.url, "--every", "1s", "--keep-last", "1").Err(); refusal == nil {
			w.Error("a repeat with other rules has attached")
		}
		scribe := s.newScribe(0)
		ctx, stop := context.WithCancel(w.Context())
		var writer sync.WaitGroup
		writer.Go(func() { scribe.run(ctx, false) })
		defer writer.Wait()
		defer stop()
		time.Sleep(40 * time.Second)
		if status := s.Run("status"); !strings.Contains(status, "Last prune") || !strings.Contains(status, "leaving 2") {
			w.Errorf("status says %s", status)
		}
		s.settle()
		if dry := s.Run("backups", "prune", s.url, "--keep-last", "99", "--dry-run"); !strings.Contains(dry, "0 points and 0 objects") {
			w.Errorf("a thorough prune finds more: %s", dry)
		}

		// The pages of a point in the middle go away for a while, which only a prune that reads them can notice.
		ids, err := repository.IDs(w.Context(), s.folder)
		w.Must(err)
		root := filepath.Join(s.dir, "points", ids[len(ids)-4]+".json")
		sound, err := os.ReadFile(root)
		w.Must(errors.Join(err, os.WriteFile(root, bytes.ReplaceAll(sound, []byte("pages/"), []byte("pages/0")), fs.ModePerm)))
		s.Run("job", "resume", "standing")
		s.settle()
		if s.Start("backups", "prune", s.url, "--keep-last", "99", "--dry-run").Err() == nil {
			w.Error("a thorough prune has not noticed")
		}
		w.Must(os.WriteFile(root, sound, fs.ModePerm))

		copying := filepath.Join(s.dir, "holds", "copy-"+backup.NewID()+"-0")
		w.Must(os.WriteFile(copying, nil, fs.ModePerm))
		s.Run("job", "resume", "standing")
		time.Sleep(15 * time.Second)
		if status := fmt.Sprint(s.Start("status").Err()); !strings.Contains(status, "last prune failed") || !strings.Contains(status, "--release copy-") {
			w.Errorf("beside a copy, status gives %s", status)
		}
		w.Must(os.Remove(copying))
		s.settle()
		s.checkKept(scribe)
	})
}

// To the job, a clock that jumps ahead looks the same.
func TestALongGapExpiresNoPointsAtOnce(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 1, Bytes: 1 << 10}, "2s", "--keep-within", "40s")
		time.Sleep(20 * time.Second)
		s.settle() // which lasts a minute
		s.Run("job", "resume", "standing")
		if s.settle(); s.job().LastPrune.PointsKept < 12 {
			w.Errorf("the job is %v", s.job())
		}
	})
}

func TestAStandbyMovesBesideTheSourcesPrunes(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 64 << 10, Seed: w.Seed}, "1s", "--keep-last", "1")
		next, scribe := w.NewCluster("next", 3), s.newScribe(0)
		next.Run("restore", s.url, "--follow", "--id", "standby")
		for range 40 + w.Seed%10 {
			scribe.scatter()
			time.Sleep(370 * time.Millisecond)
		}
		if s.job().LastPrune.GetPointsDeleted() == 0 {
			w.Errorf("the job is %v", s.job())
		}
		began := time.Now()
		s.Run("freeze")
		s.Run("backup", "--repo", s.url)
		// The source's leader has died in a prune.
		w.Must(os.WriteFile(filepath.Join(s.dir, "holds", "prune-"+backup.NewID()+"-1"), nil, fs.ModePerm))
		next.Run("job", "promote", "standby")
		next.Run("backup", "--repo", s.url)
		if took := time.Since(began); took > time.Minute {
			w.Errorf("the move took %v", took)
		}
		b, err := repository.Choose(w.Context(), s.folder, nil, repository.Choice{})
		w.Must(err)
		if got := backuptest.Contents(w.T, b)[scribe.name]; totalsOf(got) != totalsOf(scribe.pairs) {
			w.Error("the next cluster has other pairs")
		}
	})
}
