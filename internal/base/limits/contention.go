package limits

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// contentionSpan is the least time over which waits are measured.
	contentionSpan = 3 * time.Second
	// A process is short of cores if, on average, this many of its threads for each core are ready to run and cannot.
	waitingThreads = 0.5
)

// Contention tells whether the process is short of cores, whoever uses them up: itself, the kernel's networking, other
// programs or a quota. Its zero value is ready for use.
type Contention struct {
	mu     sync.Mutex
	at     time.Time
	waited time.Duration // by all threads, until then
	short  bool
}

// Short reports whether the process has lately been short of cores. It is false where the system does not say.
func (c *Contention) Short() bool { return c.measure(time.Now(), Cores(), timeWaited) }

func (c *Contention) measure(now time.Time, cores int, total func() time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if elapsed := now.Sub(c.at); elapsed >= contentionSpan {
		waited := total()
		c.short = (waited - c.waited).Seconds() > waitingThreads*float64(cores)*elapsed.Seconds()
		c.at, c.waited = now, waited
	}
	return c.short
}

// timeWaited returns for how long the process's threads have been ready to run without a core.
func timeWaited() (sum time.Duration) {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	threads, _ := procfs.AllThreads(self.PID) // what cannot be read lists nothing
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			sum += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return sum
}
