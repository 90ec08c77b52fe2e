// Package probe predicts how long a restore will take, by reading a sample of the backup from its
// store for a few seconds, and by hashing and writing as long on the nodes' disks.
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

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	inFlight = 64
	backOff  = 100 * time.Millisecond
)

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// Read returns the bytes a second at which this process reads the order's sample. It stops early
// after the order's MostBytes, so that a small backup is not read many times over.
func Read(ctx context.Context, order *pb.Probe, dial dialer) (float64, error) {
	found, err := read(ctx, order, dial)
	return found.rate, err
}

func read(ctx context.Context, order *pb.Probe, dial dialer) (speed, error) {
	if len(order.Sample) == 0 {
		return speed{}, errors.New("the backup has no data files")
	}
	store, err := objstore.Open(ctx, order.Url, objstore.Options{Dial: dial})
	if err != nil {
		return speed{}, err
	}
	defer store.Close()
	r := &reader{store: store, order: order}
	r.next.Store(rand.Int64N(int64(len(order.Sample)))) // so that nodes read different files at once
	found, err := measure(ctx, inFlight, order.MostBytes, r.work)
	if err == nil && found.rate == 0 {
		err = errors.Join(errors.New("the store sent nothing in time"), r.trouble)
	}
	return found, err
}

type reader struct {
	store       objstore.Store
	order       *pb.Probe
	next, asked atomic.Int64 // the position in the sample, and the bytes requested

	mu      sync.Mutex
	trouble error
}

// work reads until the time or the bytes run out. It fails only if a retry cannot help.
func (r *reader) work(ctx context.Context, received *counter) error {
	buffer := make([]byte, 64<<10)
	for ctx.Err() == nil {
		piece := r.order.Sample[r.next.Add(1)%int64(len(r.order.Sample))]
		if r.asked.Add(piece.Length)-piece.Length >= r.order.MostBytes {
			break
		}
		for err := r.read(ctx, piece, buffer, received); err != nil && ctx.Err() == nil; err = r.read(ctx, piece, buffer, received) {
			if objstore.Lasting(err) {
				return fmt.Errorf("read the data file %s: %w", piece.File, err)
			}
			parallel.Locked(&r.mu, func() { r.trouble = err })
			time.Sleep(rand.N(2 * backOff))
		}
	}
	return nil
}

func (r *reader) read(ctx context.Context, piece *pb.FileRange, buffer []byte, received *counter) error {
	object, err := r.store.Read(ctx, piece.File, piece.Offset, piece.Length)
	if err != nil {
		return err
	}
	defer object.Close()
	_, err = io.CopyBuffer(received, object, buffer)
	return err
}
