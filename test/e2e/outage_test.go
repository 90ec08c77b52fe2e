package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestCachedRoutesServeEveryShardWhileTheCatalogIsDown(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", gen.FixedFiles(1, 12*mib, 512<<10, 1))
	o.up(3)
	o.restore(s.url, "--shard-size", "2MiB")
	c, table := o.client(), o.tables()[0].Name
	ranges, err := c.Ranges(o.ctx, table)
	o.must(err)
	read := func(r client.Range) {
		ctx, cancel := context.WithTimeout(o.ctx, 10*time.Second)
		defer cancel()
		r.Limit = 1
		for _, err := range c.Scan(ctx, table, r) {
			o.must(err)
		}
	}
	read(ranges[0])
	o.kill("coordinator-1", "coordinator-2", "coordinator-3")
	for _, r := range ranges {
		read(r)
	}
}

func TestACachedRouteOutlivesItsTablesReplacement(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "t")
	o.run("table", "create", "next")
	c := o.client()
	o.must(c.Put(o.ctx, "t", []byte("k"), []byte("old")))
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the tables have shards of their own") })
	o.run("table", "drop", "t", "--yes")
	o.run("table", "rename", "next", "t")
	o.must(c.Put(o.ctx, "t", []byte("k"), []byte("new")))
	o.kill("coordinator-1", "coordinator-2", "coordinator-3", o.shards()[0].Leader)
	ctx, cancel := context.WithTimeout(o.ctx, 30*time.Second)
	defer cancel()
	if value, err := c.Get(ctx, "t", []byte("k")); string(value) != "new" {
		t.Errorf("got %q, %v", value, err)
	}
}
