package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// loneReplica returns a replica of table 1 that has an engine and nothing else, and a way to append to it.
func loneReplica(t *testing.T) (r *replica, put func(count, noise, zeros int)) {
	e, err := engine.Open(engine.Config{FS: vfs.NewMem(), Dir: "/node", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = e.Close() })
	r = &replica{n: &node{ctx: t.Context(), engine: e}}
	if r.lease, err = e.Claim(keys.TableSpan(1)); err != nil {
		t.Fatal(err)
	}
	random, next := rand.NewChaCha8([32]byte{}), 0
	return r, func(count, noise, zeros int) {
		for range count {
			value := make([]byte, noise+zeros)
			_, _ = random.Read(value[:noise])
			if next++; r.lease.Put(keys.Encode(1, fmt.Appendf(nil, "%06d", next)), value) != nil {
				t.Fatal("cannot put")
			}
		}
	}
}

func TestAShardIsSplitHoweverUnevenlyItCompresses(t *testing.T) {
	for _, noiseFirst := range []bool{true, false} {
		r, put := loneReplica(t)
		if noiseFirst {
			put(30, 100<<10, 0)
		}
		if put(60, 0, 100<<10); !noiseFirst {
			put(30, 100<<10, 0)
		}
		if middle, err := r.fairMiddle(); middle == nil || err != nil {
			t.Errorf("3 MB of noise beside 6 MB of zeros have no middle: %v", err)
		}
	}
}

// A split measures its halves by their pairs, and a merge goes by the tables' metadata. If a half that
// the one accepts were small to the other, it would be merged and split without end.
func TestAHalfThatASplitAcceptsIsNotSmall(t *testing.T) {
	// The file's large blocks hold each value many times, so it is far smaller than its pairs are once compacted.
	var file objstorage.MemObj
	options := backup.WriterOptions()
	options.BlockSize = 1 << 20
	writer, value := sstable.NewWriter(&file, options), make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range 100 {
		_ = writer.Set(fmt.Appendf(nil, "%02d", i), value) // Close has any error
	}
	r, _ := loneReplica(t)
	closed, size := writer.Close(), int64(len(file.Data()))
	pack, err := r.n.engine.CreatePack(space.Loads, size)
	if err != nil || closed != nil {
		t.Fatal(err, closed)
	}
	_, err = pack.WriteAt(file.Data(), 0)
	if err := errors.Join(err, r.lease.Attach(pack, []engine.File{{Table: 1, Size: size, FirstKey: []byte("00"), LastKey: []byte("99")}}), pack.Close()); err != nil {
		t.Fatal(err)
	}
	middle, err := r.fairMiddle()
	if middle == nil || err != nil {
		t.Fatalf("there is no middle: %v", err)
	}
	right, err := r.lease.Split(middle)
	if err != nil {
		t.Fatal(err)
	}
	underrated := false
	for _, half := range []*replica{r, {n: r.n, lease: right}} {
		estimate, _ := half.lease.Size(t.Context())
		underrated = underrated || estimate.Stored < leastHalf
		if err := half.measure(&pb.Shard{}); err != nil || min(half.sizes.known.Stored, half.sizes.known.Logical) < leastHalf {
			t.Errorf("a half measures %v, %v", half.sizes.known, err)
		}
	}
	if !underrated {
		t.Error("the metadata makes neither half small, so the test shows nothing")
	}
}

// A measurement clears the count of the writes before it, so it must see them all.
func TestAWriteIsCountedOnlyOnceItCanBeMeasured(t *testing.T) {
	r, _ := loneReplica(t)
	r.n.work, r.written = newWorkers(nil), true
	r.state.Store(shard.First(r.lease.Span(), nil))
	key := keys.Encode(1, []byte("k"))
	var writer sync.WaitGroup
	defer writer.Wait()
	r.sizes.mu.Lock() // holds the count back
	defer r.sizes.mu.Unlock()
	writer.Go(func() {
		if refusal, _, err := r.applyBatch(shard.Batch{Writes: []keys.Write{{Key: key, Value: key}}}); refusal != nil || err != nil {
			t.Error(refusal, err)
		}
	})
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if _, found, _ := r.lease.Get(key); found {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the write waits to be counted")
		}
	}
}

// Clients can keep the routine measurements queued for minutes, and a restore cannot end without these.
func TestAMeasurementThatARestoreAwaitsDoesNotQueueBehindRoutineOnes(t *testing.T) {
	tooLarge := &pb.Shard{StoredBytes: 3 << 20, SplitSize: 2 << 20}
	for name, c := range map[string]struct {
		record  *pb.Shard
		prepare func(*sizes)
	}{
		"too large":               {tooLarge, func(*sizes) {}},
		"too large and written":   {tooLarge, func(s *sizes) { s.wrote(1) }},
		"too large and restarted": {tooLarge, (*sizes).refill},
		"to be halved":            {&pb.Shard{Halve: true}, func(s *sizes) { s.known = &pb.Sizes{} }},
	} {
		t.Run(name, func(t *testing.T) {
			r, put := loneReplica(t)
			put(30, 100<<10, 0)
			n, measured := r.n, make(chan struct{})
			n.log, n.scales = slog.New(slog.DiscardHandler), newScales()
			n.work = newWorkers(func(uint64) time.Duration { close(measured); return 0 })
			n.work.start()
			t.Cleanup(n.tasks.Wait)
			n.scales.routine <- struct{}{}
			c.prepare(&r.sizes)
			n.weigh(r, c.record)
			select {
			case <-measured:
			case <-time.After(time.Minute):
				t.Fatal("the shard is not measured")
			}
			if known, _, _ := n.weigh(r, c.record); known.GetMiddle() == nil {
				t.Errorf("the leader reports %v, with no key to split at", known)
			}
		})
	}
}

// Both would clear the count of the same writes, and so of later ones that neither saw.
func TestOnlyOneOfTwoOverlappingMeasurementsCounts(t *testing.T) {
	r, put := loneReplica(t)
	put(1, 100, 0)
	r.sizes.wrote(100)
	interrupted := false
	r.n.ctx = pollHook{t.Context(), func() {
		if interrupted {
			return
		}
		interrupted = true
		if err := r.measure(&pb.Shard{}); err != nil {
			t.Error(err)
		}
		put(1, 50, 0)
		r.sizes.wrote(50)
	}}
	if err := r.measure(&pb.Shard{}); err != nil || !interrupted || r.sizes.written != 50 {
		t.Errorf("%d bytes are left to measure, want 50 (interrupted: %v, error: %v)", r.sizes.written, interrupted, err)
	}
}

// Clients may drop tables faster than a middle can be found.
func TestAShardSplitsWhileItsTablesAreSteadilyDropped(t *testing.T) {
	r, put := loneReplica(t)
	put(30, 100<<10, 0)
	n, record := r.n, &pb.Shard{SplitSize: 2 << 20}
	n.rechecks = newRechecks()
	r.state.Store(shard.First(keys.TablesSpan(1, 1<<20), nil))
	drop := func(table uint64) {
		order := &pb.ShardOrder{Gen: r.state.Load().Gen + 1, Fences: []*pb.Fence{{Table: table, Version: pb.Tombstone}}}
		if _, err := r.applyOrder(order); err != nil {
			t.Fatal(err)
		}
	}
	// With no scale to be had, the only measurements are the test's own.
	ended, end := context.WithCancel(t.Context())
	end()
	weigh := func() (*pb.Sizes, bool) {
		n.ctx = ended
		defer n.tasks.Wait()
		known, outdated, _ := n.weigh(r, record)
		return known, outdated
	}
	scratch := uint64(1)
	measureDuringDrop := func() {
		scratch++
		n.ctx = pollHook{t.Context(), sync.OnceFunc(func() { drop(scratch) })}
		if err := r.measure(record); err != nil {
			t.Fatal(err)
		}
	}

	measureDuringDrop()
	scratch++
	drop(scratch)
	if known, outdated := weigh(); known.GetMiddle() == nil || !outdated || !r.sizes.running[n.scales.urgent] {
		t.Fatalf("the leader reports %v (outdated: %v), and should have a middle and measure again", known, outdated)
	}
	record.SplitSize = 1 << 30
	measureDuringDrop()
	if known, outdated := weigh(); known != nil || !outdated {
		t.Errorf("with no split due, the leader reports %v from before a drop (outdated: %v)", known, outdated)
	}
	record.SplitSize = 2 << 20
	measureDuringDrop()
	drop(1)
	if known, _ := weigh(); known != nil {
		t.Errorf("the leader reports %v, of a table that is gone", known)
	}
}

// A pollHook is a context that calls a function whenever it is asked whether it has ended.
type pollHook struct {
	context.Context
	call func()
}

func (p pollHook) Err() error {
	p.call()
	return p.Context.Err()
}

func TestADropOutdatesTheSizesAcrossARestart(t *testing.T) {
	r, put := loneReplica(t)
	put(1, 100, 0)
	r.n.rechecks = newRechecks()
	r.state.Store(shard.First(keys.TablesSpan(1, 2), nil))
	shrunkAfterRestart := func() bool {
		r.sizes = sizes{restarted: true}
		return r.sizes.shrunk(r.state.Load())
	}
	if shrunkAfterRestart() {
		t.Error("a shard that has never had a drop counts as shrunk")
	}
	order := &pb.ShardOrder{Gen: r.state.Load().Gen + 1, Fences: []*pb.Fence{{Table: 1, Version: pb.Tombstone}}}
	if _, err := r.applyOrder(order); err != nil {
		t.Fatal(err)
	}
	if !shrunkAfterRestart() {
		t.Error("a restart has hidden the drop")
	}
	if err := r.measure(&pb.Shard{}); err != nil || r.sizes.shrunk(r.state.Load()) {
		t.Errorf("the shard still counts as shrunk once it is measured (error: %v)", err)
	}
}
