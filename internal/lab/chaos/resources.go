package chaos

import (
	"context"
	"debug/buildinfo"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/powercut"
)

const (
	// maxMemory bounds each process's peak resident size. The run's data is far too little to excuse more.
	maxMemory = 512 << 20
	// The race detector multiplies a program's memory by up to this much.
	raceMemoryFactor = 10

	// clientFill is the percentage that no small disk may pass while clients write to it.
	clientFill  = 98
	noFillLimit = 100

	resourceInterval = 200 * time.Millisecond
)

// Peaks are the most that any one process used.
type Peaks struct {
	MemoryMB    int64 `json:"peak_memory_mb"`
	DiskPercent int64 `json:"peak_disk_percent"` // of a small disk, unless the lab filled it
}

// memoryLimit returns the bound on memory for the processes of a program. An empty path is this executable.
func memoryLimit(program string) uint64 {
	info, _ := debug.ReadBuildInfo()
	if program != "" {
		info, _ = buildinfo.ReadFile(program) // A script has none.
	}
	if info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return raceMemoryFactor * maxMemory
	}
	return maxMemory
}

// watchResources records the first process that passes the bound on memory, and the first that passes
// the bound on its disk. It returns the peaks when ctx ends.
func (n *nemesis) watchResources(ctx context.Context, memoryLimit uint64) (peaks Peaks) {
	const mb = 1_000_000
	var memoryFailed, diskFailed bool
	for parallel.Sleep(ctx, resourceInterval) {
		for _, p := range n.Processes() {
			pid, _ := n.Pid(p.Name)
			memory := peakMemory(pid)
			peaks.MemoryMB = max(peaks.MemoryMB, int64(memory/mb))
			if memory > memoryLimit && !memoryFailed {
				memoryFailed = true
				n.record.Addf(history.Failed, "P8: %s has used %d MB of memory", p.Name, memory/mb)
			}

			limit := n.mostFill.Load()
			size, used := powercut.Usage(n.DataDir(p.Name))
			if size == 0 || limit == noFillLimit || limit != n.mostFill.Load() {
				continue
			}
			percent := 100 * used / size
			peaks.DiskPercent = max(peaks.DiskPercent, percent)
			if percent >= limit && !diskFailed {
				diskFailed = true
				n.record.Addf(history.Failed, "P9: %s has filled its disk to %d%%, and must stay under %d%%", p.Name, percent, limit)
			}
		}
	}
	return peaks
}

// peakMemory returns a process's peak resident bytes, or zero if it is not running.
func peakMemory(pid int) uint64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := p.NewStatus()
	return status.VmHWM
}
