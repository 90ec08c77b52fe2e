package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slab"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// A Writer deals keys to lanes by their hash. A lane sends one chunk while it fills the next, so writes
// to one key stay in order although many chunks are in flight. While keys ascend none can repeat, so the lanes
// take whole chunks in turn, which a node stores with much less work.
const (
	lanes      = 8
	chunkBytes = 1 << 20 // or less, on a slow link; see window
	// chunkTables is how many of a chunk's tables are written at once.
	chunkTables = 16
)

var errNotSent = fmt.Errorf("%w: the write was not sent, because an earlier one failed", ErrUnavailable)

// A Writer loads many pairs quickly, into any tables. It gathers writes and sends them in the background, with about
// 16 MiB of them in memory. They are not atomic, and only writes to one key are sure to take effect in order.
//
// It is not safe for concurrent use.
type Writer struct {
	client *Client
	ctx    context.Context
	seed   maphash.Seed
	lanes  [lanes]lane
	// Until unordered is set, each write since the last Flush has come after the one before, and turn is the lane that fills.
	unordered bool
	lastTable string
	lastKey   []byte
	turn      uint64
	// failure is the error of the first write that has failed since the last Flush.
	failure atomic.Pointer[error]
}

type lane struct {
	open    chunk
	sending sync.WaitGroup
	failed  []FailedWrite // belongs to the goroutine that is sending, if there is one
}

// NewWriter returns a writer whose requests end with ctx. Call [Writer.Flush] after the last write.
func (c *Client) NewWriter(ctx context.Context) *Writer {
	return &Writer{client: c, ctx: ctx, seed: maphash.MakeSeed()}
}

// Put copies a pair, to be written by the end of the next Flush. It waits if the cluster is behind.
//
// An error means that this write was not taken: it is invalid, or an earlier one has failed, which Flush will list.
func (w *Writer) Put(table string, key, value []byte) error {
	return w.Add(Write{Table: table, Key: key, Value: value})
}

// Delete is like [Writer.Put], for a delete.
func (w *Writer) Delete(table string, key []byte) error {
	return w.Add(Write{Table: table, Key: key, Delete: true})
}

// Write is a put or a delete.
type Write struct {
	Table      string
	Key, Value []byte
	Delete     bool // and Value is ignored
}

// Add is [Writer.Put] or [Writer.Delete].
func (w *Writer) Add(write Write) error {
	if write.Delete {
		write.Value = nil
	}
	if err := route.CheckPair(write.Table, write.Key, write.Value); err != nil {
		return translate(w.ctx, err)
	}
	if !w.unordered && cmp.Or(strings.Compare(write.Table, w.lastTable), bytes.Compare(write.Key, w.lastKey)) <= 0 {
		w.dealByHash()
	}
	if err := w.failure.Load(); err != nil {
		return fmt.Errorf("an earlier write has failed: %w", *err)
	}
	if !w.unordered {
		w.lastTable, w.lastKey = write.Table, append(w.lastKey[:0], write.Key...)
	}
	l, most := w.laneOf(write), min(chunkBytes, w.client.sending.size(lanes))
	if l.open.writes == api.MaxItems || l.open.bytes+len(write.Key)+len(write.Value) > most {
		w.sendOpen(l)
		l = w.laneOf(write)
	}
	if l.open.add(write); l.open.bytes >= most {
		w.sendOpen(l)
	}
	return nil
}

func (w *Writer) laneOf(write Write) *lane {
	if w.unordered {
		return &w.lanes[(maphash.Bytes(w.seed, write.Key)+maphash.String(w.seed, write.Table))%lanes]
	}
	return &w.lanes[w.turn%lanes]
}

// dealByHash ends the turns. Any lane may be sending the key that comes next, so it waits for them all.
func (w *Writer) dealByHash() {
	for i := range w.lanes {
		w.lanes[i].sending.Wait()
	}
	filling := w.laneOf(Write{})
	open := filling.open
	filling.open, w.unordered = chunk{}, true
	for _, in := range open.requests {
		for _, sent := range in.Writes {
			write := Write{Table: in.Table, Key: sent.Key, Value: sent.Value, Delete: sent.Delete}
			w.laneOf(write).open.add(write)
		}
	}
}

// Flush sends what is left and waits for every write. It returns nil if all that were taken since the last
// Flush are durable, and otherwise a [*WriteError]. Either way the writer can be used again.
func (w *Writer) Flush() error {
	for i := range w.lanes {
		w.sendOpen(&w.lanes[i])
	}
	w.unordered, w.lastTable = false, ""
	var failed []FailedWrite
	for i := range w.lanes {
		l := &w.lanes[i]
		l.sending.Wait()
		failed, l.failed = append(failed, l.failed...), nil
	}
	if w.failure.Store(nil); failed != nil {
		return &WriteError{failed}
	}
	return nil
}

// sendOpen starts sending a lane's chunk, once the one before it has ended. After a failure it sends
// nothing, so that no write takes effect after an earlier one to its key has failed.
func (w *Writer) sendOpen(l *lane) {
	if l.open.writes == 0 {
		return
	}
	requests, size := l.open.requests, l.open.bytes
	l.open, w.turn = chunk{}, w.turn+1
	l.sending.Wait()
	if l.failed != nil {
		for _, in := range requests {
			l.failed = append(l.failed, allFailed(in, errNotSent)...)
		}
		return
	}
	l.sending.Go(func() {
		defer func(began time.Time) { w.client.sending.note(lanes, size, time.Since(began), w.client.timeout) }(time.Now())
		var mu sync.Mutex
		var tables errgroup.Group
		var unanswered atomic.Bool // after which no other table waits as long again
		tables.SetLimit(chunkTables)
		for _, in := range requests {
			tables.Go(func() error {
				var failed []FailedWrite
				if unanswered.Load() {
					failed = allFailed(in, errNotSent)
				} else {
					failed = w.send(in)
				}
				if failed != nil {
					w.failure.CompareAndSwap(nil, &failed[0].Err)
					if errors.Is(failed[0].Err, ErrUnavailable) || errors.Is(failed[0].Err, ErrOutcomeUnknown) {
						unanswered.Store(true)
					}
					mu.Lock()
					defer mu.Unlock()
					l.failed = append(l.failed, failed...)
				}
				return nil
			})
		}
		_ = tables.Wait() // they return no errors
	})
}

func (w *Writer) send(in *api.WriteManyRequest) (failed []FailedWrite) {
	response, err := request(w.ctx, w.client, w.client.router.WriteMany, in)
	if err != nil {
		return allFailed(in, err)
	}
	for _, part := range response.GetFailed() {
		err := translate(w.ctx, part.Err())
		for _, i := range part.Positions {
			failed = append(failed, failedWrite(in.Table, in.Writes[i], err))
		}
	}
	return failed
}

func allFailed(in *api.WriteManyRequest, err error) (failed []FailedWrite) {
	for _, write := range in.Writes {
		failed = append(failed, failedWrite(in.Table, write, err))
	}
	return failed
}

// A chunk is the writes that a lane sends together.
type chunk struct {
	requests      map[string]*api.WriteManyRequest // by table
	writes, bytes int
	data          slab.Bytes
	messages      slab.Values[api.Write]
}

func (c *chunk) add(write Write) {
	in := c.requests[write.Table]
	if in == nil {
		if c.requests == nil {
			c.requests = map[string]*api.WriteManyRequest{}
		}
		in = &api.WriteManyRequest{Table: write.Table}
		c.requests[write.Table] = in
	}
	c.writes, c.bytes = c.writes+1, c.bytes+len(write.Key)+len(write.Value)
	w := c.messages.New()
	w.Key, w.Value, w.Delete = c.data.Concat(write.Key), c.data.Concat(write.Value), write.Delete
	in.Writes = append(in.Writes, w)
}

// FailedWrite is a write with the error that it would have had by itself. It has not taken effect, unless that is [ErrOutcomeUnknown].
type FailedWrite struct {
	Write
	Err error
}

func failedWrite(table string, w *api.Write, err error) FailedWrite {
	return FailedWrite{Write{Table: table, Key: w.Key, Value: w.Value, Delete: w.Delete}, err}
}

// A WriteError lists the writes of a [Writer] that failed. All others have taken effect. It matches each of their errors.
type WriteError struct {
	// Failed keeps the writes to one key in order. No later write to such a key has been sent.
	Failed []FailedWrite
}

// Error describes a write of unknown outcome if there is one, since any other error would say that nothing was changed.
func (e *WriteError) Error() string {
	unknown := slices.DeleteFunc(slices.Clone(e.Failed), func(f FailedWrite) bool { return !errors.Is(f.Err, ErrOutcomeUnknown) })
	if len(unknown) > 0 {
		return fmt.Sprintf("%d of the writes failed, of which %d may have taken effect, such as that of %.100q: %v",
			len(e.Failed), len(unknown), unknown[0].Key, unknown[0].Err)
	}
	return fmt.Sprintf("%d of the writes failed, such as that of %.100q: %v", len(e.Failed), e.Failed[0].Key, e.Failed[0].Err)
}

// Unwrap returns the writes' distinct errors.
func (e *WriteError) Unwrap() (distinct []error) {
	seen := map[error]bool{}
	for _, f := range e.Failed {
		if !seen[f.Err] {
			seen[f.Err], distinct = true, append(distinct, f.Err)
		}
	}
	return distinct
}
