package limits

import (
	"io/fs"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"testing/fstest"
)

func TestASmallContainerGetsFewCoresAndASmallHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	memory, cores, heap := Memory, runtime.GOMAXPROCS(32), debug.SetMemoryLimit(-1)
	defer func() { Memory = memory; runtime.GOMAXPROCS(cores); debug.SetMemoryLimit(heap) }()
	Memory = func() int64 { return 256 << 20 }
	FitRuntime()
	if cores, heap := runtime.GOMAXPROCS(0), debug.SetMemoryLimit(-1); cores != 2 || heap != 128<<20 {
		t.Errorf("256 MiB give %d cores and a heap of %d bytes", cores, heap)
	}
}

func TestDescriptorsFollowsTheLimit(t *testing.T) {
	var before syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before) }()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 200, Max: before.Max}); err != nil || Descriptors() != 200 {
		t.Errorf("a limit of 200 gives %d descriptors: %v", Descriptors(), err)
	}
}

func TestTheLowestMemoryHighOfAnyAncestorCounts(t *testing.T) {
	for _, c := range []struct {
		root, group string
		want        uint64
	}{
		{"/", "/slice/unit", 2000},
		{"/", "/slice/tight", 1000},
		{"/", "/", 3000},
		{"/pod", "/pod/slice/unit", 2000},
		{"/pod", "/elsewhere", math.MaxUint64},
	} {
		dir := t.TempDir()
		err := os.CopyFS(dir, fstest.MapFS{
			"self":                           {Data: []byte("7"), Mode: fs.ModeSymlink},
			"7/cgroup":                       {Data: []byte("3:cpu:/slice/tight\n0::" + c.group + "\n")},
			"7/mountinfo":                    {Data: []byte("30 20 0:26 " + c.root + " " + dir + "/groups rw - cgroup2 cgroup2 rw\n")},
			"groups/memory.high":             {Data: []byte("3000\n")},
			"groups/slice/memory.high":       {Data: []byte("2000\n")},
			"groups/slice/unit/memory.high":  {Data: []byte("max\n")},
			"groups/slice/tight/memory.high": {Data: []byte("1000\n")},
		})
		if got := throttledAbove(dir); err != nil || got != c.want {
			t.Errorf("%+v gives %d: %v", c, got, err)
		}
	}
}

func TestBuffersDoNotDoubleTheHeap(t *testing.T) {
	for _, c := range []struct {
		live, scanned uint64
		want          int
	}{{0, 0, 100}, {leastGarbage, 1 << 20, 100}, {1 << 30, 512 << 20, 100}, {4 * leastGarbage, 1 << 20, 25}, {8 << 30, 1 << 20, 10}, {4 << 30, 4 << 30, 50}} {
		if got := growthPercent(c.live, c.scanned); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}

func TestSpareThreadsDoNotCountAsCores(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	cores := runtime.NumCPU()
	before := runtime.GOMAXPROCS(cores)
	defer func() { spareThreads = 0; runtime.GOMAXPROCS(before) }()
	AddSpareThreads()
	if threads := runtime.GOMAXPROCS(0); threads <= cores || Cores() != cores {
		t.Errorf("%d cores give %d threads, and count as %d", cores, threads, Cores())
	}
}
