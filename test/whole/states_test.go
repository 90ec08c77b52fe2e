package whole_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/test/whole"
)

// This file holds the table "acme/t", its shard and its job in each of their states, and makes every kind of request of it.

const heldTable = "acme/t"

// A heldState says what each kind of request must answer in one state. nil is success.
type heldState struct {
	hold func(*whole.Cluster)
	// read is for gets and scans, and write for puts, deletes and batches.
	read, write []error
	// wait is for WaitTables of "acme/*", where ErrUnavailable means that it goes on waiting.
	wait, create, drop []error
	listed             string // the table's state in a listing, or "" if it is not there
	troubled           bool   // status must name a problem
	freezes            bool   // freeze succeeds
}

var (
	succeeds    = []error{nil}
	noTable     = []error{client.ErrNoSuchTable}
	nameTaken   = []error{client.ErrTableExists}
	restoring   = []error{client.ErrBeingRestored}
	unavailable = []error{client.ErrUnavailable}

	undecided     = []error{client.ErrUnavailable, client.ErrOutcomeUnknown}
	isFrozen      = []error{client.ErrFrozen}
	restoreFailed = []error{client.ErrRestoreFailed}
	plainRefusal  = []error{errRefused}

	errRefused = errors.New("a refusal that matches none of the client's errors")
)

// tenantBackup stores a backup of the held table and of one before it, each large enough for a shard of its own.
func tenantBackup(c *whole.Cluster) (url string) {
	var rows strings.Builder
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 10_000)
	for _, table := range []string{"acme/first", heldTable} {
		fmt.Fprintf(&rows, `{"table": %q, "key": "k", "value": "v"}`+"\n", table)
		for i := range 150 {
			_, _ = noise.Read(value)
			fmt.Fprintf(&rows, `{"table": %q, "key": "m%03d", "value": "%x"}`+"\n", table, i, value)
		}
	}
	input, url := filepath.Join(c.Dir, "rows.jsonl"), c.Store.URL("tenant")
	c.Must(os.WriteFile(input, []byte(rows.String()), 0o600))
	c.Run("import", input, "--to", url)
	return url
}

// slowRestore leaves a job that has opened the first table, and needs many minutes for the held one.
func slowRestore(c *whole.Cluster, flags ...string) {
	c.Run(append([]string{"restore", tenantBackup(c), "--id", "job", "--detach", "--first", "acme/first", "--shard-size", "2MiB", "--rate-limit", "200kB/s"}, flags...)...)
	c.Run("table", "wait", "acme/first")
	c.Run("job", "limit", "job", "1kB/s")
}

func createHeld(c *whole.Cluster) {
	c.Run("table", "create", heldTable)
	c.Run("put", heldTable, "k", "v")
}

// begin starts a command that cannot finish, and gives up waiting for it.
func begin(c *whole.Cluster, args ...string) {
	command := c.Start(args...)
	time.Sleep(time.Second)
	command.Interrupt()
	command.Wait()
}

// stopShard takes two members from the only shard, the last so lately that the leader has yet to notice. The catalog goes on.
func stopShard(c *whole.Cluster) {
	for range 3 {
		c.AddNode().Start()
	}
	var shard struct{ Replicas []string }
	time.Sleep(time.Minute)
	c.Must(json.Unmarshal([]byte(c.Run("shards", "--json")), &shard))
	c.Run("node", "maintain", shard.Replicas[0])
	c.Machine(shard.Replicas[0]).Kill()
	time.Sleep(2 * time.Minute)
	c.Machine(shard.Replicas[1]).Pause()
}

func failHeld(c *whole.Cluster) {
	url, last := tenantBackup(c), ""
	c.Must(filepath.WalkDir(filepath.Join(c.Store.Dir, "tenant"), func(path string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); err == nil && !entry.IsDir() && info.Size() > 100_000 {
			last = path
		}
		return err
	}))
	c.Must(os.Truncate(last, 1000))
	if c.Start("restore", url, "--id", "job", "--shard-size", "2MiB").Err() == nil {
		c.Fatal("a damaged backup was restored")
	}
}

var heldStates = map[string]heldState{
	"absent": {hold: func(*whole.Cluster) {}, read: noTable, write: noTable, wait: unavailable, create: succeeds, drop: succeeds, freezes: true},
	"ready":  {hold: createHeld, read: succeeds, write: succeeds, wait: succeeds, create: nameTaken, drop: succeeds, listed: "ready", freezes: true},
	"being created": {
		hold: func(c *whole.Cluster) { c.Nodes()[0].Pause(); begin(c, "table", "create", heldTable) },
		read: noTable, write: noTable, wait: unavailable, create: unavailable, drop: unavailable, troubled: true,
	},
	"being dropped": {
		hold: func(c *whole.Cluster) { createHeld(c); stopShard(c); begin(c, "table", "drop", heldTable, "--yes") },
		read: unavailable, write: undecided, wait: unavailable, create: unavailable, drop: undecided, listed: "unavailable", troubled: true,
	},
	"being renamed away": {
		hold: func(c *whole.Cluster) { createHeld(c); stopShard(c); begin(c, "table", "rename", heldTable, "other") },
		read: unavailable, write: undecided, wait: unavailable, create: unavailable, drop: unavailable, listed: "unavailable", troubled: true,
	},
	"being renamed to": {
		hold: func(c *whole.Cluster) {
			c.Run("table", "create", "other")
			stopShard(c)
			begin(c, "table", "rename", "other", heldTable)
		},
		read: unavailable, write: unavailable, wait: unavailable, create: unavailable, drop: unavailable, troubled: true,
	},
	"with too few nodes to create it": {
		hold: func(c *whole.Cluster) { c.Nodes()[0].Kill(); time.Sleep(20 * time.Second) },
		read: noTable, write: noTable, wait: unavailable, create: unavailable, drop: noTable, troubled: true, freezes: true,
	},
	"in a shard that lacks a copy": {
		hold: func(c *whole.Cluster) { createHeld(c); c.Nodes()[0].Kill(); time.Sleep(20 * time.Second) },
		read: succeeds, write: succeeds, wait: succeeds, create: nameTaken, drop: succeeds, listed: "ready", troubled: true, freezes: true,
	},
	"in a shard that is down": {
		hold: func(c *whole.Cluster) {
			createHeld(c)
			stopShard(c)
			time.Sleep(20 * time.Second)
		},
		read: unavailable, write: undecided, wait: unavailable, create: nameTaken, drop: unavailable, listed: "unavailable", troubled: true,
	},
	"frozen": {
		hold: func(c *whole.Cluster) { createHeld(c); c.Run("freeze") },
		read: succeeds, write: isFrozen, wait: succeeds, create: isFrozen, drop: isFrozen, listed: "ready", troubled: true, freezes: true,
	},
	"in a running restore": {
		hold: func(c *whole.Cluster) { slowRestore(c) },
		read: restoring, write: restoring, wait: unavailable, create: nameTaken, drop: restoring, listed: "restoring",
	},
	"in a paused restore": {
		hold: func(c *whole.Cluster) { slowRestore(c); c.Run("job", "pause", "job") },
		read: restoring, write: restoring, wait: unavailable, create: nameTaken, drop: restoring, listed: "restoring", troubled: true,
	},
	"in a cancelled restore": {
		hold: func(c *whole.Cluster) { slowRestore(c); c.Run("job", "cancel", "job") },
		read: noTable, write: noTable, wait: restoreFailed, create: succeeds, drop: succeeds, freezes: true,
	},
	"in a failed restore": {
		hold: failHeld,
		read: restoring, write: restoring, wait: restoreFailed, create: nameTaken, drop: restoring, listed: "failed", troubled: true, freezes: true,
	},
	"in a failed restore that was cancelled": {
		hold: func(c *whole.Cluster) { failHeld(c); c.Run("job", "cancel", "job") },
		read: noTable, write: noTable, wait: restoreFailed, create: succeeds, drop: succeeds, freezes: true,
	},
	"in a restore that has succeeded": {
		hold: func(c *whole.Cluster) { c.Run("restore", tenantBackup(c)) },
		read: succeeds, write: succeeds, wait: succeeds, create: nameTaken, drop: succeeds, listed: "ready", freezes: true,
	},
	"about to be replaced": {
		hold: func(c *whole.Cluster) { createHeld(c); slowRestore(c, "--replace", "--max-pause", "0s") },
		read: succeeds, write: succeeds, wait: succeeds, create: nameTaken, drop: succeeds, listed: "ready",
	},
	"in a standby": {
		hold: func(c *whole.Cluster) {
			source, repo := c.NewCluster("source", 3), c.Store.URL("repo")
			createHeld(source)
			source.Run("backup", "--repo", repo)
			c.Run("restore", repo, "--follow", "--id", "job")
		},
		read: restoring, write: restoring, wait: unavailable, create: nameTaken, drop: plainRefusal, listed: "restoring", freezes: true,
	},
}

func TestEveryRequestTellsTheTruthInEveryState(t *testing.T) {
	t.Parallel()
	for name, state := range heldStates {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 3)
				state.hold(c)
				state.check(c)
			})
		})
	}
}

func (s heldState) check(c *whole.Cluster) {
	db := c.Client(client.WithTimeout(25 * time.Second))
	defer db.Close()
	var asking sync.WaitGroup
	ask := func(what string, want []error, request func(context.Context) error) {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(c.Context(), 25*time.Second)
			defer cancel()
			if err := request(ctx); !isOneOf(err, want) {
				c.Errorf("%s gave %v, want one of %v", what, err, want)
			}
		})
	}
	key, spare := []byte("k"), []byte("spare")
	ask("Get", s.read, func(ctx context.Context) error { _, err := db.Get(ctx, heldTable, key); return err })
	ask("GetMany", s.read, func(ctx context.Context) error {
		_, err := db.GetMany(ctx, heldTable, [][]byte{key, spare})
		return err
	})
	ask("Scan", s.read, func(ctx context.Context) error {
		for _, err := range db.Scan(ctx, heldTable, client.Prefix(key)) {
			return err
		}
		return errors.New("no pair")
	})
	ask("Put", s.write, func(ctx context.Context) error { return db.Put(ctx, heldTable, spare, nil) })
	ask("PutIf", s.write, func(ctx context.Context) error { return db.PutIf(ctx, heldTable, []byte("new"), nil, client.Absent()) })
	ask("Delete", s.write, func(ctx context.Context) error { return db.Delete(ctx, heldTable, spare) })
	ask("a batch", s.write, func(ctx context.Context) error { return db.Batch(heldTable).Put(spare, nil).Commit(ctx) })
	ask("a writer", s.write, func(ctx context.Context) error {
		writer := db.NewWriter(ctx)
		return errors.Join(writer.Put(heldTable, spare, nil), writer.Flush())
	})
	ask("WaitTables", s.wait, func(ctx context.Context) error { _, err := db.WaitTables(ctx, "acme/*"); return err })
	asking.Wait()

	listed := ""
	for table, err := range db.Tables(c.Context()) {
		if c.Must(err); table.Name == heldTable {
			listed = table.State
		}
	}
	if listed != s.listed {
		c.Errorf("the table is listed as %q, want %q", listed, s.listed)
	}
	if _, said, _ := c.Start("status").Wait(); strings.Contains(said, "Nothing is wrong") == s.troubled {
		c.Errorf("status must name a problem: %v; it says:\n%s", s.troubled, said)
	}
	if err := c.Start("export", "--tables", heldTable).Err(); (err == nil) != (s.read[0] == nil) {
		c.Errorf("export gave %v, where a read gives %v", err, s.read)
	}

	ask("CreateTable", s.create, func(ctx context.Context) error { return db.CreateTable(ctx, heldTable) })
	asking.Wait()
	ask("DropTable", s.drop, func(ctx context.Context) error { return db.DropTable(ctx, heldTable) })
	asking.Wait()
	if err := c.Start("freeze", "--now").Err(); (err == nil) != s.freezes {
		c.Errorf("freeze must succeed: %v; it gave %v", s.freezes, err)
	}
}

// isOneOf reports whether err matches one of the wanted errors.
func isOneOf(err error, want []error) bool {
	for _, one := range want {
		if errors.Is(err, one) || errors.Is(one, errRefused) && err != nil && errors.Unwrap(err) == nil {
			return true
		}
	}
	return false
}

func TestAWaitSucceedsOnceWhatACancelLeftOutIsThere(t *testing.T) {
	for name, mend := range map[string]func(*whole.Cluster){
		"restored": func(c *whole.Cluster) { c.Run("restore", c.Store.URL("tenant"), "--tables", heldTable) },
		"created and dropped": func(c *whole.Cluster) {
			createHeld(c)
			c.Run("table", "drop", heldTable, "--yes")
		},
		"or once another backup has replaced the rest": func(c *whole.Cluster) {
			c.Run("put", "acme/first", "k", "other")
			c.Run("backup", "--to", c.Store.URL("other"))
			c.Run("restore", c.Store.URL("other"), "--replace", "--keep-old", "old/")
		},
		"and not when a retry is cancelled too": func(c *whole.Cluster) {
			cancelRestoreOfHeld(c)
			fails(c, 1, `"acme/t" is missing`, "table", "wait", "acme/*")
			createHeld(c)
		},
		"and not when the rest is rolled back": func(c *whole.Cluster) {
			for _, pause := range []string{"30s", "0s"} {
				c.Run("put", "acme/first", "k", "bad")
				c.Run("restore", c.Store.URL("tenant"), "--tables", "acme/first", "--replace", "--max-pause", pause, "--id", "back-"+pause)
				fails(c, 1, `"acme/t" is missing`, "table", "wait", "acme/*")
			}
			createHeld(c)
		},
		"or once all of that restore is dropped": func(c *whole.Cluster) {
			c.Run("table", "create", "acme/other")
			c.Run("table", "drop", "acme/first", "--yes")
		},
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 3)
				slowRestore(c)
				c.Run("job", "cancel", "job")
				c.Machines().Each((*whole.Machine).Stop)
				c.Machines().Each((*whole.Machine).Start)
				c.Run("table", "wait", "acme/f*")
				fails(c, 1, `"acme/t" is missing`, "table", "wait", "acme/*")
				mend(c)
				c.Run("table", "wait", "acme/*")
			})
		})
	}
}

func TestStatusNamesALostCopyWhileItsShardElects(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Run("restore", tenantBackup(c), "--tables", heldTable)
		c.Run("repair", "limit", "10kB/s")
		c.Run("put", heldTable, "k", "wakes the shard")
		time.Sleep(10 * time.Second)
		var shard struct{ Leader string }
		w.Must(json.Unmarshal([]byte(c.Run("shards", "--json")), &shard))
		c.Machine(shard.Leader).ReplaceDisk("")
		c.Machine(shard.Leader).Start()
		w.Within(time.Minute, func() error { return unlessCount(c.Run("shards"), "is lost", 1) })
		for range 200 {
			if _, said, _ := c.Start("status").Wait(); strings.Contains(said, "Nothing is wrong") {
				w.Fatalf("a copy is lost, and status says:\n%s\n%s", said, c.Run("shards"))
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func cancelRestoreOfHeld(c *whole.Cluster, flags ...string) {
	c.Run(append([]string{"restore", c.Store.URL("tenant"), "--tables", heldTable, "--id", "rest", "--detach", "--rate-limit", "1kB/s"}, flags...)...)
	time.Sleep(time.Second)
	c.Run("job", "cancel", "rest")
}

func TestAWaitMissesOnlyWhatACancelLeftOutOfAnOpenBackup(t *testing.T) {
	for flag, passes := range map[string]bool{"--source=auto": false, "--prefix=drill-": true} {
		t.Run(flag, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c := w.NewCluster("main", 3)
				c.Run("restore", tenantBackup(c), "--tables", "acme/first")
				cancelRestoreOfHeld(c, flag)
				if err := c.Start("table", "wait", "*").Err(); (err == nil) != passes {
					w.Errorf("the wait gave %v", err)
				}
			})
		})
	}
}
