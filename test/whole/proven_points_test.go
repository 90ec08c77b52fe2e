package whole_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/test/whole"
)

// manyFiles has more files than a standing backup's point looks for.
var manyFiles = gen.Config{Tables: 200, Files: 200, Bytes: 8 << 20, UniformTables: true}

// twoStores returns a repository in each of two stores, whose URLs differ only by their profiles. They share a cluster.
func twoStores(w *whole.World, config gen.Config) (repositories []*standing) {
	c, profiles := w.NewCluster("main", 3), ""
	config.Seed = w.Seed
	url, data := w.Store.Generate("b", config)
	c.Run("restore", url, "--shard-size", "1MiB")
	for i, store := range []*whole.Store{w.Store, w.NewStore("offsite", emulator.Config{Latency: 20 * time.Millisecond})} {
		place, endpoint, _ := strings.Cut(store.URL("repo"), "?endpoint=")
		profiles += fmt.Sprintf("[profile p%d]\nendpoint_url = %s\naws_access_key_id = dummy\naws_secret_access_key = dummy\n", i, endpoint)
		s := &standing{Cluster: c, url: fmt.Sprint(place, "?profile=p", i), dir: filepath.Join(store.Dir, "repo"), data: data}
		w.Must(os.MkdirAll(s.dir, 0o700))
		folder, err := objstore.Open(w.Context(), s.dir, objstore.Options{})
		w.Must(err)
		s.folder, repositories = objstore.Retrying(folder), append(repositories, s)
	}
	path := filepath.Join(w.Dir, "aws-config")
	w.Must(os.WriteFile(path, []byte(profiles), 0o600))
	w.Must(os.Setenv("AWS_CONFIG_FILE", path))
	w.Must(os.Unsetenv("AWS_ENDPOINT_URL"))
	return repositories
}

// objectsOf returns the objects that have a point's files, in the order in which its manifest first names them.
func (s *standing) objectsOf(point string) (names []string) {
	b := s.open(point)
	tables, err := b.Tables(s.Context(), backup.Selection{})
	s.Must(err)
	s.Must(b.InUse(s.Context(), tables, func(e backup.Extent) error {
		if !slices.Contains(names, e.Name) {
			names = append(names, e.Name)
		}
		return nil
	}))
	return names
}

// loseLastObject deletes the object of the newest point that a standing backup comes to last, and returns its name.
func (s *standing) loseLastObject() string {
	names := s.objectsOf(s.job().Point)
	s.Must(os.Remove(filepath.Join(s.dir, names[len(names)-1])))
	return names[len(names)-1]
}

// lastGood returns the point that the status calls good, or "", and whether it reports damage.
func lastGood(c *whole.Cluster) (url, point string, damaged bool) {
	var status *api.StatusResponse
	c.Within(time.Minute, func() (err error) {
		status, err = c.Admin.Status(c.Context(), &api.StatusRequest{})
		return err
	})
	damaged = slices.ContainsFunc(status.Problems, func(p *api.Problem) bool { return p.Kind == "backup_damaged" })
	return status.LastBackup.GetUrl(), status.LastBackup.GetPoint(), damaged
}

// A backupModel mixes every kind of backup over two stores, and knows what each must hold.
type backupModel struct {
	*whole.World
	repositories []*standing
	want         contents
	standing     string             // the id of the standing backup, if one runs
	damaged      map[*standing]bool // since the last full point
}

func TestEveryBackupThatSucceedsRestoresFromItsOwnURL(t *testing.T) {
	whole.RunSeeds(t, 6, func(w *whole.World) {
		m := &backupModel{World: w, repositories: twoStores(w, gen.Config{Tables: 100, Files: 100, Bytes: 3 << 20, UniformTables: true}), damaged: map[*standing]bool{}}
		m.want = scanAll(m.repositories[0].Cluster, "")
		for step := range 12 {
			s := m.repositories[w.Random.IntN(2)]
			if step%4 == 0 {
				m.moveStanding(s, fmt.Sprint("standing-", step))
			}
			table, key := s.data.TableName(w.Random.IntN(s.data.Tables)), fmt.Sprint("key", step)
			s.Run("put", table, key, "value")
			m.want[table][key] = "value"
			m.backUp(s)
		}
	})
}

func (m *backupModel) moveStanding(s *standing, id string) {
	if m.standing != "" {
		s.Run("job", "cancel", m.standing)
	}
	command := []string{"backup", "--repo", s.url, "--id", id, "--every", []string{"5s", "24h"}[m.Random.IntN(2)], "--keep-last", "2"}
	if m.damaged[s] {
		command = append(command, "--full")
	}
	s.Run(command...)
	m.standing, m.damaged[s] = id, false
}

// maybeLose deletes one object of the newest point, now and then.
func (m *backupModel) maybeLose(s *standing) {
	ids, err := repository.IDs(m.Context(), s.folder)
	if m.Must(err); len(ids) == 0 || m.Random.IntN(6) > 0 {
		return
	}
	names := s.objectsOf(ids[len(ids)-1])
	name := names[m.Random.IntN(len(names))]
	m.Notef("losing %s at %s", name, s.url)
	m.Must(os.RemoveAll(filepath.Join(s.dir, name)))
	m.damaged[s] = true
}

func (m *backupModel) backUp(s *standing) {
	m.maybeLose(s)
	if freeze := [][]string{nil, nil, {"freeze"}, {"freeze", "--now"}}[m.Random.IntN(4)]; freeze != nil {
		if err := s.Start(freeze...).Err(); err != nil { // only the standing backup's damage may refuse it
			if mentions(m.World, err.Error(), "the backup is incomplete", "freeze --now"); !m.damaged[m.repositories[0]] && !m.damaged[m.repositories[1]] {
				m.Fatal(err)
			}
			s.Run("freeze", "--now")
		}
		defer s.Run("unfreeze")
		if m.Random.IntN(2) == 0 { // the operator is slow
			time.Sleep(time.Minute)
			m.maybeLose(s)
		}
	}
	full := m.Random.IntN(5) == 0
	command := s.Start("backup", "--repo", s.url, "--json", fmt.Sprint("--full=", full))
	if leader := s.Leader(); leader != nil && m.Random.IntN(4) == 0 {
		time.Sleep(time.Duration(m.Random.IntN(800)) * time.Millisecond)
		leader.Kill()
		leader.Start()
	}
	if err := command.Err(); err != nil {
		if full || !m.damaged[s] {
			m.Fatalf("a backup to a sound repository has failed: %v", err)
		} else if url, point, _ := lastGood(s.Cluster); url == s.url {
			s.Run("inspect", s.url, "--point", point, "--check")
		}
		return
	}
	point := jobOf(m.World, command.Succeeds()).Point
	if got := backuptest.Contents(m.T, s.open(point)); !maps.EqualFunc(got, m.want, maps.Equal) {
		m.Fatalf("point %s at %s differs from the cluster", point, s.url)
	}
	if _, good, damaged := lastGood(s.Cluster); !m.damaged[m.repositories[0]] && !m.damaged[m.repositories[1]] && (good < point || damaged) {
		m.Errorf("after point %s, the last good one is %q; damage is reported: %v", point, good, damaged)
	}
}

// The first store's files of the table have rotted.
func TestATableFromAnotherProfilesStoreIsStoredAnew(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		both := twoStores(w, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, UniformTables: true})
		s, offsite, lost := both[0], both[1].url, both[0].data.TableName(0)
		s.Run("backup", "--repo", s.url, "--every", "24h", "--id", "standing")
		first := s.job().Point
		s.Run("backups", "copy", s.url, offsite)
		s.Run("table", "drop", lost, "--yes")
		kept := s.objectsOf(jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point)
		for _, name := range s.objectsOf(first) {
			if data, err := os.ReadFile(filepath.Join(s.dir, name)); !slices.Contains(kept, name) {
				w.Must(err)
				w.Must(os.WriteFile(filepath.Join(s.dir, name), make([]byte, len(data)), 0o600))
			}
		}
		s.Run("restore", offsite, "--tables", lost)
		s.Run("backup", "--repo", s.url)
		s.Run("inspect", s.url, "--check")
	})
}

func TestAFrozenBackupFindsEveryObject(t *testing.T) {
	for name, lose := range map[string]func(*standing) string{
		"before the freeze": func(s *standing) string {
			lost := s.loseLastObject()
			refused(s.Start("freeze"), s.T, lost)
			s.Run("freeze", "--now")
			return lost
		},
		"before a freeze that skips the search": func(s *standing) string {
			defer s.Run("freeze", "--now")
			return s.loseLastObject()
		},
		"long after the freeze": func(s *standing) string {
			s.Run("freeze")
			time.Sleep(time.Minute)
			return s.loseLastObject()
		},
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s := newStanding(w, 3, manyFiles, "24h")
				lost := lose(s)
				refused(s.Start("backup", "--repo", s.url), w.T, lost)
				if _, point, damaged := lastGood(s.Cluster); point != "" || !damaged {
					w.Errorf("the last good point is %q; damage is reported: %v", point, damaged)
				}
			})
		})
	}
}

// The first point's pages are slow to read. A search reads them all, and a later point looks for one or two.
func TestAMovesOutageHasNoSearch(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, manyFiles, "24h")
		const slow = 2 * time.Second
		s.Store.SetFaults(emulator.Faults{Match: "pages/" + strings.Split(s.open(s.job().Point).Pages()[0], "/")[1], Stalls: 1, StallFor: slow})
		began := time.Now()
		s.Run("freeze")
		searched := time.Since(began)
		s.Run("backup", "--repo", s.url)
		if outage := time.Since(began) - searched; searched < slow || outage > searched/2 {
			w.Errorf("the freeze took %v, and the backup %v", searched, outage)
		}
	})
}

func TestStatusCallsNoDamagedPointGood(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, manyFiles, "24h")
		check := func(when string, good bool) {
			w.Helper()
			if _, point, damaged := lastGood(s.Cluster); (point != "") != good || damaged == good {
				w.Fatalf("%s, the last good point is %q; damage is reported: %v", when, point, damaged)
			}
		}
		lost := s.loseLastObject()
		refused(s.Start("backup", "--repo", s.url), w.T, lost)
		leader := s.Leader()
		leader.Kill()
		leader.Start()
		check("after a backup has missed an object", false)
		if flaw := s.job().EarlierFlaw; flaw != "" {
			w.Errorf("later points are said to be free of %s", flaw)
		}
		s.Run("backup", "--repo", s.url, "--full")
		check("after a full backup", true)

		// Only reading finds rot, so a later point that finds all its objects disproves nothing.
		path := filepath.Join(s.dir, s.objectsOf(jobOf(w, s.Run("backup", "--repo", s.url, "--json")).Point)[0])
		sound, err := os.ReadFile(path)
		w.Must(err)
		w.Must(os.WriteFile(path, make([]byte, len(sound)), 0o600))
		refused(s.Start("restore", s.url, "--verify-only", "--id", "check"), w.T, "tables failed")
		s.Run("job", "cancel", "check")
		s.Run("backup", "--repo", s.url)
		check("after a check has found rot", false)
		w.Must(os.WriteFile(path, sound, 0o600))
		s.Run("restore", s.url, "--verify-only")
		check("after the file is mended and checked", true)
	})
}

// Odd seeds freeze while the table is stored aside, and even ones before any point has met it.
func TestAFrozenPointLeavesNoTableOut(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "2s")
		s.Run("job", "pause", "standing")
		large := s.restoreLarge()
		large.client.Close()
		if w.Seed%2 == 1 {
			s.Run("job", "resume", "standing")
			time.Sleep(10 * time.Second)
			s.checkShownAsPartial(large.name)
		}
		s.Run("freeze", "--now")
		s.Run("job", "resume", "standing")
		w.Within(10*time.Minute, func() error {
			if b := s.open(s.job().Point); !b.Point.Frozen {
				return fmt.Errorf("point %s is not frozen", b.Point.ID)
			}
			return nil
		})
		w.Must(repository.EachReadable(w.Context(), s.folder, nil, func(b *backup.Backup) {
			if b.Point.Frozen && b.Missing.Count > 0 {
				w.Errorf("the frozen point %s lacks %v", b.Point.ID, b.Missing)
			}
		}))
	})
}

// checkShownAsPartial fails unless the job says that its newest point lacks a table.
func (s *standing) checkShownAsPartial(table string) {
	s.Helper()
	if job := s.job(); !slices.Equal(job.BackupLacks.GetNames(), []string{table}) || job.TablesLeftOut != 1 {
		s.Fatalf("the job is %v", job)
	}
}

// The table is readmitted by the point that is being copied, while the newest still lacks it.
func TestAPartialPointIsShownAsOneWhileTheNextIsCopied(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "2s")
		large := s.restoreLarge()
		large.client.Close()
		time.Sleep(10 * time.Second)
		for job := s.job(); s.open(job.Point).Missing.Count > 0; job = s.job() {
			if job.BackupLacks.GetCount() != 1 {
				w.Fatalf("its point is partial, and the job is %v", job)
			}
			time.Sleep(50 * time.Millisecond)
		}
		if job := s.job(); job.BackupLacks != nil {
			w.Errorf("its point is whole, and the job is %v", job)
		}
	})
}

// The store fails the copy of a large new table, so the last backup stops waiting for the standing one, which then goes on.
func TestAMoveAfterStoreTroubleLeavesNoTableBehind(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, next := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 3 << 20, Seed: w.Seed, UniformTables: true}, "2s"), w.NewCluster("next", 3)
		next.Run("restore", s.url, "--follow", "--id", "standby")
		large := s.restoreLarge()
		large.client.Close()
		time.Sleep(10 * time.Second)
		aside := slices.MinFunc(s.holds(), func(a, b repository.Hold) int { return cmp.Compare(a.Attempt, b.Attempt) })
		w.Store.SetFaults(emulator.Faults{Match: "data/" + aside.Owner, Errors: 1})
		refused(s.Start("freeze"), w.T, "freeze --now")
		s.Run("freeze", "--now")
		s.Run("backup", "--repo", s.url, "--rate-limit", "2MB/s")
		next.Run("job", "promote", "standby")
		if !maps.EqualFunc(scanAll(next, ""), scanAll(s.Cluster, ""), maps.Equal) {
			w.Error("the new cluster differs from the old one")
		}
	})
}

// A copy of the cluster's disks has the same job, and releases the same hold when that ends.
func TestARestoreTakesItsHoldAgain(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, next := newStanding(w, 3, gen.Config{Tables: 2, Files: 4, Bytes: 6 << 20, Seed: w.Seed, UniformTables: true}, "24h"), w.NewCluster("next", 3)
		next.Run("restore", s.url, "--rate-limit", "10kB/s", "--id", "slow", "--detach")
		time.Sleep(time.Minute)
		w.Must(os.RemoveAll(filepath.Join(s.dir, "holds")))
		time.Sleep(15 * time.Second)
		held := s.job().Point
		s.Run("job", "cancel", "standing")
		s.Run("backup", "--repo", s.url, "--full")
		s.Run("backups", "prune", s.url, "--keep-last", "1")
		s.Run("inspect", s.url, "--point", held, "--check")
		next.Run("job", "limit", "slow", "0")
		next.Run("job", "wait", "slow")
		next.Holds(s.data, "")
	})
}

// The lost cluster's prune had announced that it would delete the first point.
func TestALostClustersPruneHoldsUpNoFailover(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, next := newStanding(w, 3, gen.Config{Tables: 2, Files: 2, Bytes: 1 << 20, Seed: w.Seed, UniformTables: true}, "24h"), w.NewCluster("next", 3)
		first := s.job().Point
		s.Run("backup", "--repo", s.url)
		next.Run("restore", s.url, "--follow", "--id", "standby")
		s.Machines().Each((*whole.Machine).Kill)
		w.Must(s.folder.Put(w.Context(), "holds/prune-0123456789abcdef-1", strings.NewReader("points/"+first+".json\n")))
		next.Run("job", "promote", "standby")
		next.Run("backup", "--repo", s.url, "--every", "2s", "--keep-last", "1")
		time.Sleep(time.Minute)
		next.Run("status")
		next.Run("backups", "copy", s.url, w.Store.URL("offsite"))
		refused(next.Start("inspect", s.url, "--point", first), w.T, first)
	})
}

// The store is slow to take the command's probe, and the last free place for a backup is taken meanwhile.
func TestATakeOverThatIsRefusedTakesNothing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		owner, other := newSource(w, "owner"), newSource(w, "other")
		owner.addPoint()
		w.Store.SetFaults(emulator.Faults{Match: "repo/data/", SlowDown: true})
		takeOver := other.Start("backup", "--repo", owner.url, "--take-over")
		time.Sleep(100 * time.Millisecond)
		var others []*whole.Command
		for i := range 4 {
			others = append(others, other.Start("backup", "--repo", w.Store.URL(fmt.Sprint(i)), "--every", "24h", "--detach"))
		}
		for _, command := range others {
			command.Succeeds()
		}
		w.Store.SetFaults(emulator.Faults{})
		refused(takeOver, w.T, "the limit")
		owner.Run("backup", "--repo", owner.url)
	})
}
