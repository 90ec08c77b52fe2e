package engine

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// receiveCopy installs a view in an engine of its own, and restarts that.
func receiveCopy(t *testing.T, view *View) (*Lease, vfs.FS) {
	t.Helper()
	var stream bytes.Buffer
	check(t, view.Stream(t.Context(), &stream))
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	check(t, must(e.Claim(view.Span())).Install(must(e.Stage(t.Context(), &stream, space.Loads))))
	check(t, e.Close())
	return must(open(t, testConfig(disk)).Claim(view.Span())), disk
}

// changedLease returns a lease of five files. The second and fourth have been written to, and a key lies between two others.
func changedLease(t *testing.T, e *Engine) (*Lease, contents) {
	data := randomTables(1, 1, 1, 5000, 100)
	lease := load(t, e, keys.TableSpan(1), data)
	for _, key := range [][]byte{userKey(1000), append(userKey(1999), 0), userKey(9000)} {
		check(t, lease.Put(keys.Encode(1, key), []byte("new")))
		data[string(keys.Encode(1, key))] = "new"
	}
	check(t, lease.Delete(keys.Encode(1, userKey(3999))))
	delete(data, string(keys.Encode(1, userKey(3999))))
	return lease, data
}

func TestUnchangedFilesTravelAsTheyAre(t *testing.T) {
	t.Parallel()
	lease, data := changedLease(t, openSwept(t, vfs.NewMem()))
	view := must(lease.View())
	check(t, lease.Put(keys.Encode(1, userKey(4500)), []byte("after the view")))
	copied, disk := receiveCopy(t, view)
	expect(t, copied, data)

	packed, files := backupFiles(randomTables(1, 1, 1, 5000, 100), 1000)
	want := append(bytes.Clone(packed[:files[0].Size]), packed[files[2].Offset:files[3].Offset]...)
	if got := must(io.ReadAll(must(disk.Open(filesIn(disk, packDir, packSuffix)[0])))); !bytes.Equal(got, want) {
		t.Errorf("the copy's pack has %d bytes, which are not the %d of the first and third files", len(got), len(want))
	}
	again, _ := receiveCopy(t, must(copied.View()))
	expect(t, again, data)
}

func TestFilesAttachedAfterAViewAreNotSent(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	data := randomTables(1, 1, 1, 2000, 100)
	lease := load(t, e, keys.TableSpan(1), data)
	view := must(lease.View())
	check(t, lease.Release())
	load(t, e, keys.TableSpan(1), randomTables(2, 1, 1, 2000, 100))
	copied, _ := receiveCopy(t, view)
	expect(t, copied, data)
}

func TestADamagedFileIsReportedAndNotSent(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	load(t, e, keys.TableSpan(1), randomTables(1, 1, 1, 3000, 100))
	check(t, e.Close())
	editFile(disk, filesIn(disk, packDir, packSuffix)[0], flipAt(0.5))
	var reported atomic.Bool
	config := testConfig(disk)
	config.OnDamage = func(keys.Span, error) { reported.Store(true) }
	view := must(must(open(t, config).Claim(keys.TableSpan(1))).View())
	if err := view.Stream(t.Context(), io.Discard); !errors.Is(err, ErrDamaged) {
		t.Errorf("sending gave %v", err)
	}
	eventually(t, "the damage is reported", reported.Load)
}

// Pebble's scan for the writes above the files ends without an error when a read fails.
func TestAFailedReadHidesNoWriteFromACopy(t *testing.T) {
	t.Parallel()
	for failAt := range int64(6) {
		var reads atomic.Int64
		reads.Store(-1 << 40)
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && reads.Add(1)-1 == failAt {
				return errorfs.ErrInjected
			}
			return nil
		}))
		e := openSwept(t, disk)
		lease, data := changedLease(t, e)
		// The other writes are in memory. This one is in a table that has not been read yet.
		staging := &staging{engine: e}
		tables := rollingWriter{options: e.tableOptions, create: staging.create}
		key := keys.Encode(1, userKey(500))
		check(t, errors.Join(tables.add(key, []byte("in a table")), tables.finish()))
		check(t, e.data.Ingest(t.Context(), staging.paths))
		data[string(key)] = "in a table"
		view := must(lease.View())
		reads.Store(0)
		var stream bytes.Buffer
		if view.Stream(t.Context(), &stream) == nil {
			reads.Store(-1 << 40)
			target := openSwept(t, vfs.NewMem())
			copied := must(target.Claim(view.Span()))
			check(t, copied.Install(must(target.Stage(t.Context(), &stream, space.Loads))))
			expect(t, copied, data)
		}
	}
}

func TestALargeFileHasAPartToItself(t *testing.T) {
	var parts Parts
	for _, size := range []int64{1, PartSize, 1, 2, PartSize + 1, 3 << 20, 8 << 20, PartSize - 1, 1} {
		parts.Add(size)
	}
	if want := []int64{1, PartSize, 3, PartSize + 1, 11<<20 + PartSize - 1, 1}; !slices.Equal(parts.Sizes, want) {
		t.Errorf("the parts are %v, want %v", parts.Sizes, want)
	}
}

// BenchmarkStream gives the processor time that sending and storing a copy takes, on a real disk.
func BenchmarkStream(b *testing.B) {
	for _, way := range []string{"as-they-are", "rewritten"} {
		b.Run(way, func(b *testing.B) {
			e := open(b, Config{FS: vfs.Default, Dir: b.TempDir(), Log: slog.New(slog.DiscardHandler)})
			check(b, e.Sweep())
			data := randomTables(1, 1, 1, 500_000, 100)
			for key, value := range data {
				data[key] = value + value
			}
			lease := must(e.Claim(keys.TableSpan(1)))
			pack, files := newPack(e, data, 100_000)
			check(b, errors.Join(lease.Attach(pack, files), pack.Close()))
			view := must(lease.View())
			if way == "rewritten" {
				view.lease = nil
			}
			var stream bytes.Buffer
			stream.Grow(2 * int(pack.size))
			began := cpuTime()
			for b.Loop() {
				stream.Reset()
				check(b, view.Stream(b.Context(), &stream))
				must(e.Stage(b.Context(), bytes.NewReader(stream.Bytes()), space.Loads)).Discard()
			}
			b.ReportMetric((cpuTime()-began).Seconds()/float64(b.N)/(float64(pack.size)/1e9), "CPU-s/GB")
			b.ReportMetric(float64(stream.Len())/float64(pack.size), "sent/stored")
		})
	}
}
