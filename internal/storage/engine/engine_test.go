package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

func TestLateLoadCannotTouchTheNextOwner(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	span, key := keys.TableSpan(1), keys.Encode(1, userKey(0))
	for range 50 {
		old := must(e.Claim(span))
		pack, files := newPack(e, randomTables(1, 1, 1, 5, 10), 2)
		late := make(chan error)
		go func() { late <- old.Attach(pack, files) }()
		check(t, old.Release())
		next := must(e.Claim(span))
		check(t, next.Put(key, []byte("client")))
		if err := <-late; err != nil && !errors.Is(err, ErrReleased) {
			t.Fatal(err)
		}
		expect(t, next, contents{string(key): "client"})
		check(t, errors.Join(next.Release(), pack.Close()))
	}
}

func TestConcurrentAttachesShareAnIngest(t *testing.T) {
	t.Parallel()
	const shards = 100
	var manifestSyncs atomic.Int64
	e := openSwept(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "MANIFEST") && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			manifestSyncs.Add(1)
		}
		return nil
	})))
	data := randomTables(1, 1, shards, 3, 10)
	manifestSyncs.Store(0)

	batches := &e.externalIngests
	batches.running.Lock() // as if an earlier ingest were slow
	var attaches sync.WaitGroup
	for table := range uint64(shards) {
		span := keys.TableSpan(1 + table)
		attaches.Go(func() { load(t, e, span, data.within(span)) })
	}
	eventually(t, "all attaches wait", func() bool {
		batches.mu.Lock()
		defer batches.mu.Unlock()
		return batches.open != nil && len(batches.open.items) == shards
	})
	batches.running.Unlock()
	attaches.Wait()

	if n := manifestSyncs.Load(); n != 1 {
		t.Errorf("%d MANIFEST syncs, want 1", n)
	}
	if n := e.data.Metrics().Levels[bottomLevel].TablesCount; n != shards {
		t.Errorf("%d of %d files went to the bottom level", n, shards)
	}
	for _, lease := range e.leases.overlapping(everything) {
		expect(t, lease, data.within(lease.Span()))
	}
}

func TestReadersShareFewDescriptors(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	e.packs.mostIdle = 50
	for i := range 2 * e.packs.mostIdle {
		pack, got := must(e.CreatePack(space.Loads, smallPack+1)), []byte{0}
		must(pack.WriteAt([]byte{byte(i)}, 0))
		if must(pack.ReadAt(got, 0)); got[0] != byte(i) {
			t.Fatalf("pack %d holds %d", i, got[0])
		}
	}
	if n := e.packs.idle.Len(); n > e.packs.mostIdle {
		t.Errorf("%d packs are open for reading", n)
	}
}

func TestSmallPacksShareAFileButNoBytes(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	first, second := must(e.CreatePack(space.Loads, 3)), must(e.CreatePack(space.Loads, 3))
	must(second.WriteAt([]byte("def"), 0))
	must(first.WriteAt([]byte("abc"), 0))
	if _, err := first.WriteAt([]byte("xy"), 2); err == nil {
		t.Error("a write past the end was accepted")
	}
	got := make([]byte, 5)
	if n, err := first.ReadAt(got, 1); string(got[:n]) != "bc" || !errors.Is(err, io.EOF) {
		t.Errorf("a read past the end gave %q, %v", got[:n], err)
	}
	check(t, first.Close())
	if must(second.ReadAt(got[:3], 0)); string(got[:3]) != "def" || len(filesIn(disk, packDir, packSuffix)) != 1 {
		t.Errorf("the second pack holds %q in %v", got[:3], filesIn(disk, packDir, packSuffix))
	}
	if check(t, second.Close()); tableBytes(disk) != 0 {
		t.Error("the discarded packs' file is still there")
	}
}

func TestEachLargePartOfAPackIsAFile(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	e := openSwept(t, disk)
	data := randomTables(1, 1, 3, 2000, 200)
	packed, files := backupFiles(data, 2000)
	pack := must(e.CreatePack(space.Loads, files[0].Size, files[1].Size, files[2].Size))
	for _, f := range files {
		must(pack.WriteAt(packed[f.Offset:f.Offset+f.Size], f.Offset))
	}
	edge := files[1].Offset - 1
	if _, err := pack.WriteAt([]byte("xy"), edge); err == nil {
		t.Error("a write across two parts was accepted")
	}
	if _, err := pack.ReadAt(make([]byte, 2), edge); err == nil {
		t.Error("a read across two parts was accepted")
	}
	span := keys.TablesSpan(1, 3)
	check(t, must(e.Claim(span)).Attach(pack, files))
	check(t, pack.Close())

	disk = memdisk.Clone(disk, vfs.CrashCloneCfg{})
	lease := must(open(t, testConfig(disk)).Claim(span))
	if expect(t, lease, data); len(filesIn(disk, packDir, packSuffix)) != len(files) {
		t.Errorf("%d parts are in the files %v", len(files), filesIn(disk, packDir, packSuffix))
	}
}

func TestBadAttachesChangeNothing(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := randomTables(1, 1, 1, 10, 10)
	lease := load(t, e, keys.TableSpan(1), data)
	pack, files := newPack(e, randomTables(2, 1, 1, 10, 10), 10)
	for name, spoil := range map[string]func(*File) []File{
		"outside the lease": func(f *File) []File { f.Table++; return []File{*f} },
		"outside the pack":  func(f *File) []File { f.Offset++; return []File{*f} },
		"reversed bounds":   func(f *File) []File { f.FirstKey = []byte("z"); return []File{*f} },
		"overlapping":       func(f *File) []File { return []File{*f, *f} },
	} {
		bad := spoil(new(files[0]))
		if lease.Attach(pack, bad) == nil || lease.AttachCopy(pack, bad) == nil {
			t.Errorf("files that are %s were accepted", name)
		}
	}
	must(pack.WriteAt([]byte("junk"), 10))
	if err := lease.AttachCopy(pack, files); !errors.Is(err, ErrDamaged) {
		t.Errorf("copying a corrupt file: %v", err)
	}
	expect(t, lease, data)
}

func TestPackLivesAsLongAsItIsUsed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	data := randomTables(1, 1, 1, 10, 10)
	packed, _ := backupFiles(data, 3)
	pack, files := newPack(e, data, 3)
	lease := must(e.Claim(keys.TableSpan(1)))
	check(t, errors.Join(lease.Attach(pack, files), e.tidy(true)))

	got := make([]byte, len(packed))
	if must(pack.ReadAt(got, 0)); !bytes.Equal(got, packed) {
		t.Fatal("an attached pack reads back differently")
	}
	view := must(lease.View())
	check(t, errors.Join(pack.Close(), lease.Release(), e.tidy(true)))
	if !maps.Equal(viewContents(t, view), data) {
		t.Fatal("the view lost its data")
	}
	view.Close()
	eventually(t, "the pack is deleted", func() bool { return tableBytes(disk) == 0 })
	if _, err := pack.ReadAt(got, 0); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("reading a closed pack: %v", err)
	}
}

func TestSweepRemovesWhatNobodyClaims(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	kept := randomTables(1, 2, 1, 1, smallPack)
	load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 1, smallPack))
	load(t, e, keys.TableSpan(2), kept)
	unfinished, _ := newPack(e, kept, 1)
	check(t, errors.Join(unfinished.Sync(), e.Close()))

	e = open(t, testConfig(disk))
	lease := must(e.Claim(keys.TableSpan(2)))
	check(t, e.Sweep())
	eventually(t, "one pack is left", func() bool { return len(filesIn(disk, packDir, packSuffix)) == 1 })
	expect(t, lease, kept)
	expect(t, must(e.Claim(keys.TableSpan(1))), contents{})
}

func TestSpaceComesBackAfterDrops(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, attach := range map[string]func(*Lease, *Pack, []File) error{"pack": (*Lease).Attach, "copy": (*Lease).AttachCopy} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			e := openSwept(t, disk)
			data := randomTables(1, 1, 10, 100, 1000)
			lease := must(e.Claim(keys.TablesSpan(1, 10)))
			pack, files := newPack(e, data, 30)
			check(t, errors.Join(attach(lease, pack, files), pack.Close()))
			for table := range uint64(9) {
				check(t, lease.DropTable(2+table))
			}
			eventually(t, "only the live table's bytes are left", func() bool { return tableBytes(disk) < 150_000 })
			expect(t, lease, data.within(keys.TableSpan(1)))
		})
	}
}

func TestRewriteKeepsConcurrentWrites(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := randomTables(1, 1, 1, 100, rewriteStep/60)
	lease := load(t, e, keys.TableSpan(1), data)
	done := make(chan error, 1)
	go func() { done <- lease.rewrite(everything) }()
	for i := 0; len(done) == 0; i++ {
		key, value := keys.Encode(1, userKey(i%5000*7)), fmt.Sprint(i)
		check(t, lease.Put(key, []byte(value)))
		data[string(key)] = value
	}
	check(t, <-done)
	expect(t, lease, data)
}

func TestSpoiltStreamsAreRefused(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	var stream bytes.Buffer
	view := must(load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 3, 10)).View())
	check(t, view.Stream(t.Context(), &stream))
	for i := range stream.Len() {
		flipped := bytes.Clone(stream.Bytes())
		flipped[i] ^= 4
		for _, spoilt := range [][]byte{flipped, stream.Bytes()[:i]} {
			if _, err := e.Stage(t.Context(), bytes.NewReader(spoilt), space.Loads); err == nil {
				t.Fatalf("a stream spoilt at byte %d was accepted", i)
			}
		}
	}
	if left := filesIn(disk, stagingDir, ""); len(left) > 0 {
		t.Fatalf("refused streams left %v", left)
	}
}

func TestReleaseUpToAFilesLastKey(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := randomTables(1, 1, 1, 10, 10)
	left := load(t, e, keys.TableSpan(1), data)
	right := must(left.Split(keys.Encode(1, userKey(9))))
	check(t, left.Clear())
	expect(t, left, contents{})
	expect(t, right, data.within(right.Span()))
}

func TestMeasure(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 12_000, 993))
	right := must(lease.Split(keys.Encode(1, userKey(2000))))
	size := must(must(right.View()).Measure(t.Context(), everything))
	if size.Logical != 10_000_000 || size.Stored < 9_900_000 || size.Stored > 10_400_000 {
		t.Errorf("10 MB of random pairs measure %+v", size)
	}
	if middle := (keys.Span{Start: keys.Encode(1, userKey(6800)), End: keys.Encode(1, userKey(7200))}); !middle.Contains(size.Middle) {
		t.Errorf("the middle key is %q", size.Middle)
	}
	last := must(right.Split(keys.Encode(1, userKey(11_999))))
	if size := must(must(last.View()).Measure(t.Context(), everything)); size.Logical != 1000 || size.Middle != nil {
		t.Errorf("one pair measures %+v", size)
	}
}

func TestLargestPairsAndEmptyValues(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := contents{
		string(keys.Encode(1, []byte{0})):                          "",
		string(keys.Encode(1, bytes.Repeat([]byte{0xff}, 64<<10))): strings.Repeat("v", 16<<20),
	}
	lease := load(t, e, keys.TableSpan(1), data)
	expect(t, lease, data)
	for key, value := range data {
		check(t, lease.Put([]byte(key), []byte(value)))
	}
	var stream bytes.Buffer
	check(t, must(lease.View()).Stream(t.Context(), &stream))
	check(t, lease.Install(must(e.Stage(t.Context(), &stream, space.Loads))))
	expect(t, lease, data)
}

func TestUseAfterClose(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	lease := load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 3, 10))
	view := must(lease.View())
	check(t, e.Close())
	_, _, getErr := lease.Get(keys.Encode(1, userKey(0)))
	_, totalsErr := view.Totals(t.Context(), everything)
	for _, err := range []error{getErr, totalsErr, lease.Release(), e.SyncData()} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("got %v, want ErrClosed", err)
		}
	}
}

func TestMeasuringTheStartOfASpanStopsOnlyIfItIsLarge(t *testing.T) {
	for _, pairs := range []int{1000, 12_000} {
		lease := must(openSwept(t, vfs.NewMem()).Claim(keys.TableSpan(1)))
		noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
		for i := range pairs {
			_, _ = noise.Read(value) // never fails
			check(t, lease.Put(keys.Encode(1, userKey(i)), value))
		}
		view := must(lease.View())
		whole, start := must(view.Measure(t.Context(), view.Span())).Size, must(view.MeasureStart(t.Context(), view.Span()))
		view.Close()
		if whole.Stored < exactLength && start != whole || whole.Stored > exactLength && (min(start.Stored, start.Logical) < exactLength || start.Logical > whole.Logical/2) {
			t.Errorf("the start of %+v is measured as %+v", whole, start)
		}
	}
}
