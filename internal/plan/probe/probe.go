// Package probe predicts how long a restore will take, by reading a sample of the backup from its
// store for a few seconds. Nothing is written, so it says nothing about disks.
package probe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	// Nothing is counted for warmUp, while connections open and bursts pass, and then for measured.
	warmUp   = 700 * time.Millisecond
	measured = 1500 * time.Millisecond
	inFlight = 64
	backOff  = 100 * time.Millisecond
)

// Read returns the bytes a second at which this process reads the order's sample. It stops early
// after the order's MostBytes, so that a small backup is not read many times over.
func Read(ctx context.Context, order *pb.Probe, dial func(ctx context.Context, network, address string) (net.Conn, error)) (float64, error) {
	if len(order.Sample) == 0 {
		return 0, errors.New("the backup has no data files")
	}
	store, err := objstore.Open(ctx, order.Url, objstore.Options{Dial: dial})
	if err != nil {
		return 0, err
	}
	defer store.Close()
	r := &reader{store: store, order: order, from: time.Now()}
	r.next.Store(rand.Int64N(int64(len(order.Sample)))) // so that nodes read different files at once
	limited, cancel := context.WithTimeout(ctx, warmUp+measured)
	defer cancel()
	defer time.AfterFunc(warmUp, r.restart).Stop()
	group, limited := errgroup.WithContext(limited)
	for range inFlight {
		group.Go(func() error { return r.work(limited) })
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes == 0 {
		return 0, errors.Join(errors.New("the store sent nothing in time"), r.trouble)
	}
	return float64(r.bytes) / time.Since(r.from).Seconds(), nil
}

type reader struct {
	store       objstore.Store
	order       *pb.Probe
	next, asked atomic.Int64 // the position in the sample, and the bytes requested

	mu      sync.Mutex
	from    time.Time
	bytes   int64 // received since from
	trouble error
}

// restart forgets the warm-up, unless the reading is already near its end.
func (r *reader) restart() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes < r.order.MostBytes/4 {
		r.from, r.bytes = time.Now(), 0
	}
}

// Write counts received bytes.
func (r *reader) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes += int64(len(p))
	return len(p), nil
}

// work reads until the time or the bytes run out. It fails only if a retry cannot help.
func (r *reader) work(ctx context.Context) error {
	buffer := make([]byte, 64<<10)
	for ctx.Err() == nil {
		piece := r.order.Sample[r.next.Add(1)%int64(len(r.order.Sample))]
		if r.asked.Add(piece.Length)-piece.Length >= r.order.MostBytes {
			break
		}
		for err := r.read(ctx, piece, buffer); err != nil && ctx.Err() == nil; err = r.read(ctx, piece, buffer) {
			if objstore.Lasting(err) {
				return fmt.Errorf("read the data file %s: %w", piece.File, err)
			}
			r.mu.Lock()
			r.trouble = err
			r.mu.Unlock()
			time.Sleep(rand.N(2 * backOff))
		}
	}
	return nil
}

func (r *reader) read(ctx context.Context, piece *pb.FileRange, buffer []byte) error {
	object, err := r.store.Read(ctx, piece.File, piece.Offset, piece.Length)
	if err != nil {
		return err
	}
	defer object.Close()
	_, err = io.CopyBuffer(r, object, buffer)
	return err
}
