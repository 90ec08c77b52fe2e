package probe

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const (
	// leastIntake is the fewest bytes whose writing says more about a disk's rate than about its latency.
	leastIntake = 64 << 20
	// leastWriters keep a disk busy while some of them sync.
	leastWriters = 8
)

// Node is Read for a node. It also finds how fast the node's disk and its processors could take a backup in.
func Node(ctx context.Context, order *pb.Probe, dial dialer, e *engine.Engine) (*pb.ProbeResult, error) {
	reading, err := read(ctx, order, dial)
	if err != nil {
		return nil, err
	}
	result := &pb.ProbeResult{Id: order.Id, Rate: reading.rate}
	if order.MostBytes < leastIntake || !order.Intake {
		return result, nil
	}
	// A disk that is full or failing gives no rate. The plan and the node's health say what is wrong with it.
	if writing, err := write(ctx, e, order.MostBytes); err == nil && writing.rate > 0 {
		result.DiskRate = writing.rate
		result.ProcessorRate = float64(limits.Cores()) / (reading.cost + writing.cost)
	}
	return result, nil
}

// write hashes and stores up to most bytes as a restore does, in packs that it deletes as it goes.
func write(ctx context.Context, e *engine.Engine, most int64) (speed, error) {
	var begun atomic.Int64
	return measure(ctx, max(leastWriters, 2*limits.Cores()), most, func(ctx context.Context, done *counter) error {
		buffer, err := engine.NewColdBuffer()
		if err != nil {
			return err
		}
		defer buffer.Release()
		_, _ = rand.Read(buffer.Bytes) // so that no file system compresses it
		for err == nil && ctx.Err() == nil && begun.Add(engine.PartSize) <= most {
			err = writePack(ctx, e, buffer.Bytes, done)
		}
		return err
	})
}

func writePack(ctx context.Context, e *engine.Engine, buffer []byte, done *counter) (err error) {
	pack, err := e.CreatePack(space.Loads, engine.PartSize)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pack.Close()) }()
	for at := int64(0); at < engine.PartSize && ctx.Err() == nil; at += int64(len(buffer)) {
		// The second hash stands for reading a third of the bytes back, which costs about as much.
		for range 2 {
			e.Budget().Compute(ctx, int64(len(buffer)))
			sha256.Sum256(buffer)
		}
		if _, err := pack.WriteCold(buffer, at); err != nil {
			return err
		}
		_, _ = done.Write(buffer)
	}
	return pack.Sync()
}

// processorTime returns how much of it the process has used.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
