package whole_test

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/test/whole"
)

// A write is a line of a difference.
type write struct {
	Table, Key, Value string
	Delete            bool
}

// writesBetween returns, in order, the writes that turn some tables into others.
func writesBetween(from, to contents) (writes []write) {
	for _, table := range slices.Sorted(maps.Keys(to)) {
		keys := slices.AppendSeq(slices.Collect(maps.Keys(from[table])), maps.Keys(to[table]))
		if slices.Sort(keys); len(keys) == 0 && from[table] == nil {
			writes = append(writes, write{Table: table})
		}
		for _, key := range slices.Compact(keys) {
			old, had := from[table][key]
			if value, has := to[table][key]; had != has || old != value {
				writes = append(writes, write{table, key, value, !has})
			}
		}
	}
	return writes
}

func parseWrites(w *whole.World, output string) (writes []write) {
	w.Helper()
	w.Must(jsonl.ReadAhead(w.Context(), strings.NewReader(output), func(_ int64, r jsonl.Record) error {
		writes = append(writes, write{r.Table, string(r.Key), string(r.Value), r.Delete})
		return nil
	}))
	return writes
}

func expectWrites(w *whole.World, got, want []write) {
	if w.Helper(); !slices.Equal(got, want) {
		i := 0
		for i < min(len(got), len(want)) && got[i] == want[i] {
			i++
		}
		w.Fatalf("there are %d writes, not %d; from number %d on they are %.60v, not %.60v", len(got), len(want), i, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
	}
}

// saved returns the name of a new file.
func saved(w *whole.World, text string) string {
	name := filepath.Join(w.Dir, fmt.Sprint("file-", w.Random.Uint64()))
	w.Must(os.WriteFile(name, []byte(text), 0o600))
	return name
}

func fails(c *whole.Cluster, status int, says string, args ...string) (stdout string) {
	c.Helper()
	got, stdout, stderr := c.Start(args...).Wait()
	if got != status || !strings.Contains(stderr, says) {
		c.Fatalf("%q should exit with %d and say %q, but exited with %d: %s", args, status, says, got, stderr)
	}
	return stdout
}

func TestADifferenceLoadsBackToThePoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.put("a", "\xff", "\x00\xfe")
		s.put("a", "t1/x", "old")
		s.put("a", "t2/x", "old")
		s.put("empty", "k", "v")
		s.Run("delete", "empty", "k")
		delete(s.now["empty"], "k")
		s.addPoint()
		first, single := s.newest, w.Store.URL("single")
		s.Run("backup", "--to", single)
		s.Run("load", saved(w, s.Run("diff", s.url)))
		fails(s.Cluster, 1, "no records", "load", saved(w, "")) // a diff that was killed

		s.put("a", "t1/x", "")
		s.put("a", "t1/y", "new")
		s.put("a", "t2/x", "new")
		s.Run("delete", "a", "\xff")
		delete(s.now["a"], "\xff")
		s.put("new", "k", "v")
		for _, table := range []string{"b", "empty"} {
			s.Run("table", "drop", table, "--yes")
			delete(s.now, table)
		}
		s.addPoint()
		all := writesBetween(s.now, s.points[first])
		for _, args := range [][]string{{s.url, "--point", first}, {single}, {s.url, "--point", first, "--from", s.newest}} {
			diff := func(more ...string) []string { return slices.Concat([]string{"diff"}, args, more) }
			expectWrites(w, parseWrites(w, fails(s.Cluster, 0, "for which there are no writes: new", diff()...)), all)
			expectWrites(w, parseWrites(w, s.Run(diff("--tables", "a", "--key-prefix", "t1/")...)), []write{{"a", "t1/x", "old", false}, {"a", "t1/y", "", true}})
			expectWrites(w, parseWrites(w, s.Run(diff("--exclude", "[be]*", "--key-start", "t1/y", "--key-end", "t2/x")...)), []write{{"a", "t1/y", "", true}})
			const counts = `{"name":"a","added":1,"changed":2,"deleted":1,"write_bytes":21,"only_in":null}
{"name":"b","added":1,"changed":0,"deleted":0,"write_bytes":4,"only_in":"to"}
{"name":"c","added":0,"changed":0,"deleted":0,"write_bytes":0,"only_in":null}
{"name":"empty","added":0,"changed":0,"deleted":0,"write_bytes":0,"only_in":"to"}
{"name":"new","added":0,"changed":0,"deleted":0,"write_bytes":0,"only_in":"from"}
`
			if got := s.Run(diff("--count", "--json")...); got != counts {
				w.Fatalf("%q counts\n%s", args, got)
			}
			fails(s.Cluster, 1, "did not finish", "load", saved(w, fails(s.Cluster, 1, "matches no table on either side", diff("--tables", "typo")...)))
		}
		fails(s.Cluster, 1, "--point "+first, "restore", s.url, "--tables", "b")
		fails(s.Cluster, 1, "--point "+first, "diff", s.url, "--tables", "b")
		if got, want := s.Run("backups", "history", s.url, "b", "--json"), `"event":"went","keys":0,"keys_added":-1,"bytes":0,"previous":"`+first; !strings.Contains(got, want) {
			w.Fatalf("the history is %s", got)
		}
		fails(s.Cluster, 1, "no point has that table", "backups", "history", s.url, "typo")
		fails(s.Cluster, 2, "must come after", "diff", s.url, "--key-start", "b", "--key-end", "b")

		undo := saved(w, s.Run("diff", s.url, "--point", first))
		fails(s.Cluster, 1, `"delete": true`, "import", undo, "--to", w.Store.URL("imported"))
		s.Run("table", "create", "b")
		s.Run("table", "create", "empty")
		s.Run("load", undo)
		s.Run("table", "drop", "new", "--yes")
		holds(s.Cluster, "", s.points[first])

		s.Run("restore", s.url, "--prefix", "side/")
		expectWrites(w, parseWrites(w, s.Run("diff", s.url, "--prefix", "side/")), nil)
		if holds, _ := filepath.Glob(filepath.Join(w.Store.Dir, "repo", "holds", "diff-*")); len(holds) > 0 {
			w.Fatalf("diffs have left %q", holds)
		}
		reader := filepath.Join(w.Dir, "reader")
		for _, role := range []string{"client", "monitor"} {
			s.Run("cert", "issue", "--role", role, "--name", "a-"+role, "--to", reader+role)
			operator := s.Dir
			s.Dir = reader + role
			fails(s.Cluster, 1, "permission denied", "diff", s.url)
			s.Dir = operator
		}
	})
}

// The tables differ from the point by megabytes, so faults strike while writes are on their way. Meanwhile a writer has their
// shards split and merge.
func TestEveryDifferenceIsRightUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		const tables = 6
		s := newStanding(w, 3+w.Random.IntN(3), gen.Config{Tables: tables, Files: 40, Bytes: 4 << 20, Seed: w.Seed}, "3s")
		var scribes []*scribe
		point, now := contents{}, contents{}
		for table := range tables {
			scribe := s.newScribe(table)
			defer scribe.client.Close()
			scribe.scatter()
			scribes, point[scribe.name], now[scribe.name] = append(scribes, scribe), maps.Clone(scribe.pairs), scribe.pairs
		}
		job, _ := s.nextPoint()
		slices.SortFunc(scribes, func(a, b *scribe) int { return len(b.keys) - len(a.keys) })
		largest := scribes[0]
		writer := largest.client.NewWriter(w.Context())
		for _, key := range largest.keys[len(largest.keys)/4:] {
			w.Must(writer.Delete(largest.name, []byte(key)))
			delete(largest.pairs, key)
		}
		w.Must(writer.Flush())
		for range 30 {
			scribes[w.Random.IntN(tables)].scatter()
		}
		want := writesBetween(now, point)

		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		var work sync.WaitGroup
		const pile = "pile "
		work.Go(func() { // in the shards of every table in turn
			for step := 0; parallel.Sleep(ctx, 200*time.Millisecond); step++ {
				table, key := scribes[step/120%tables].name, fmt.Append(nil, pile, step%30)
				if value := make([]byte, 100<<10); step%120 < 30 {
					_, _ = cryptorand.Read(value)
					_ = largest.client.Put(ctx, table, key, value)
				} else if step%120 >= 90 {
					_ = largest.client.Delete(ctx, table, key)
				}
			}
		})
		var succeeded, failed int
		s.Operator.SetRate(2 << 20)
		work.Go(func() {
			for parallel.Sleep(ctx, time.Second) {
				status, stdout, stderr := s.Start("diff", s.url, "--point", job.Point, "--timeout", "10m").Wait()
				if status == 0 {
					succeeded++
					expectWrites(w, slices.DeleteFunc(parseWrites(w, stdout), func(w write) bool { return w.Delete && strings.HasPrefix(w.Key, pile) }), want)
				} else if failed++; !strings.Contains(stdout, "export_failed") || strings.Contains(stderr, "cannot be compared") || strings.Contains(stderr, "add up") {
					w.Errorf("a diff has failed with %s", stderr)
				} else {
					w.Logf("a diff has failed with %s", stderr)
				}
			}
		})
		s.AddNode().Start()
		s.Inflict(90*time.Second, whole.Faults...)
		time.Sleep(20 * time.Second)
		stop()
		work.Wait()
		if w.Logf("%d diffs succeeded, and %d failed", succeeded, failed); succeeded < 3 {
			w.Fail()
		}
	})
}

func TestADifferenceGoesOnUnderTheNextLeaderAndHoldsItsPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 2, Files: 12, Bytes: 12 << 20, Seed: w.Seed, UniformTables: true}, "1h")
		first, point := s.job().Point, scanAll(s.Cluster, "")
		s.Run("job", "cancel", "standing")
		now := contents{}
		for table := range point {
			s.Run("table", "drop", table, "--yes")
			s.Run("table", "create", table)
			now[table] = map[string]string{}
		}
		s.Run("backup", "--repo", s.url)
		s.Operator.SetRate(1 << 20)
		diff := s.Start("diff", s.url, "--point", first)
		for range 2 {
			time.Sleep(4 * time.Second)
			s.Operator.SetRate(0)
			s.Run("backups", "prune", s.url, "--keep-last", "1")
			leader := s.Leader()
			s.Operator.SetRate(1 << 20)
			leader.Kill()
			time.Sleep(3 * time.Second)
			leader.Start()
		}
		expectWrites(w, parseWrites(w, diff.Succeeds()), writesBetween(now, point))
		if holds, err := repository.Holds(w.Context(), s.folder); len(holds) > 0 || err != nil {
			w.Fatalf("the holds %v are left: %v", holds, err)
		}
	})
}

func TestBesideAStandingBackupOnlyTheDamageIsRead(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newStanding(w, 3, gen.Config{Tables: 1, Files: 60, Bytes: 12 << 20, Seed: w.Seed}, "2s")
		scribe := s.newScribe(0)
		defer scribe.client.Close()
		for range 200 { // so that no restored file is left whole
			scribe.scatter()
		}
		job, _ := s.nextPoint()
		point := contents{scribe.name: maps.Clone(scribe.pairs)}
		for _, key := range scribe.keys[1000:1100] {
			scribe.write(key, 50)
		}
		for _, wait := range []time.Duration{0, 5 * time.Second, 40 * time.Second} { // in the notes, in slices, and folded
			time.Sleep(wait)
			scribe.write(scribe.keys[5000], 50)
			stream, err := s.Admin.Diff(w.Context(), &api.DiffRequest{Url: s.url, Point: job.Point})
			w.Must(err)
			var got []write
			var read, all, downloaded int64
			w.Must(rpc.Receive(stream, func(r *api.DiffResponse) {
				for _, table := range r.Tables {
					for _, w := range table.Writes {
						got = append(got, write{table.Name, string(w.Key), string(w.Value), w.Delete})
					}
					read, all = read+int64(table.Bytes)-table.SkippedBytes, all+int64(table.Bytes)
				}
				downloaded += r.DownloadedBytes
			}))
			expectWrites(w, got, writesBetween(contents{scribe.name: scribe.pairs}, point))
			if w.Logf("after %v: read %d of %d bytes, and downloaded %d", wait, read, all, downloaded); read > all/8 || downloaded > 12<<20/8 {
				w.Fail()
			}
		}
	})
}

func TestAHistoryShowsATableThatWasDroppedAndRestored(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s := newSource(w, "main")
		s.addPoint()
		first := s.newest
		for _, undo := range [][]string{{"--replace"}, nil} {
			if undo == nil {
				s.Run("table", "drop", "a", "--yes")
			} else {
				s.put("a", "key", "bad")
			}
			s.addPoint()
			bad := s.newest
			s.Run(append([]string{"restore", s.url, "--point", first, "--tables", "a", "--id", fmt.Sprint("undo-", len(undo))}, undo...)...)
			for range 70 {
				s.addPoint()
			}
			if history := s.Run("backups", "history", s.url, "a"); !strings.Contains(history, bad) {
				w.Fatalf("point %s is not in the history %s", bad, history)
			}
		}
	})
}
