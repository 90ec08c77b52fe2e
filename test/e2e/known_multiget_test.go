package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestNoMultiGetThatAnOlderNodeForwardsSeesPartOfARollback(t *testing.T) {
	o := newOperator(t)
	old, s := o.withRelease(sixthRelease), o.generate("b", gen.Config{Tables: 1, Files: 8, Bytes: 8 << 20})
	old.up(3)
	old.run("restore", s.url, "--ready-copies", "3", "--shard-size", "1MiB")
	for _, p := range o.processes().Coordinators() {
		old.restartWith(binary, p.Name)
		old.awaitRejoined(p.Name)
	}
	table := slices.Collect(maps.Keys(s.contents))[0]
	keys, request := slices.Sorted(maps.Keys(s.contents[table])), &api.GetManyRequest{Table: table}
	for i := range 12 {
		request.Keys = append(request.Keys, []byte(keys[i*len(keys)/12]+"-mark"))
	}
	writer, kv := o.client(), o.kvAt("node-1", o)
	var mixed error
	for round := 0; round < 3 && mixed == nil; round++ {
		for _, key := range request.Keys {
			o.eventually(func() error { return writer.Put(o.ctx, table, key, []byte("x")) })
		}
		ctx, stop := context.WithCancel(o.ctx)
		var reading sync.WaitGroup
		reading.Go(func() {
			for parallel.Sleep(ctx, time.Millisecond) {
				response, err := kv.GetMany(ctx, request)
				found := 0
				for _, r := range response.GetResults() {
					found += len(r.Value)
				}
				if err == nil && len(response.Failed) == 0 && found%len(request.Keys) != 0 {
					mixed = fmt.Errorf("one answer has %d of the %d keys that the rollback deletes", found, len(request.Keys))
				}
			}
		})
		o.run("restore", s.url, "--replace", "--id", fmt.Sprint("back-", round))
		stop()
		reading.Wait()
	}
	knownbug.Expect(t, "During an upgrade, a multi-get can mix keys from before and after a rollback", "one answer has", mixed)
}
