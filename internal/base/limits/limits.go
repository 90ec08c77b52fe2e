// Package limits tells a process how much memory and how many file descriptors it may use, so that
// caches and budgets can be sized from them.
package limits

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// assumedMemory is used where the operating system does not tell.
	assumedMemory = 4 << 30
	// memoryPerCore is what the buffers, readers and compactions that run on one core may need.
	memoryPerCore = 128 << 20
)

// Memory returns the bytes that the process may use: the lowest limit of its container, or else the machine's memory.
var Memory = sync.OnceValue(func() int64 {
	machine, _ := memlimit.FromSystem()
	bytes := cmp.Or(machine, assumedMemory)
	if container, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, container)
	}
	return int64(min(bytes, throttledAbove("/proc")))
})

// Buffer returns how many bytes of data one stage of a command may hold: ample, or less if that is a large part of Memory.
// It leaves room for the other stages, and for the copies that decoding and encoding make. It lowers nothing below 16 MiB.
func Buffer(ample int64) int64 {
	const memoryPerByte = 8
	return min(ample, max(Memory(), memoryPerCore)/memoryPerByte)
}

// Descriptors returns how many files and connections the process may have open now.
func Descriptors() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	return int(min(limit.Cur, math.MaxInt32))
}

// CheckDescriptors fails if the limit on open files is too low for a server process. Its databases, its connections
// and the runtime each need some, and Pebble ends the process if it cannot make one of its own files.
func CheckDescriptors() error {
	const fewest = 128
	if have := Descriptors(); have < fewest {
		return fmt.Errorf("the limit on open files is %d, and serving needs at least %d; raise it with `ulimit -n`, or LimitNOFILE under systemd", have, fewest)
	}
	return nil
}

// FitRuntime keeps a process within Memory. Most buffers and worker pools are sized by
// Cores, so it lowers that to the number of cores that the memory can feed. It also has the garbage
// collector hold Go's heap to half of the memory, unless GOMEMLIMIT is set. The other half is for
// Pebble's caches, which lie outside that heap, and for the page cache. Unless GOGC is set, it also keeps
// large buffers from being matched by as much garbage.
func FitRuntime() {
	fitMemory()
	if os.Getenv("GOGC") == "" {
		paceCollector(0)
	}
}

// Assume makes Memory return bytes, and fits the runtime to that. It is for a process that has yet to size anything.
func Assume(bytes int64) {
	Memory = func() int64 { return bytes }
	fitMemory()
}

func fitMemory() {
	if cores := usableCores(Memory()); cores < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cores)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(Memory() / 2)
	}
}

func usableCores(memory int64) int { return int(max(memory/memoryPerCore, 1)) }

// spareThreads is how far AddSpareThreads has raised GOMAXPROCS.
var spareThreads int

// Cores returns how many cores the process should keep busy. Worker pools and buffers are sized by it.
func Cores() int { return runtime.GOMAXPROCS(0) - spareThreads }

// AddSpareThreads lets Go run on a few more threads than there are cores. A goroutine that waits for a disk keeps its
// thread's place until the runtime notices, which can take milliseconds, and with no spare the core idles meanwhile.
// It does nothing if a quota, the memory or GOMAXPROCS holds the process to fewer cores than it sees. Call it before anything is sized.
func AddSpareThreads() {
	const spare = 2
	if cores := runtime.GOMAXPROCS(0); cores == runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
		spareThreads = spare
		runtime.GOMAXPROCS(cores + spare)
	}
}

// CoresBusy reports whether more goroutines wait for a core at this moment than there are cores.
func CoresBusy() bool {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return runnable[0].Value.Uint64() > uint64(Cores())
}
