package limits

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// A SpareMeter measures how much more processor time the process could have used. The zero value is ready to use.
type SpareMeter struct{ last processorTimes }

// processorTimes are the counters at one moment.
type processorTimes struct {
	at        time.Time
	idle, all float64 // seconds, of the cores that the process may run on
	cores     int
	own       float64 // seconds that the process has used
	quota     float64 // in cores; infinite without one
}

// Read returns the share of the process's cores that has been left over since the last call. Other programs, the kernel and a virtual
// machine's host all take from it. It reports false for the first call, and where the operating system does not tell.
func (m *SpareMeter) Read() (share float64, ok bool) {
	was := m.last
	m.last = readProcessorTimes("/proc", ownQuotaFolders())
	return m.last.spareSince(was, Cores())
}

func (now processorTimes) spareSince(was processorTimes, cores int) (share float64, ok bool) {
	seconds := now.at.Sub(was.at).Seconds()
	if was.all == 0 || now.all <= was.all || now.cores != was.cores || seconds <= 0 {
		return 0, false
	}
	idle := (now.idle - was.idle) / (now.all - was.all) * float64(now.cores)
	allowed := min(now.quota, float64(cores))
	return max(min(idle, allowed-(now.own-was.own)/seconds), 0) / allowed, true
}

var ownQuotaFolders = sync.OnceValue(func() []string { return cgroupFolders("/proc", "cpu") })

// readProcessorTimes returns zeros if procfs, which is mounted at proc, cannot be read. cgroups are the folders that may hold a quota.
func readProcessorTimes(proc string, cgroups []string) processorTimes {
	fs, err := procfs.NewFS(proc)
	if err != nil {
		return processorTimes{}
	}
	self, err := fs.Self()
	if err != nil {
		return processorTimes{}
	}
	machine, _ := fs.Stat() // what cannot be read counts nothing
	status, _ := self.NewStatus()
	stat, _ := self.Stat()
	times := processorTimes{at: time.Now(), own: stat.CPUTime(), quota: math.Inf(1)}
	for _, core := range status.CpusAllowedList {
		if c, online := machine.CPU[int64(core)]; online {
			times.idle += c.Idle + c.Iowait
			times.all += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			times.cores++
		}
	}
	for _, dir := range cgroups {
		times.quota = min(times.quota, quotaIn(dir))
	}
	return times
}

// quotaIn returns the cores that a cgroup of either version may use, or infinity.
func quotaIn(dir string) float64 {
	var fields []string
	for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // a missing file sets no limit, like "max" and -1
		fields = append(fields, strings.Fields(string(text))...)
	}
	if len(fields) == 2 {
		quota, _ := strconv.ParseFloat(fields[0], 64)
		period, _ := strconv.ParseFloat(fields[1], 64)
		if quota > 0 && period > 0 {
			return quota / period
		}
	}
	return math.Inf(1)
}
