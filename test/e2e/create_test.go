package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
)

func TestACreateWaitsUntilItsShardHasStoredTheTable(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(6) // without two of three, the catalog would wait too
		o.run("table", "create", "first")
		o.kill(o.shards()[0].Replicas[:2]...)
		if create := o.start("table", "create", "second"); create.status() == 0 || !strings.Contains(create.stderr.String(), "will complete by itself") {
			o.Errorf("with its shard down: %v", create)
		}
		o.up(6)
		o.run("put", "second", "k", "v")
	})
}

// Creates arrive faster than their shard can commit an order, and go on until one in their midst has returned.
func TestCreatesSucceedWhileMoreArrive(t *testing.T) {
	const watched, most = 500, 10_000
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "first")
	admin, returned := o.adminAPI(), make(chan struct{})
	var creates errgroup.Group
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for i := range most {
		creates.Go(func() error {
			if i == watched {
				defer close(returned)
			}
			_, err := admin.ChangeTable(o.ctx, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: fmt.Sprint("t", i), Token: uint64(i + 1)})
			return err
		})
		select {
		case <-ticker.C:
		case <-returned:
			o.must(creates.Wait())
			return
		}
	}
	t.Errorf("create %d has not returned after %d more; in the end they gave %v", watched, most-watched, creates.Wait())
}
