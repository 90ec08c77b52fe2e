package cut_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// A writer makes table after table, and names the latest in an index. A cut that
// has the index's entry must have the table.
func TestACutHasTheTablesMadeJustBeforeIt(t *testing.T) {
	t.Parallel()
	const backups = 12
	c := newCluster(t, 3, 0)
	c.run("table", "create", "index")
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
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
