package engine

import (
	"bytes"
	"errors"
	"maps"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// faultyCuts applies a fault to the reads that Pebble makes to cut a table.
type faultyCuts struct {
	vfs.FS
	fault func(read []byte) error
}

func (f faultyCuts) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return faultyCutFile{file, f.fault}, nil
}

type faultyCutFile struct {
	vfs.File
	fault func(read []byte) error
}

func (f faultyCutFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	// Only data blocks are this long here.
	if err == nil && len(p) > cutValueSize && bytes.Contains(debug.Stack(), []byte("exciseTable")) {
		if err := f.fault(p); err != nil {
			return 0, err
		}
	}
	return n, err
}

// cutValueSize is too much for the block cache of these tests, so every seek reads.
const cutValueSize = 600 << 10

func TestAFailedReadInACutRemovesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	at := func(i int) []byte { return keys.Encode(1, userKey(i)) }
	all, middle := keys.TableSpan(1), keys.Span{Start: at(1), End: at(2)}
	data := randomTables(1, 1, 1, 3, cutValueSize)
	sides := maps.Clone(data)
	sides.replace(middle, nil)
	put := func(l *Lease, pairs contents) {
		for key, value := range pairs {
			must(0, l.Put([]byte(key), []byte(value)))
		}
		must(0, errors.Join(l.engine.SyncData(), l.engine.Compact(t.Context())))
	}
	attach := func(l *Lease, pairs contents) error { return l.Attach(newPack(l.engine, pairs, 1000)) }
	install := func(l *Lease) error {
		var stream bytes.Buffer
		must(0, must(l.View()).Stream(t.Context(), &stream))
		return l.Install(must(l.engine.Stage(t.Context(), &stream, space.Loads)))
	}
	cuts := map[string]struct {
		before, after contents
		attached      bool
		cut           func(*Lease) error
	}{
		"release":                     {data, sides, false, (*Lease).Release},
		"release in an attached file": {data, sides, true, (*Lease).Release},
		"install":                     {data, data, false, install},
		"rewrite":                     {data, data, false, func(l *Lease) error { return l.rewrite(middle) }},
		"split by a load": {sides, data, false, func(l *Lease) error {
			l.untouched.Store(true)
			return attach(l, data.within(middle))
		}},
	}
	for name, c := range cuts {
		for _, fault := range []string{"one error", "lasting errors", "a changed byte"} {
			t.Run(name+", "+fault, func(t *testing.T) {
				t.Parallel()
				var struck atomic.Int64
				disk := watchCrashes(vfs.NewCrashableMem())
				cfg := testConfig(faultyCuts{disk, func(read []byte) error {
					if first := struck.Add(1) == 1; strings.Contains(fault, "byte") {
						read[0] ^= 1
					} else if first || fault == "lasting errors" {
						return syscall.EIO
					}
					return nil
				}})
				cfg.CacheSize = 1 << 10
				e := must(Open(cfg))
				left := must(e.Claim(all))
				if c.attached {
					check(t, attach(left, c.before))
				} else {
					put(left, c.before)
				}
				lease := must(left.Split(middle.Start))
				must(lease.Split(middle.End))
				stopped := func() (stopped bool) {
					defer func() { _, stopped = recover().(fatalError) }()
					check(t, c.cut(lease))
					return false
				}()
				want := c.before
				if !stopped { // or else it cannot be closed
					want = c.after
					check(t, e.Close())
				}
				disk.mu.Lock()
				image := disk.killed()
				disk.mu.Unlock()
				expect(t, must(open(t, testConfig(image)).Claim(all)), want)
				if struck.Load() == 0 || stopped == (fault == "one error") {
					t.Fatalf("%d reads were struck, and the process stopped: %t", struck.Load(), stopped)
				}
				if stopped && name == "release" && fault == "lasting errors" { // one case stands for all
					knownbug.Expect(t, "A read that fails just as a file is divided stops the process", "stopped", errors.New("the process stopped"))
				}
			})
		}
	}
}
