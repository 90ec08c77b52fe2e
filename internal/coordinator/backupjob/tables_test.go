package backupjob_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// keepAt has each of so many workers take step after step, until the test ends.
func (c *cluster) keepAt(workers int, step func(ctx context.Context, worker, n int)) {
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	c.t.Cleanup(stop)
	for w := range workers {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				step(ctx, w, n)
			}
		})
	}
}

// keepCreating has writers make table after table, and name their latest in the table "index".
func (c *cluster) keepCreating() {
	c.run("table", "create", "index")
	c.keepAt(4, func(ctx context.Context, w, n int) {
		create := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: fmt.Sprint(w, "-", n)}
		if _, err := c.Admin.ChangeTable(ctx, create); err == nil {
			_ = c.Client.Put(ctx, "index", []byte(strconv.Itoa(w)), []byte(create.Name)) // either outcome will do
		}
	})
}

func TestACutIsTakenWhileTablesAreBeingRenamed(t *testing.T) {
	t.Parallel()
	const count = 16
	c := newCluster(t, 3, 0)
	for w := range count {
		c.run("table", "create", fmt.Sprint(w, "-0"))
	}
	c.keepAt(count, func(ctx context.Context, w, n int) {
		rename := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_RENAME, Name: fmt.Sprint(w, "-", n%2), NewName: fmt.Sprint(w, "-", 1-n%2)}
		_, _ = c.Admin.ChangeTable(ctx, rename) // after a failure the next one is refused, and the one after that fits again
	})
	for i := range 3 {
		name := fmt.Sprint("cut-", i)
		c.run("backup", "--to", c.UploadURL(name))
		got := c.read(name)
		for w := range count {
			_, first := got[fmt.Sprint(w, "-0")]
			if _, second := got[fmt.Sprint(w, "-1")]; first == second {
				t.Fatalf("backup %d should have table %d under one name: %v", i, w, got)
			}
		}
	}
}

// A cut that has an entry of the index must have the table that it names.
func TestACutHasTheTablesMadeJustBeforeIt(t *testing.T) {
	t.Parallel()
	const backups = 12
	c := newCluster(t, 3, 0)
	c.keepCreating()
	var got tables
	for i := 0; i < backups || len(got["index"]) == 0; i++ {
		name := fmt.Sprint("cut-", i)
		c.run("backup", "--to", c.UploadURL(name))
		got = c.read(name)
		for _, table := range got["index"] {
			if _, ok := got[table]; !ok {
				t.Fatalf("backup %d names table %s in its index, but lacks it", i, table)
			}
		}
	}
}

func TestARestoreStartsWhileTablesAreBeingMade(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.keepCreating()
	for i := range 8 {
		// Unlike the command, the call is not repeated if the catalog has changed.
		_, err := c.Admin.Restore(c.ctx, &api.RestoreRequest{Url: c.Backups[0].URL, Prefix: fmt.Sprint("copy-", i, "/")})
		c.must(err)
	}
}
