package whole_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// rotApart restores so many tables into one shard, and rots its leader's copy near the end, and the others near the start.
func rotApart(w *whole.World, tables int) (_ *whole.Cluster, url string, _ *gen.Dataset) {
	c := w.NewCluster("main", 3)
	url, data := w.Store.Generate("b", gen.Config{Tables: tables, Files: int64(tables), Bytes: 600 << 10, UniformTables: true, Seed: w.Seed})
	c.Run("restore", url, "--ready-copies", "3")
	time.Sleep(5 * time.Second) // the background check rests
	shards := listShards(c)
	if len(shards) != 1 {
		w.Fatalf("there are %d shards", len(shards))
	}
	c.Nodes().Each(func(m *whole.Machine) {
		names, err := m.Disk().List(filepath.Join(m.Data, "packs"))
		w.Must(err)
		name, tenths := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".pack") })], int64(2)
		if m.Name == shards[0].Leader {
			tenths = 8
		}
		f, err := m.Disk().OpenReadWrite(filepath.Join(m.Data, "packs", name), vfs.WriteCategoryUnspecified)
		w.Must(err)
		info, err := f.Stat()
		w.Must(err)
		_, err = f.WriteAt(make([]byte, 5000), info.Size()*tenths/10)
		w.Must(errors.Join(err, f.Sync(), f.Close()))
		m.Excuse(damage.DamagedFile)
	})
	return c, url, data
}

func TestARollbackMendsATableWhoseCopiesHaveRottedApart(t *testing.T) {
	for table := range 2 {
		t.Run(fmt.Sprint(table), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, url, data := rotApart(w, 2)
				name := data.TableName(table)
				c.Run("restore", url, "--tables", name, "--replace", "--id", "back", "--wait", "tables")
				c.Run("put", name, "later", "write")
				c.Within(2*time.Minute, func() error {
					if job := jobNamed(c, "back"); job.State != "succeeded" {
						return fmt.Errorf("the job is %v", job)
					}
					return nil
				})
				c.Run("verify", "--tables", name)
				if got := c.Run("get", name, "later"); got != "write\n" {
					w.Errorf("the later write is %q", got)
				}
			})
		})
	}
}

func TestARangeIsNotOpenedInAShardWhoseCopiesHaveRottedApart(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url, data := rotApart(w, 1)
		middle, _ := data.Pair(0, data.Keys(0)/2)
		err := c.Start("restore", url, "--key-end", string(middle), "--replace", "--id", "back", "--wait", "tables").Err()
		if err == nil {
			c.Within(2*time.Minute, func() error { return c.Start("verify").Err() })
		} else if !strings.Contains(err.Error(), "nothing was changed") {
			w.Fatal(err)
		}
		knownbug.Expect(w, "A range of keys cannot be rolled back while every copy of one of its shards is damaged", "no whole copy", err)
	})
}

func TestAPromotionNamesOnlyTheCopyThatHangs(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		time.Sleep(10 * time.Second)
		slow := c.Nodes().Without(whole.Machines{c.Machine(listShards(c)[0].Leader)})[0]
		s.Run("freeze")
		s.addPoint()
		awaitJob(c, at(s.newest))
		defer slow.FreezeDisk()()
		c.Run("job", "promote", "standby")
		if behind := jobNamed(c, "standby").Following.NodesBehind; !slices.Equal(behind, []string{slow.Name}) {
			w.Errorf("%s is slow, and the job names %v", slow.Name, behind)
		}
	})
}

func TestARangeWhoseSwitchIsAlwaysCalledOffIsGivenUp(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, _ := w.Store.Generate("b", gen.Config{Tables: 1, Files: 1, Bytes: 1 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3")
		c.Machines().Each(func(m *whole.Machine) { m.DelaySyncs(400 * time.Millisecond) })
		c.Run("restore", url, "--key-start", "\x01", "--replace", "--max-pause", "1s", "--id", "back", "--detach")
		c.Within(10*time.Minute, func() error {
			if job := jobNamed(c, "back"); !job.Ended() {
				return fmt.Errorf("the job is %v", job)
			}
			return nil
		})
		fails(c, 1, "raise --max-pause", "job", "wait", "back")
	})
}
