package whole_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/test/whole"
)

var theKey = []byte("k")

// createWith makes a table whose one key has a value.
func createWith(c *whole.Cluster, table, value string) {
	c.Helper()
	c.Run("table", "create", table)
	c.Run("put", table, string(theKey), value)
}

// reads fails the test unless a client finds a value in a table.
func reads(w *whole.World, app *client.Client, table, want string) {
	w.Helper()
	if got, err := app.Get(w.Context(), table, theKey); string(got) != want || err != nil {
		w.Fatalf("%s has %q, %v; want %q", table, got, err, want)
	}
}

// snapshot copies every disk at one instant, and returns what puts the cluster back on those copies.
func snapshot(c *whole.Cluster) (rollBack func()) {
	images := map[*whole.Machine]string{}
	c.Machines().Each((*whole.Machine).Stop)
	for _, m := range c.Machines() {
		images[m] = m.CopyDisk()
	}
	c.Machines().Each((*whole.Machine).Start)
	return func() {
		c.Machines().Each(func(m *whole.Machine) { m.ReplaceDisk(images[m]) })
		c.Machines().Each((*whole.Machine).Start)
	}
}

func TestATableOfAnAbandonedHistoryIsNotMistakenForOneWithItsID(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "base", "v")
		rollBack, app := snapshot(c), c.Client()
		createWith(c, "orders", "open")
		reads(w, app, "orders", "open")
		rollBack()
		createWith(c, "salaries", "secret")
		if err := app.Put(w.Context(), "orders", theKey, []byte("shipped")); !errors.Is(err, client.ErrNoSuchTable) {
			w.Errorf("a put to the table that is gone gives %v", err)
		}
		reads(w, app, "salaries", "secret")
	})
}

func TestARenameInAnAbandonedHistoryMisleadsNoClient(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "orders", "open")
		createWith(c, "salaries", "secret")
		rollBack, app := snapshot(c), c.Client()
		for i := range 3 { // elections raise the revision past the next history's
			c.Coordinators().Each((*whole.Machine).Stop)
			c.Coordinators().Each((*whole.Machine).Start)
			c.Run("table", "create", fmt.Sprint("t", i))
		}
		c.Run("table", "rename", "orders", "former")
		c.Run("table", "rename", "salaries", "orders")
		reads(w, app, "orders", "secret")
		rollBack()
		reads(w, app, "orders", "open")
		reads(w, c.Client(), "orders", "open")
	})
}

func TestNamesFromEarlierTermsServeWhileTheCatalogIsDown(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "orders", "open")
		app := c.Client()
		reads(w, app, "orders", "open")
		c.Coordinators().Each((*whole.Machine).Stop)
		c.Coordinators().Each((*whole.Machine).Start)
		c.Run("table", "create", "later")
		time.Sleep(5 * time.Second)
		c.Coordinators().Each((*whole.Machine).Kill)
		for _, m := range c.Nodes() { // each forgets the name, and borrows the terms
			m.Stop()
			m.Start()
			time.Sleep(20 * time.Second)
			reads(w, app, "orders", "open")
		}
	})
}

// startDrill founds a second cluster with the first one's authority and its table. Its machines at the places in reused,
// which count coordinators and then nodes, take over the addresses of stopped machines.
func startDrill(c *whole.Cluster, reused map[int]*whole.Machine) *whole.Cluster {
	drill := c.NewStoppedCluster("drill", 3)
	for i, m := range reused {
		drill.Machines()[i].Host = m.Host
	}
	var addresses []string
	for _, m := range drill.Coordinators() {
		addresses = append(addresses, m.Address())
	}
	for to, from := range map[string]string{drill.Dir: c.Dir, drill.Nodes()[0].Credentials: c.Nodes()[0].Credentials} {
		for _, name := range []string{trust.AuthorityFile, trust.CertificateFile, trust.KeyFile} {
			text, err := os.ReadFile(filepath.Join(from, name))
			c.Must(errors.Join(err, os.WriteFile(filepath.Join(to, name), text, 0o600)))
		}
		text, err := json.Marshal(map[string]any{"coordinators": addresses})
		c.Must(errors.Join(err, os.WriteFile(filepath.Join(to, trust.ConfigFile), text, 0o600)))
	}
	drill.Machines().Each((*whole.Machine).Start)
	drill.Run("nodes", "--wait", "3")
	drill.Run("bootstrap")
	createWith(drill, "orders", "of the drill")
	return drill
}

func TestAClientDoesNotFollowANodesAddressIntoAnotherCluster(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 4)
		createWith(c, "orders", "open")
		app := c.Client()
		reads(w, app, "orders", "open")
		var shard struct{ Leader string }
		w.Must(json.Unmarshal([]byte(c.Run("shards", "--json")), &shard))
		c.Run("node", "remove", shard.Leader)
		c.Machine(shard.Leader).Kill()
		drill := startDrill(c, map[int]*whole.Machine{3: c.Machine(shard.Leader)})
		w.Must(app.Put(w.Context(), "orders", theKey, []byte("shipped")))
		reads(w, c.Client(), "orders", "shipped")
		reads(w, drill.Client(), "orders", "of the drill")
	})
}

func TestNoCommandFollowsACoordinatorsAddressIntoAnotherCluster(t *testing.T) {
	for what, place := range map[string]int{"a coordinator has it": 0, "a node has it": 3} {
		t.Run(what, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 3)
				createWith(c, "orders", "open")
				c.Coordinators()[0].Kill()
				drill := startDrill(c, map[int]*whole.Machine{place: c.Coordinators()[0]})
				reads(w, c.Client(), "orders", "open")

				c.Machines().Each((*whole.Machine).Kill)
				if status, _, stderr := c.Start("table", "drop", "orders").Wait(); status == 0 || !strings.Contains(stderr, "may not be this cluster's") {
					w.Errorf("with its own cluster down, a drop exits with %d: %s", status, stderr)
				}
				reads(w, drill.Client(), "orders", "of the drill")
			})
		})
	}
}

func TestAClientFollowsAClusterThatIsFoundedAgainInItsPlace(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "orders", "open")
		app := c.Client()
		reads(w, app, "orders", "open")
		c.Machines().Each(func(m *whole.Machine) { m.ReplaceDisk("") })
		c.Machines().Each((*whole.Machine).Start)
		c.Run("nodes", "--wait", "3")
		w.Must(trust.MarkNew(c.Dir))
		c.Run("bootstrap")
		createWith(c, "salaries", "secret")
		createWith(c, "orders", "restored")
		reads(w, app, "orders", "restored")
	})
}

func TestAFollowerDoesNotTakeALaterJobOfTheSameIDForItsOwn(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, _ := w.Store.Generate("b", gen.Config{Tables: 2, Files: 4, Bytes: 1 << 20, Seed: w.Seed})
		c := w.NewCluster("main", 3)
		createWith(c, "base", "v")
		rollBack := snapshot(c)
		follower := c.Start("restore", url, "--rate-limit", "1KB/s", "--id", "job")
		time.Sleep(10 * time.Second)
		mend := w.Network.Partition([]*whole.Host{c.Operator}, c.Machines().Hosts())
		rollBack()
		c.Operator = w.Network.NewHost()
		c.Run("restore", url, "--prefix", "other/", "--id", "job")
		mend()
		if status, _, stderr := follower.Wait(); status == 0 || !strings.Contains(stderr, "another job") {
			w.Errorf("the first restore exits with %d: %s", status, stderr)
		}
	})
}

func TestAScanDoesNotGoOnInATableOfALaterHistory(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		createWith(c, "base", "v")
		rollBack, app := snapshot(c), c.Client()
		createWith(c, "orders", "v")
		for _, key := range []string{"a", "b", "c"} {
			w.Must(app.Put(w.Context(), "orders", []byte(key), make([]byte, 2<<20))) // a page each
		}
		ranges, err := c.Client().Ranges(w.Context(), "orders")
		w.Must(err)
		next, stop := iter.Pull2(app.Scan(w.Context(), "orders", client.Range{}))
		defer stop()
		_, err, _ = next()
		w.Must(err)
		rollBack()
		createWith(c, "orders", "of another table")
		if pair, err, _ := next(); !errors.Is(err, client.ErrNoSuchTable) {
			w.Errorf("the scan goes on with %.20q, %v", pair.Value, err)
		}
		for pair, err := range app.Scan(w.Context(), "orders", ranges[0]) {
			if !errors.Is(err, client.ErrNoSuchTable) {
				w.Errorf("a range of the earlier table gives %.20q, %v", pair.Value, err)
			}
		}
		c.Run("scan", "orders")
	})
}

func TestANamesFileOfAnotherClusterIsRefused(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, drill := w.NewCluster("main", 3), w.NewCluster("drill", 3)
		createWith(c, "salaries", "secret")
		createWith(drill, "orders", "open")
		own, other := filepath.Join(c.Dir, "names.json"), filepath.Join(drill.Dir, "names.json")
		w.Must(os.WriteFile(own, []byte(c.Run("tables", "--json")), 0o600))
		w.Must(os.WriteFile(other, []byte(drill.Run("tables", "--json")), 0o600))
		c.Machines().Each((*whole.Machine).Stop)
		data := c.Machine("node-1").Data
		c.Run("export", "--from-disk", data, "--list", "--names", own)
		if err := c.Start("export", "--from-disk", data, "--list", "--names", other).Err(); !strings.Contains(fmt.Sprint(err), "another cluster") {
			w.Errorf("the drill's names give %v", err)
		}
	})
}

func TestANamesFileOfAnAbandonedHistoryIsRefused(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		save := func(file string) string {
			w.Must(os.WriteFile(filepath.Join(c.Dir, file), []byte(c.Run("tables", "--json")), 0o600))
			return filepath.Join(c.Dir, file)
		}
		createWith(c, "base", "v")
		early, rollBack := save("early.json"), snapshot(c)
		createWith(c, "orders", "open")
		abandoned := save("abandoned.json")
		rollBack()
		createWith(c, "salaries", "secret")
		c.Machines().Each((*whole.Machine).Stop)
		read := 0
		for _, m := range c.Nodes() { // some are no keepers
			if c.Start("export", "--from-disk", m.Data, "--list").Err() != nil {
				continue // it has no replica
			}
			read++
			c.Run("export", "--from-disk", m.Data, "--list", "--names", early)
			if err := c.Start("export", "--from-disk", m.Data, "--list", "--names", abandoned).Err(); !strings.Contains(fmt.Sprint(err), "rollback") {
				w.Errorf("the abandoned names give %v", err)
			}
		}
		if read < 3 {
			w.Errorf("only %d folders have data", read)
		}
	})
}
