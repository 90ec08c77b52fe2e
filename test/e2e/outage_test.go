package e2e

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestCachedRoutesServeEveryShardWhileTheCatalogIsDown(t *testing.T) {
	simulate(t, func(o *operator) {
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
	})
}

func TestACachedRouteOutlivesItsTablesReplacement(t *testing.T) {
	simulate(t, func(o *operator) {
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
			o.Errorf("got %q, %v", value, err)
		}
	})
}

// restartsInTurn has a client write to a table after each of the named processes has crashed and started again.
func (o *operator) restartsInTurn(c *client.Client, names []string, settle func(name string)) {
	o.Helper()
	for _, name := range names {
		o.kill(name)
		o.must(o.processes().Start(name))
		settle(name)
		o.eventually(func() error { return c.Put(o.ctx, "t", []byte(name), []byte("v")) })
	}
	for _, name := range names {
		if value, err := c.Get(o.ctx, "t", []byte(name)); string(value) != "v" {
			o.Errorf("the write after the restart of %s reads %q, %v", name, value, err)
		}
	}
}

func TestWithoutAZoneNodesRestartInTurnWithOrWithoutTheCatalog(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(6, "--zones", "3")
		o.run("table", "create", "t")
		c := o.client()
		o.must(c.Put(o.ctx, "t", []byte("k"), []byte("v")))
		for _, p := range o.processes().Processes() {
			o.eventually(func() error { return o.witnessed(o.processes(), p) })
		}
		var lost, left, coordinators []string
		members, replicas := o.members(), o.shards()[0].Replicas
		for _, m := range members {
			if m.Zone == members[0].Zone {
				lost = append(lost, m.Name)
			} else if left = append(left, m.Name); m.Role == "coordinator" {
				coordinators = append(coordinators, m.Name)
			}
		}
		if len(lost) != 3 || len(coordinators) != 2 {
			o.Fatalf("the members are %v", members)
		}
		restarts := map[string]int{}
		proven := func(name string) {
			restarts[name]++
			proof := "proven that the disk is not old"
			if !slices.Contains(replicas, name) && !slices.Contains(coordinators, name) {
				proof = "following the leading coordinator" // whose word that it has no replica may come before its witnesses answer
			}
			o.eventually(func() error {
				log, err := os.ReadFile(o.processes().LogFile(name))
				runs := strings.Split(string(log), `"msg":"starting"`)
				return errors.Join(err, unless(len(runs) > 1+restarts[name] && strings.Contains(runs[len(runs)-1], proof), "%s is not proven", name))
			})
			time.Sleep(3 * time.Second) // P11 excepts a crash within about a second of a witness's restart
		}
		o.kill(lost...)
		o.restartsInTurn(c, left, proven)
		o.kill(coordinators...)
		o.restartsInTurn(c, slices.DeleteFunc(replicas, func(name string) bool { return slices.Contains(lost, name) }), proven)
	})
}
