package cut_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// keepCreating has writers make table after table, and name their latest in the table "index", until the test ends.
func (c *cluster) keepCreating() {
	c.run("table", "create", "index")
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	c.t.Cleanup(stop)
	for w := range 4 {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				create := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: fmt.Sprint(w, "-", n)}
				if _, err := c.Admin.ChangeTable(ctx, create); err == nil {
					_ = c.Client.Put(ctx, "index", []byte(strconv.Itoa(w)), []byte(create.Name)) // either outcome will do
				}
			}
		})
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
