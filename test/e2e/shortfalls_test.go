package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/powercut"
)

func TestDeletesFreeSpaceWhenWhatIsLeftOfAFileDoesNotFit(t *testing.T) {
	const size = 200 * mib
	o := newOperator(t)
	pairs := map[string]string{}
	for i := range 160 {
		pairs[fmt.Sprintf("k%03d", i)] = string(incompressible(256 << 10))
	}
	s := o.importData("b", contents{"t": pairs}, "--file-size", "64MiB")
	o.upOnSmallDisks(size, nodeNames(3)...)
	o.restore(s.url, "--shard-size", "64MiB")
	for _, name := range nodeNames(3) {
		o.must(powercut.FillTo(filepath.Join(o.dir, name), size, size*97/100))
	}
	o.awaitFullNode()
	c := o.client()
	for i := range 160 {
		if i%5 > 1 { // 24 MiB go, and 16 stay
			o.must(c.Delete(o.ctx, "t", fmt.Appendf(nil, "k%03d", i)))
		}
	}
	err := o.poll(15*time.Second, func() error { return c.Put(o.ctx, "t", []byte("k"), []byte("v")) })
	knownbug.Expect(t, "Deletes free no space on a small full disk while the rest of a file does not fit", "disk full", err)
}
