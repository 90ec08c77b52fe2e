package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

// oneFile is a table of one large file, whose keys are the offsets of its bytes.
type oneFile struct {
	job         *pb.JobRecord
	size        int64
	indivisible bool // it is one pair
}

// restoreOneFile submits a table of one file, and has leaders take a few steps over each measurement of it.
// The halves of a split differ in stored bytes, as they do when values compress unequally.
func (w *world) restoreOneFile(size int64) *oneFile {
	w.fileSize = size
	f := &oneFile{job: w.submit("large", []int64{size}), size: size}
	var table uint64
	for _, id := range w.catalog.NamesFrom("large") {
		table = id
	}
	key := func(offset int64) []byte {
		return keys.Encode(table, binary.BigEndian.AppendUint64(nil, uint64(offset)))
	}
	offset := func(k []byte) int64 {
		switch {
		case bytes.Compare(k, key(0)) <= 0:
			return 0
		case bytes.Compare(k, key(f.size)) >= 0:
			return f.size
		}
		return int64(binary.BigEndian.Uint64(k[keys.PrefixLen:]))
	}
	waits := map[[2]uint64]int{}
	w.weigh = func(s *pb.Shard) *pb.Sizes {
		if s.Job != f.job.Number {
			return w.sizes(s)
		}
		from, to := offset(s.Start), offset(s.End)
		if s.Split != nil {
			to = offset(s.Split.Key)
		}
		span := [2]uint64{s.Id, uint64(to)}
		if to == f.size {
			span[1] = 0 // writes do not void a measurement
		}
		if _, begun := waits[span]; !begun {
			waits[span] = 1 + w.rng.IntN(12)
		}
		if waits[span]--; waits[span] > 0 {
			return nil
		}
		sizes := &pb.Sizes{Stored: to - from, Logical: 2 * (to - from)}
		if sizes.Stored > s.SplitSize && !f.indivisible {
			sizes.Middle = key(from + sizes.Stored/3)
		}
		return sizes
	}
	return f
}

func TestSuccessWaitsForSplits(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 4+int(seed%7), 1+int(seed%3))
			w.finish(w.submit("a", w.heavyTail(60, 60<<20)))
			for _, n := range w.nodes {
				n.speed = 1 << 30
			}
			f := w.restoreOneFile(1<<30 + w.rng.Int64N(4<<30))
			w.until("the job end", func() bool { // success checks P4 and P5
				if seed%2 == 1 && w.rng.IntN(20) == 0 {
					w.elect()
				}
				return f.job.State != pb.JobRecord_RUNNING
			})
			shards := w.catalog.ShardCount()
			if w.rest(); f.job.State != pb.JobRecord_SUCCEEDED || w.catalog.ShardCount() != shards {
				t.Errorf("the job ended as %v with %d shards, which became %d", f.job.State, shards, w.catalog.ShardCount())
			}
			for s := range w.catalog.ShardsFrom(nil) {
				if stored, _ := w.view.Sizes(s); stored > s.SplitSize {
					t.Errorf("shard %d was left with %d bytes", s.Id, stored)
				}
			}
			w.checkCatalog()
		})
	}
}

func TestSplitsDoNotHoldAJobForEver(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]int64{"one huge pair": 0, "endless writes": 32 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 3)
			for _, n := range w.nodes {
				n.speed = 1 << 30
			}
			f := w.restoreOneFile(1 << 30)
			f.indivisible = writes == 0
			w.until("the job succeed", func() bool {
				if f.job.TablesDone > 0 {
					f.size += writes
				}
				return f.job.State == pb.JobRecord_SUCCEEDED
			})
			if split := w.catalog.ShardCount() > 1; split == f.indivisible {
				t.Errorf("the job ended with %d shards", w.catalog.ShardCount())
			}
		})
	}
}

func TestAJobNamesTheSplitThatItWaitsFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	for _, n := range w.nodes {
		n.speed = 1 << 30
	}
	f := w.restoreOneFile(1 << 30)
	w.weigh = func(*pb.Shard) *pb.Sizes { return nil }
	want := regexp.MustCompile(`^splitting large shards \(shard 1: \S+ is measuring it\)$`)
	w.until("the job name the shard and its leader", func() bool { return want.MatchString(w.settling(f.job).Bottleneck) })
}
