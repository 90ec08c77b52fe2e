package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func flipped(data []byte, at int) []byte {
	data = bytes.Clone(data)
	data[at%len(data)] ^= 1
	return data
}

// rewritten returns an SST with the pairs of a table's file 1.
func rewritten(w *world, table uint64, options sstable.WriterOptions, more func(*sstable.Writer)) []byte {
	var object objstorage.MemObj
	out := sstable.NewWriter(&object, options)
	for _, key := range slices.Sorted(maps.Keys(w.pairs[table])) {
		if strings.HasPrefix(key, "0001-") {
			must(w.t, out.Set([]byte(key), []byte(w.pairs[table][key])))
		}
	}
	more(out)
	must(w.t, out.Close())
	return object.Data()
}

// damages each spoil file 1 of a table, and return what the reason must say.
var damages = map[string]func(w *world, table uint64, name string) string{
	"missing": func(w *world, _ uint64, name string) string { delete(w.objects, name); return "missing" },
	"flipped": func(w *world, _ uint64, name string) string {
		w.objects[name] = flipped(w.objects[name], 100)
		return "SHA-256"
	},
	"short": func(w *world, _ uint64, name string) string {
		w.objects[name] = w.objects[name][:99]
		return "99 bytes"
	},
	"empty": func(w *world, _ uint64, name string) string { w.objects[name] = nil; return "0 bytes" },
	"long": func(w *world, _ uint64, name string) string {
		w.objects[name] = append(w.objects[name], 0)
		return "the manifest says"
	},
	"no SST": func(w *world, table uint64, _ string) string {
		w.forge(table, 1, bytes.Repeat([]byte("junk"), 500))
		return "not a valid data file"
	},
	"bad block": func(w *world, table uint64, name string) string {
		w.forge(table, 1, flipped(w.objects[name], 100))
		return "not a valid data file"
	},
	"another schema": func(w *world, table uint64, _ string) string {
		schema := colblk.DefaultKeySchema(sstable.DefaultComparer, 16)
		schema.Name = "another"
		options := backup.WriterOptions()
		options.KeySchema = &schema
		w.forge(table, 1, rewritten(w, table, options, func(*sstable.Writer) {}))
		return "not a valid data file"
	},
	"range deletion": func(w *world, table uint64, _ string) string {
		w.forge(table, 1, rewritten(w, table, backup.WriterOptions(), func(out *sstable.Writer) {
			must(w.t, out.DeleteRange([]byte("y"), []byte("z")))
		}))
		return "not a valid data file"
	},
	"narrow bounds": func(w *world, table uint64, _ string) string {
		entry := w.tables[1][table%100].Files[1]
		entry.LastKey = entry.FirstKey
		return "its keys run from"
	},
	"other values": func(w *world, table uint64, _ string) string {
		w.forge(table, 1, w.objects[fileName(100, 1)])
		return "checksum"
	},
}

func TestDamageIsNamedAndTheRestIsReused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for kind, spoil := range damages {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s, name := w.shard(1, 3, 3, 3), fileName(101, 1)
			words := spoil(w, 101, name)
			leader, follower := w.node(1), w.node(2)
			leader.load(s)
			follower.load(s)
			r := leader.outcome(s)
			if len(r.Damage) != 1 || r.Damage[0].Table != 101 || r.State == pb.ReplicaReport_LOADED {
				t.Fatalf("got %v, want damage to table 101", r)
			}
			if reason := r.Damage[0].Reason; !strings.Contains(reason, name) || !strings.Contains(reason, words) {
				t.Errorf("the reason is %q, want the file's name and %q", reason, words)
			} else if kind == "narrow bounds" && strings.Contains(reason, fmt.Sprintf("%q", w.tables[1][1].Files[1].FirstKey)) {
				t.Errorf("the reason, which monitors see, quotes a key: %s", reason)
			}
			if _, err := leader.Take(1, 1, 1); !errors.Is(err, ErrNotLoaded) {
				t.Errorf("taking a damaged shard: %v", err)
			}
			follower.outcome(s)

			reads := w.totalReads()
			s = w.leaveOut(1, 101)
			for _, n := range []*node{leader, follower} {
				n.Want(s, n.id)
				n.seal(s)
			}
			if again := w.totalReads() - reads; again > 0 {
				t.Errorf("the new epoch read %d files again", again)
			}
		})
	}
}

// The store refuses the ranges past the cut, and answers the others with the wrong size.
func TestACutFileThatIsReadInRangesIsDamaged(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, size := range []int{0, 99, 1_500_000} {
		w := newWorld(t)
		s, name := w.shard(1, 1, 1, 3000), fileName(100, 0)
		w.objects[name] = w.objects[name][:size]
		w.bystander(s)
		n := w.node(1)
		n.load(s)
		if got := n.outcome(s).Damage; len(got) != 1 || !strings.Contains(got[0].Reason, fmt.Sprintf("%s has %d bytes", name, size)) {
			t.Errorf("cut to %d bytes: got %v", size, got)
		}
	}
}

func TestAllDamageIsReportedTogether(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, len(damages)+2, 2, 2)
	table := uint64(100)
	for _, spoil := range damages {
		table++
		spoil(w, table, fileName(table, 1))
	}
	w.bystander(s)
	n := w.node(2)
	// A busy machine may put the proofs more than reportDelay apart, so the download gets a deadline that ends nothing.
	w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) {
		n.locked(func() { n.replicas[s.Id].download.deadline = new(time.Timer) })
		return nil, nil
	})
	n.load(s)
	if got := n.outcome(s).Damage; len(got) != len(damages) || got[0].Table != 101 || got[len(got)-1].Table != table {
		t.Errorf("got %v, want tables 101 to %d", got, table)
	}
}

func TestPassingFaultsAreNotDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const failures = 2*damageConfirmations + 6
	load := func(t *testing.T, policy *api.Policy, hangs bool) *api.Traffic {
		w := newWorld(t)
		s := w.shard(1, 6, 2, 3)
		w.setFault(func(ctx context.Context, name string, nth int, body []byte) (io.Reader, error) {
			switch {
			case name == fileName(100, 0) && nth <= damageConfirmations+1:
				return bytes.NewReader(flipped(body, nth)), nil
			case name == fileName(101, 0) && nth < damageConfirmations:
				return nil, os.ErrNotExist
			case name == fileName(102, 0) && nth < 4:
				return bytes.NewReader(body[:len(body)/2]), nil
			case name == fileName(103, 0) && nth < 4:
				return nil, objstore.ErrThrottled
			case name == fileName(104, 0) && nth == 1 && hangs:
				return hang(ctx, body), nil
			}
			return nil, nil
		})
		n := w.node(1)
		n.loadAs(&pb.JobOrder{Job: testJob, Source: api.Source_SOURCE_STORE, Policy: policy}, s)
		n.seal(s)
		return n.traffic()
	}
	// On a busy machine a request may be given up just before it fails. It then counts as hedged.
	t.Run("with hedging", func(t *testing.T) {
		t.Parallel()
		if got := load(t, nil, true); got.Throttled != 3 || got.Hedged == 0 || got.Retries+got.Hedged != failures+1 {
			t.Errorf("traffic is %v", got)
		}
	})
	t.Run("without hedging", func(t *testing.T) {
		t.Parallel()
		if got := load(t, &api.Policy{FixedTokens: 4}, false); got.Throttled != 3 || got.Hedged != 0 || got.Retries != failures {
			t.Errorf("traffic is %v", got)
		}
	})
}

func TestScatteredRefusalsOfALargeFileAreNotDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 1, 600)
	w.setFault(func(_ context.Context, name string, nth int, _ []byte) (io.Reader, error) {
		if name != backup.RootName && nth%2 == 0 {
			return nil, os.ErrNotExist
		}
		return nil, nil
	})
	n := w.node(1)
	n.loadAs(&pb.JobOrder{Job: testJob, RateLimit: 250_000}, s) // many small ranges, over seconds
	n.seal(s)
}

func TestBrokenBodiesResume(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 3, 200)
	w.setFault(func(_ context.Context, _ string, nth int, body []byte) (io.Reader, error) {
		if nth < 4 {
			return bytes.NewReader(body[:rand.N(len(body))]), nil
		}
		return nil, nil
	})
	n := w.node(1)
	n.load(s)
	n.seal(s)
	if w.served != s.StoredBytes {
		t.Errorf("the store sent %d bytes for a shard of %d", w.served, s.StoredBytes)
	}
}

func TestStoreTroubleEndsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, cause := range []error{syscall.ECONNREFUSED, objstore.ErrDenied, objstore.ErrExpired, objstore.ErrArchived, objstore.ErrNoBucket, objstore.ErrThrottled} {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := w.shard(1, 4, 10, 1)
			w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) { return nil, cause })
			expectTrouble(w.node(1), s, cause.Error(), func() { w.setFault(nil) })
		})
	}
}

// Large files keep every request open for seconds, so none ends well between two that stall.
func TestStalledRequestsAreTroubleOnlyWhileNoOtherMoves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 3, 200)
	var stopped, cured atomic.Bool
	w.setFault(func(ctx context.Context, name string, _ int, body []byte) (io.Reader, error) {
		rest := bytes.NewReader(body)
		return readerFunc(func(p []byte) (int, error) {
			for parallel.Sleep(ctx, 5*time.Millisecond) {
				if cured.Load() {
					return rest.Read(p)
				} else if name == fileName(100, 0) && !stopped.Load() {
					return rest.Read(p[:1])
				}
			}
			return 0, ctx.Err()
		}), nil
	})
	n := w.node(1)
	n.load(s)
	eventually(t, "two requests stall", func() bool { return n.traffic().Hedged >= 2 })
	n.locked(func() {
		if got := n.jobs[testJob].trouble(time.Now().Add(troubleAfter)); got != "" {
			t.Errorf("trouble while a file arrives: %s", got)
		}
	})
	stopped.Store(true)
	eventually(t, "the store is blamed", func() bool { return n.trouble() == errStalled.Error() })
	stopped.Store(false)
	eventually(t, "the trouble ends before any request does", func() bool { return n.trouble() == "" })
	cured.Store(true)
	n.seal(s)
}

func TestAMissingBackupIsTroubleNotDamage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 1)
	objects := w.objects
	w.objects = nil
	expectTrouble(w.node(1), s, "backup cannot be reached", func() {
		w.do(func() {
			if w.objects = objects; w.reads[backup.RootName] == 0 {
				t.Error("the root was not looked for")
			}
		})
	})
}

func expectTrouble(n *node, s *pb.Shard, words string, cure func()) {
	n.load(s)
	eventually(n.w.t, "trouble with "+words, func() bool { return strings.Contains(n.trouble(), words) })
	cure()
	n.seal(s)
	if got := n.trouble(); got != "" {
		n.w.t.Errorf("trouble remains: %s", got)
	}
}

type crowdedFS struct {
	vfs.FS
	full *atomic.Bool
}

func (f crowdedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20, UsedBytes: 1<<30 - 1<<20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestDiskTroubleEndsByItself(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	failing := func(kind errorfs.OpKind, err error) func(*atomic.Bool) vfs.FS {
		return func(on *atomic.Bool) vfs.FS {
			return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if on.Load() && op.Kind == kind && strings.HasSuffix(op.Path, ".pack") {
					return err
				}
				return nil
			}))
		}
	}
	for words, disk := range map[string]func(*atomic.Bool) vfs.FS{
		"nearly full":          func(on *atomic.Bool) vfs.FS { return crowdedFS{vfs.NewMem(), on} },
		syscall.ENOSPC.Error(): failing(errorfs.OpFileWriteAt, syscall.ENOSPC),
		syscall.EIO.Error():    failing(errorfs.OpFileSyncData, syscall.EIO),
		syscall.EMFILE.Error(): failing(errorfs.OpFileReadAt, syscall.EMFILE),
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			var on atomic.Bool
			on.Store(true)
			expectTrouble(w.nodeOn(1, disk(&on)), w.shard(1, 2, 2, 2), words, func() { on.Store(false) })
		})
	}
}

func TestWaitingForAFullDiskDownloadsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 4, 10, 20)
	var full, cured atomic.Bool
	var writes atomic.Int64
	n := w.nodeOn(1, crowdedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".pack") && writes.Add(1) > 5 && !cured.Load() {
			full.Store(true)
			return syscall.ENOSPC
		}
		return nil
	})), &full})
	expectTrouble(n, s, "nearly full", func() {
		reads, retries := w.totalReads(), n.traffic().Retries
		eventually(t, "more tries", func() bool {
			if n.trouble() == "" {
				t.Fatal("the trouble went away")
			}
			return n.traffic().Retries > retries+5
		})
		if more := w.totalReads() - reads; more > 0 {
			t.Errorf("%d reads while the disk was full", more)
		}
		cured.Store(true)
		full.Store(false)
	})
}

func TestASlowDiskHoldsTheStoreBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	var shards []*pb.Shard
	for id := range uint64(10) {
		shards = append(shards, w.shard(id+1, 1, 4, 400))
	}
	release := make(chan struct{})
	n := w.nodeOn(1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".pack") {
			<-release
		}
		return nil
	})))
	n.load(shards...)
	eventually(t, "downloading has begun", func() bool { return n.traffic().StoreBytes > 0 })
	time.Sleep(time.Second)
	if got := n.traffic(); got.StoreBytes > got.Requests*bufferSize || got.Requests > 20 {
		t.Errorf("traffic is %v with the disk stuck, want a few requests of one buffer each", got)
	}
	close(release)
	for _, s := range shards {
		n.seal(s)
	}
}

func TestLocalCorruptionIsLoadedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 2)
	n := w.node(2)
	n.load(s)
	n.outcome(s)
	pack, err := n.fs.OpenReadWrite("/data/packs/"+n.packs()[0], vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = pack.WriteAt([]byte("rot"), 100)
	must(t, errors.Join(err, pack.Close()))
	n.Corrupt(s.Span())
	n.seal(s)
	if reads := w.totalReads(); reads != 8 {
		t.Errorf("%d reads, want each file twice", reads)
	}
}
