package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestVerifyWaitsForAnAbsentNodeOnlyOnce(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", gen.FixedFiles(40, 48*mib, 1200<<10, 1))
		o.up(3)
		o.restore(s.url, "--shard-size", "1200KiB")
		o.kill("node-1")
		// Waiting for each shard, three at a time, takes at least 15 s for every three.
		shards := len(o.shards())
		ctx, cancel := context.WithTimeout(o.ctx, time.Duration(shards/3-1)*15*time.Second)
		defer cancel()
		verify := o.start("verify")
		for verify.running() {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				o.Fatalf("it has waited for each of the %d shards", shards)
			}
		}
		verify.exits(1).shows("node-1")
	})
}
