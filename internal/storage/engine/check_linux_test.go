package engine

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// whollyCached reports whether the system's cache has every page of a file.
func whollyCached(t *testing.T, file *os.File) bool {
	mapped := must(unix.Mmap(int(file.Fd()), 0, int(must(file.Stat()).Size()), unix.PROT_READ, unix.MAP_SHARED))
	defer func() { check(t, unix.Munmap(mapped)) }()
	pages := make([]byte, (len(mapped)+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Skipf("the system does not say what it has cached: %v", errno)
	}
	return !slices.ContainsFunc(pages, func(page byte) bool { return page&1 == 0 })
}

func TestCheckReadsPastTheSystemsCache(t *testing.T) {
	for pattern, rewritten := range map[string]bool{packDir + "/*" + packSuffix: false, dataDir + "/*.sst": true} {
		cfg := testConfig(vfs.Default)
		cfg.Dir = t.TempDir()
		e := open(t, cfg)
		check(t, e.Sweep())
		if lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 8000, 1000)); rewritten {
			check(t, lease.rewrite(lease.Span()))
		}
		path := must(filepath.Glob(filepath.Join(cfg.Dir, pattern)))[0]
		file := must(os.Open(path))
		t.Cleanup(func() { check(t, file.Close()) })
		if dropCached(file.Fd(), 0, 0); whollyCached(t, file) {
			t.Skip("this file system keeps its files in memory")
		}
		must(os.ReadFile(path))
		cached := sync.OnceValue(func() bool { return whollyCached(t, file) })
		if checkAll(t, e, func(context.Context, int) error { cached(); return nil }); cached() {
			t.Errorf("%s was all in the cache when its check began", pattern)
		}
		must(os.ReadFile(path))
		if check(t, e.Uncache(t.Context(), keys.TableSpan(1))); whollyCached(t, file) {
			t.Errorf("%s is still all in the cache", pattern)
		}
	}
}
