package limits

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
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
