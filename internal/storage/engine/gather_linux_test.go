package engine

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// openGathering opens an engine on a real disk, and skips the test if that cannot take gathered files.
func openGathering(t *testing.T, fs vfs.FS) *Engine {
	cfg := testConfig(fs)
	cfg.Dir = t.TempDir()
	e := open(t, cfg)
	check(t, e.Sweep())
	pack := must(e.CreatePack(space.Loads, leastAllocated))
	defer pack.Close()
	if !pack.parts[0].gathers() {
		t.Skip("the temporary folder's file system does not allocate blocks")
	}
	return e
}

// gather writes a file of size bytes as a download does. It is cut short where data ends.
func gather(p *Pack, data []byte, offset, size int64) {
	body := bytes.NewReader(data)
	if n, err := p.Gather(offset, size, func(room []byte) (int, error) { return io.ReadFull(body, room) }); err == nil && n < size {
		must(p.WriteAt(data[n:], offset+n))
	}
}

func randomBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

func pathOf(p *Pack) string { return p.engine.packs.path(p.parts[0].file.id) }

// cachedBytes returns how much of a file is in the page cache.
func cachedBytes(path string) int {
	f := must(os.Open(path))
	defer f.Close()
	mapped := must(unix.Mmap(int(f.Fd()), 0, int(must(f.Stat()).Size()), unix.PROT_READ, unix.MAP_SHARED))
	defer func() { must(0, unix.Munmap(mapped)) }()
	pages := make([]byte, (len(mapped)-1)/os.Getpagesize()+1)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		panic(errno)
	}
	return len(slices.DeleteFunc(pages, func(state byte) bool { return state&1 == 0 })) * os.Getpagesize()
}

func TestAPackHasTheLastBytesWrittenHoweverTheyCame(t *testing.T) {
	e := openGathering(t, vfs.Default)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		want := randomBytes(random, 3*slotSize+random.IntN(2*slotSize))
		pack := must(e.CreatePack(space.Loads, int64(len(want))))
		var files sync.WaitGroup
		for start := 0; start < len(want); {
			at, data := int64(start), want[start:min(start+1+random.IntN(1<<(10+random.IntN(12))), len(want))]
			random, size := rand.New(rand.NewPCG(seed, uint64(start))), int64(len(data))
			start += len(data)
			files.Go(func() {
				for random.IntN(3) == 0 { // wrong bytes, or too few
					gather(pack, randomBytes(random, len(data)-random.IntN(2)*random.IntN(len(data))), at, size)
				}
				if seed%2 == 0 && random.IntN(4) == 0 {
					must(pack.WriteAt(data, at))
				} else {
					gather(pack, data, at, size)
				}
				if seed%3 == 0 && random.IntN(4) == 0 {
					if must(0, pack.Sync()); !bytes.Equal(must(os.ReadFile(pathOf(pack)))[at:at+size], data) {
						t.Errorf("seed %d: after a sync, the file lacks the bytes at %d", seed, at)
					}
				}
				for _, from := range []int64{max(size-100, 0), 0} {
					got := make([]byte, size-from)
					if must(pack.ReadAt(got, at+from)); !bytes.Equal(got, data[from:]) {
						t.Errorf("seed %d: the bytes at %d read back wrong", seed, at+from)
					}
				}
			})
		}
		files.Wait()
		check(t, pack.Sync())
		for _, source := range []string{"cache", "disk"} {
			if got := must(os.ReadFile(pathOf(pack))); !bytes.Equal(got[:len(want)], want) {
				t.Errorf("seed %d: the %s has other bytes", seed, source)
			}
			f := must(os.Open(pathOf(pack)))
			dropCached(f.Fd(), 0, 0)
			check(t, f.Close())
		}
		check(t, pack.Close())
	}
}

func TestGatheredFilesAreAttachedWithNoPageInTheCache(t *testing.T) {
	e := openGathering(t, vfs.Default)
	data := randomTables(1, 1, 3, 1010, 1000)
	packed, files := backupFiles(data, 100)
	pack := must(e.CreatePack(space.Loads, int64(len(packed))))
	defer pack.Close()
	for _, f := range slices.Backward(files) {
		gather(pack, packed[f.Offset:][:f.Size], f.Offset, f.Size)
	}
	lease := must(e.Claim(keys.Span{Start: keys.TableSpan(1).Start, End: keys.TableSpan(3).End}))
	check(t, lease.Attach(pack, files))
	eventually(t, "Pebble has opened each file", func() bool { return e.packs.tails.bytes.Load() == int64(len(files))*shortTail })
	if cached := cachedBytes(pathOf(pack)); cached > 0 {
		t.Errorf("%d of %d bytes are in the page cache", cached, len(packed))
	}
	expect(t, lease, data)
}

func TestGatheringTakesBoundedMemoryAndGivesItBack(t *testing.T) {
	e := openGathering(t, vfs.Default)
	slots := mostGathered() + 2
	if slots > 100 {
		e.packs.gathered.Add(slots - 100)
		defer e.packs.gathered.Add(100 - slots)
		slots = 100
	}
	before, pack := e.packs.gathered.Load(), must(e.CreatePack(space.Loads, slots*slotSize))
	for i := range slots {
		gather(pack, []byte("file"), i*slotSize, 4)
	}
	if held := e.packs.gathered.Load(); held != mostGathered() {
		t.Errorf("%d slots are gathered, want %d", held, mostGathered())
	}
	if check(t, pack.Close()); e.packs.gathered.Load() != before {
		t.Errorf("a closed pack holds %d slots", e.packs.gathered.Load()-before)
	}
}

func TestOnlyPebbleReadsTheTailsOfAClosedPackAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &packStore{fs: vfs.Default}
		s.tails.keep(1, tail{96, []byte("tail")})
		s.tails.close(1)
		x, got := extent{1, 50, 50}, make([]byte, 4)
		pebble, _, err := s.ReadObject(t.Context(), x.name())
		check(t, err)
		if err := pebble.ReadAt(t.Context(), got, 46); err != nil || string(got) != "tail" {
			t.Errorf("Pebble reads %q: %v", got, err)
		}
		if err := (extentReader{s, x}).ReadAt(t.Context(), got, 46); err == nil {
			t.Error("a check has read the tail from memory")
		}
		if time.Sleep(2 * lingerTime); s.tails.bytes.Load() != 0 {
			t.Error("the tail stays for good")
		}
	})
}

func TestAFailedWriteOfGatheredFilesFailsTheSync(t *testing.T) {
	failing := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.EDQUOT
		}
		return nil
	})
	e := openGathering(t, errorfs.Wrap(vfs.Default, failing))
	for _, size := range []int64{100, slotSize} {
		pack := must(e.CreatePack(space.Loads, leastAllocated))
		gather(pack, make([]byte, size), 0, size)
		if err := pack.Sync(); !errors.Is(err, syscall.EDQUOT) {
			t.Errorf("after a file of %d bytes, the sync gives %v", size, err)
		}
		check(t, pack.Close())
	}
}

func TestLaterPacksReuseThePagesOfCoolOnes(t *testing.T) {
	const size = 4 * recycleStep
	e := openGathering(t, vfs.Default)
	e.packs.keptCached = size
	var packs []*Pack
	for i := range 4 {
		pack := must(e.CreatePack(space.Loads, size))
		defer pack.Close()
		must(pack.WriteAt(make([]byte, size), 0))
		if check(t, pack.Sync()); i > 0 {
			pack.Cool()
		}
		packs = append(packs, pack)
	}
	// The kernel may evict more, and may keep a few pages that are in use.
	if cached := cachedBytes(pathOf(packs[1])); cached > size/2 {
		t.Errorf("the oldest cool pack has %d of %d bytes in the page cache", cached, size)
	}
	if spent := e.packs.recycler.spent; len(spent) != 2 || spent[0] != (extent{packs[2].parts[0].file.id, 0, size}) {
		t.Errorf("%v are left to recycle, want the last two packs", spent)
	}
}
