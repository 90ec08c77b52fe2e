package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/cli"
	"github.com/longshore-db/longshore/internal/process/local"
)

// memoryVariable makes the test program act as longshore in a container of so many bytes.
// Nothing enforces that limit, so a test sees how far it is passed.
const memoryVariable = "LONGSHORE_E2E_MEMORY"

// runWithMemory runs the command line, and then prints the process's status, which has its peak memory.
func runWithMemory(memory string) error {
	bytes, err := strconv.ParseInt(memory, 10, 64)
	if err != nil {
		return err
	}
	limits.Memory = func() int64 { return bytes }
	if code := cli.Main(); code != 0 {
		return fmt.Errorf("exit status %d", code)
	}
	status, err := os.ReadFile("/proc/self/status")
	fmt.Fprintf(os.Stderr, "%s", status)
	return err
}

// newMeasuringOperator is newOperator for a test that measures memory.
func newMeasuringOperator(t *testing.T) *operator {
	info, _ := debug.ReadBuildInfo()
	if runtime.GOOS != "linux" || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("reads /proc, and the race detector would multiply what it finds")
	}
	return newOperator(t)
}

// limitMemory changes a longshore command that has not started, so that it takes bytes for its limit.
func (o *operator) limitMemory(cmd *exec.Cmd, bytes int) {
	self, err := os.Executable()
	o.must(err)
	cmd.Path, cmd.Env = self, append(cmd.Environ(), fmt.Sprint(memoryVariable, "=", bytes))
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// peakIn returns the peak memory in a process's status from /proc.
func (o *operator) peakIn(status []byte) int {
	o.Helper()
	kib, err := strconv.Atoi(string(peakMemory.FindSubmatch(status)[1]))
	o.must(err)
	return kib << 10
}

// checkPeak checks the peak memory in a process's status from /proc.
func (o *operator) checkPeak(name string, status []byte, most int) {
	o.Helper()
	peak := o.peakIn(status)
	if o.Logf("%s peaked at %d MiB", name, peak>>20); peak > most {
		o.Errorf("%s may take %d MiB", name, most>>20)
	}
}

// upWithMemory starts three nodes, and their coordinators, that take limit for their memory.
func (o *operator) upWithMemory(limit int) {
	cluster, err := local.Open(o.dir, local.Options{Nodes: 3, Binary: binary, Launch: func(_ local.Process, cmd *exec.Cmd) { o.limitMemory(cmd, limit) }})
	o.must(err)
	ctx, cancel := context.WithTimeout(o.ctx, testTimeout)
	defer cancel()
	o.must(cluster.Up(ctx))
}

// peaks returns the peak memory of each of the cluster's processes, all of which must be running.
func (o *operator) peaks() map[string]int {
	o.Helper()
	cluster, peaks := o.processes(), map[string]int{}
	for _, p := range cluster.Processes() {
		pid, err := cluster.Pid(p.Name)
		o.must(err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		o.must(unless(peakMemory.Match(status), "%s has ended: %v", p.Name, err))
		peaks[p.Name] = o.peakIn(status)
	}
	return peaks
}

func (o *operator) requirePeaks(most int, after string) {
	o.Helper()
	for name, peak := range o.peaks() {
		o.must(unless(peak <= most, "after %s, %s had taken %d MiB of %d", after, name, peak>>20, most>>20))
	}
}

func (o *operator) logPeaks() {
	for name, peak := range o.peaks() {
		o.Logf("%s peaked at %d MiB", name, peak>>20)
	}
}

// checkLargeWrites has eight writers put the largest values, and checks each node's peak memory.
func (o *operator) checkLargeWrites(rounds, most int) {
	o.run("table", "create", "t")
	c, value := o.client(), make([]byte, backup.MaxValue)
	_, _ = rand.Read(value) // it never fails
	var writers errgroup.Group
	writers.SetLimit(8)
	for i := range 8 * rounds {
		writers.Go(func() error { return c.Put(o.ctx, "t", fmt.Append(nil, i), value) })
	}
	o.must(writers.Wait())
	o.logPeaks()
	o.requirePeaks(most, "the writes")
}

func TestABurstOfLargeWritesStaysNearTheBudget(t *testing.T) {
	const budget = 128 * mib // the largest, which eight values fill
	o := newMeasuringOperator(t)
	o.up(3)
	o.checkLargeWrites(1, 4*budget)
}

func TestLargeWritesStayWithinASmallNodesMemory(t *testing.T) {
	const limit = 512 * mib
	o := newMeasuringOperator(t)
	o.upWithMemory(limit)
	o.checkLargeWrites(4, limit)
}

func TestCommandsStayWithinASmallContainersMemory(t *testing.T) {
	const limit = 256 * mib
	o := newMeasuringOperator(t)
	pairs, values := map[string]string{}, noise(1, mib)
	for i := range 4000 {
		pairs[fmt.Sprintf("%04d", i)] = values[i%16*mib/16:][:mib/16]
	}
	to := filepath.Join(o.work, "b")
	for _, args := range [][]string{
		{"import", o.writeLines(contents{"t": pairs}), "--to", to, "--file-size", "1GiB", "--temp-dir", o.work},
		{"inspect", to, "--check"},
	} {
		cmd := exec.CommandContext(o.ctx, binary, args...)
		o.limitMemory(cmd, limit)
		output, err := cmd.CombinedOutput()
		o.must(unless(err == nil, "%s: %v: %s", args[0], err, output))
		o.checkPeak(args[0], output, limit)
	}
}
