package bench

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/process/local"
)

const diskInterval = time.Second

// cost is what one process has used since it started.
type cost struct {
	cpu     float64 // seconds
	peak    uint64  // resident bytes
	written uint64  // to disk
	// These count all reads, also of sockets and of the page cache.
	readCalls, readBytes uint64
}

func readCost(pid int) (c cost, ok bool) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return c, false
	}
	stat, statErr := p.Stat()
	status, statusErr := p.NewStatus()
	io, _ := p.IO() // not every kernel counts it
	return cost{stat.CPUTime(), status.VmHWM, io.WriteBytes, io.SyscR, io.RChar}, statErr == nil && statusErr == nil
}

// usage remembers the last cost read of each process, so that a killed one still counts.
type usage struct {
	mu    sync.Mutex
	costs map[string]cost
}

// reading is what has been used up to one moment.
type reading struct {
	costs        map[string]cost
	lab, machine float64 // CPU seconds of the benchmark's own processes, and of everything
}

func (r *run) readProcess(name string) {
	pid, _ := r.Cluster.Pid(name)
	if c, ok := readCost(pid); ok {
		r.usage.mu.Lock()
		defer r.usage.mu.Unlock()
		r.usage.costs[name] = c
	}
}

func (r *run) readUsage() (now reading) {
	for _, p := range r.Cluster.Processes() {
		r.readProcess(p.Name)
	}
	for _, pid := range append([]int{os.Getpid()}, r.Relays()...) {
		c, _ := readCost(pid)
		now.lab += c.cpu
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		all := stat.CPUTotal
		now.machine = all.User + all.Nice + all.System + all.IRQ + all.SoftIRQ + all.Steal
	}
	r.usage.mu.Lock()
	defer r.usage.mu.Unlock()
	now.costs = maps.Clone(r.usage.costs)
	return now
}

// spent is the cost of some processes between two readings.
type spent struct {
	cpu, mostCPU float64
	peak         float64
	written      float64
}

func between(before, after reading, processes []local.Process) (s spent) {
	for _, p := range processes {
		from, to := before.costs[p.Name], after.costs[p.Name]
		s.cpu += to.cpu - from.cpu
		s.mostCPU = max(s.mostCPU, to.cpu-from.cpu)
		s.peak = max(s.peak, float64(to.peak))
		s.written += float64(to.written) - float64(from.written)
	}
	return s
}

func (r *run) recordUsage(before, after reading) {
	nodes, coordinators := between(before, after, r.Cluster.Nodes()), between(before, after, r.Cluster.Coordinators())
	r.CPUSecondsPerGB = (nodes.cpu + coordinators.cpu) / (r.scenario.copies() * float64(r.Bytes) / gb)
	r.set(nodePeakMB, nodes.peak/mb)
	r.set(coordinatorPeakMB, coordinators.peak/mb)
	r.set(coordinatorCores, coordinators.mostCPU/r.Seconds)
	r.set("cluster_cores", (nodes.cpu+coordinators.cpu)/r.Seconds)
	r.set("lab_cores", (after.lab-before.lab)/r.Seconds)
	r.set("machine_busy_share", (after.machine-before.machine)/r.Seconds/float64(runtime.NumCPU()))
	r.set("disk_mb_per_second", (nodes.written+coordinators.written)/mb/r.Seconds)
}

// watchDisk samples the space that the nodes take, until stop is called to record its peak.
func (r *run) watchDisk() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	peak := make(chan int64)
	go func() {
		most := r.diskUsed()
		for parallel.Sleep(ctx, diskInterval) {
			most = max(most, r.diskUsed())
		}
		peak <- most
	}()
	return sync.OnceFunc(func() {
		cancel()
		r.set(peakDiskRatio, float64(<-peak)/float64(replicas*r.Bytes))
	})
}

// diskUsed counts the blocks of the nodes' files, once each however many names they have.
func (r *run) diskUsed() (bytes int64) {
	const blockSize = 512
	seen := map[uint64]bool{}
	for _, node := range r.Cluster.Nodes() {
		// Files come and go during the walk, so errors are expected.
		_ = filepath.WalkDir(r.Cluster.DataDir(node.Name), func(path string, _ fs.DirEntry, _ error) error {
			var stat unix.Stat_t
			if unix.Lstat(path, &stat) == nil && !seen[stat.Ino] {
				seen[stat.Ino] = true
				bytes += stat.Blocks * blockSize
			}
			return nil
		})
	}
	return bytes
}
