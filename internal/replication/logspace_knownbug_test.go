package replication

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestPutsWaitWhileDeletedEntriesCannotBeCompacted(t *testing.T) {
	const disk, value = 8 << 20, 64 << 10
	c := three(t, 3, realDisk)
	p := c.process("a")
	p.loops.Go(func() {
		p.host.limitLogs(t.Context(), func() int64 { return disk }, func(ctx context.Context, _ int64) error {
			<-ctx.Done()
			return ctx.Err()
		})
	})
	noise := make([]byte, value)
	random := rand.NewChaCha8([32]byte{})
	for range 2 * disk / value {
		_, _ = random.Read(noise) // it never fails
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_ = c.tryPropose(ctx, putCommand(2, string(noise)), 2) // holding it back is right
		cancel()
		if used := p.logs.Metrics().DiskSpaceUsage(); used > disk {
			knownbug.Expect(t, "Large puts can still fill a very small volume", "the log database takes",
				fmt.Errorf("the log database takes %d bytes of a disk of %d", used, disk))
		}
	}
}
