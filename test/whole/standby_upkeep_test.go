package whole_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/test/whole"
)

// withinBounds returns a cluster's count of shards, and whether it is compact and balanced.
func withinBounds(c *whole.Cluster) (shards int, _ error) {
	const tables = 50 // or fewer allow one small shard
	shape, err := rig.ShapeOf(c.Context(), c.Admin)
	return len(shape.Shards), errors.Join(err, shape.CheckCompact(tables), shape.CheckBalanced())
}

func TestAStandbyKeepsTheBoundsWhileItFollowsAndAtItsPromotion(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 2, Files: 12, Bytes: 6 << 20, Seed: w.Seed, UniformTables: true})
		old, c, repo := w.NewCluster("old", 3), w.NewCluster("new", 3), w.Store.URL("repo")
		old.Run("restore", url, "--shard-size", "1MiB")
		old.Run("table", "create", "busy")
		old.Run("backup", "--repo", repo, "--every", "2s")
		c.Run("restore", repo, "--follow", "--id", "standby", "--shard-size", "1MiB")
		writer := old.Client()
		defer writer.Close()
		// settles keeps every point different, until the standby is within the bounds with a count of shards that is wanted.
		settles := func(wanted func(shards int) bool) (shards int) {
			c.Helper()
			c.Within(5*time.Minute, func() (err error) {
				w.Must(writer.Put(w.Context(), "busy", []byte("now"), fmt.Append(nil, time.Now())))
				if shards, err = withinBounds(c); err == nil && !wanted(shards) {
					err = fmt.Errorf("the standby has %d shards", shards)
				}
				return err
			})
			return shards
		}
		before := settles(func(int) bool { return true })

		const values = 80
		fat := func(i int) []byte { return fmt.Appendf(nil, "key-000000000100+%02d", i) }
		for i := range values { // each point brings too little to have the table loaded again
			value := make([]byte, 64<<10)
			for j := range value {
				value[j] = byte(w.Random.Uint32())
			}
			w.Must(writer.Put(w.Context(), data.TableName(0), fat(i), value))
			time.Sleep(time.Second)
		}
		grown := settles(func(shards int) bool { return shards > before+1 })
		for range 3 {
			c.AddNode().Start()
		}
		w.Must(c.AwaitLive(w.Context()))
		settles(func(int) bool { return true })
		for i := range values {
			w.Must(writer.Delete(w.Context(), data.TableName(0), fat(i)))
			time.Sleep(time.Second / 2)
		}
		settles(func(shards int) bool { return shards < grown })

		c.Run("job", "pause", "standby")
		old.Run("restore", url, "--prefix", "last/", "--tables", data.TableName(0), "--shard-size", "1MiB")
		old.Run("table", "create", "tiny")
		old.Run("freeze")
		old.Run("backup", "--repo", repo)
		c.Run("job", "promote", "standby")
		_, err := withinBounds(c)
		w.Must(err)
		c.Holds(data, "")
	})
}

func TestStatusSaysThatAStandbyHasFallenBehind(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Run("job", "limit", "standby", "10B/s")
		value := make([]byte, 30_000)
		for i := range value {
			value[i] = byte('a' + w.Random.IntN(26))
		}
		s.put("a", "key", string(value))
		s.addPoint()
		behind := func() bool {
			_, stdout, _ := c.Start("status").Wait()
			return strings.Contains(stdout, "fallen behind")
		}
		if time.Sleep(time.Minute); behind() {
			w.Errorf("a standby that has just met a point counts as behind")
		}
		if time.Sleep(5 * time.Minute); !behind() {
			w.Errorf("status does not say that the standby is behind: %s", c.Run("job", "show", "standby"))
		}
		c.Run("job", "limit", "standby", "0")
		if awaitJob(c, at(s.newest)); behind() {
			w.Errorf("a standby that has caught up counts as behind")
		}
	})
}

func TestAStandbyThatIsHeldUpSaysWhy(t *testing.T) {
	for name, hurt := range map[string]func(*whole.Cluster){
		"manifest": func(c *whole.Cluster) {
			c.Store.SetFaults(emulator.Faults{Match: "pages/", Down: true})
		},
		"data": func(c *whole.Cluster) {
			c.Store.SetFaults(emulator.Faults{Match: "data/", Down: true})
		},
		"disks": func(c *whole.Cluster) { c.Nodes().Each(func(m *whole.Machine) { m.FillDisk(99) }) },
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				s, c := follow(w)
				c.Run("job", "pause", "standby")
				s.put("a", "key", "changed")
				s.addPoint()
				hurt(c)
				c.Run("job", "resume", "standby")
				time.Sleep(30 * time.Second)
				_, status, _ := c.Start("status").Wait()
				if _, problems, _ := strings.Cut(status, "PROBLEM"); !strings.Contains(problems, "standby (") {
					w.Errorf("status names no problem of the standby: %s", status)
				}
			})
		})
	}
}
