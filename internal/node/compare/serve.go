package compare

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// A call works on up to partsAtOnce parts, or on fewer if their largest files and slices would take over partBytes.
	partsAtOnce = 32
	partBytes   = 256 << 20
	// So many parts may be finished behind one that is not, and each may have so many replies waiting.
	partsAhead   = 256
	repliesAhead = 2
)

// Serve is the node's end of parts.Run. It calls work for the rest of a stream's requests, many at once, and sends their replies
// in the order of the requests. It ends with the first error in that order, once all the calls have returned.
func Serve[Request, Reply any](stream grpc.BidiStreamingServer[Request, Reply], partOf func(*Request) *pb.TablePart,
	work func(ctx context.Context, request *Request, send func(*Reply) error) error,
) error {
	type turn struct {
		replies chan *Reply
		err     error // set before replies is closed
	}
	var working sync.WaitGroup
	defer working.Wait()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()

	requests, turns := make(chan *Request), make(chan *turn, partsAhead)
	var broken error // set before requests is closed
	go func() {      // only the call's end interrupts Recv
		defer close(requests)
		for {
			var request *Request
			if request, broken = stream.Recv(); broken != nil || put(ctx, requests, request) != nil {
				return
			}
		}
	}()
	working.Go(func() {
		defer close(turns)
		size := limits.Buffer(partBytes)
		room := semaphore.NewWeighted(size) // taken in order, so the first unfinished part never waits for a later one
		for {
			var request *Request
			select {
			case request = <-requests:
			case <-ctx.Done():
			}
			if request == nil {
				return
			}
			t, weight := &turn{replies: make(chan *Reply, repliesAhead)}, min(max(memoryFor(partOf(request)), size/partsAtOnce), size)
			if room.Acquire(ctx, weight) != nil || put(ctx, turns, t) != nil {
				return
			}
			working.Go(func() {
				defer room.Release(weight)
				defer close(t.replies)
				t.err = work(ctx, request, func(reply *Reply) error { return put(ctx, t.replies, reply) })
			})
		}
	})
	for t := range turns {
		for reply := range t.replies {
			if err := stream.Send(reply); err != nil {
				return err
			}
		}
		if t.err != nil {
			return t.err
		}
	}
	if ctx.Err() != nil || errors.Is(broken, io.EOF) {
		return ctx.Err()
	}
	return broken
}

// memoryFor returns about how many bytes it takes to compare a part.
func memoryFor(part *pb.TablePart) (size int64) {
	for _, f := range part.GetWant().GetFiles() {
		size = max(size, f.File.GetSize()+f.File.GetChanges().GetListBytes())
	}
	for _, entries := range []*pb.Entries{part.GetWant(), part.GetWas()} {
		for _, s := range entries.GetSlices() {
			size += s.Weight
		}
	}
	return size
}

func put[T any](ctx context.Context, to chan<- T, item T) error {
	select {
	case to <- item:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
