package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
)

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

func TestABurstOfLargeWritesStaysNearTheBudget(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	const budget = 128 << 20 // the largest
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "t")
	c, value := o.client(), make([]byte, backup.MaxValue)
	_, _ = rand.Read(value) // it never fails
	var writers errgroup.Group
	for i := range budget / backup.MaxValue {
		writers.Go(func() error { return c.Put(o.ctx, "t", fmt.Append(nil, i), value) })
	}
	o.must(writers.Wait())
	var excess error
	for _, node := range nodeNames(3) {
		pid, err := o.processes().Pid(node)
		o.must(err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		o.must(err)
		kib, err := strconv.Atoi(string(peakMemory.FindSubmatch(status)[1]))
		o.must(err)
		if kib<<10 > 4*budget {
			excess = fmt.Errorf("one budget's worth of writes took %s to %d MiB", node, kib>>10)
		}
	}
	knownbug.Expect(t, "Writes of large values can take a node's memory far past its budget for requests", "worth of writes took", excess)
}
