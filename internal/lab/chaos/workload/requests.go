package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

// Most requests have a short timeout, so that clients go on to other shards while some are down. The rest
// outlast an election.
const (
	shortTimeout = 400 * time.Millisecond
	longTimeout  = 4 * time.Second
)

// kv is a way to reach tables: the client library, or one node.
type kv interface {
	Get(ctx context.Context, table string, key []byte) ([]byte, error)
	Put(ctx context.Context, table string, key, value []byte) error
	Delete(ctx context.Context, table string, key []byte) error
}

// nodeKV asks one node, with no library in between. A direct request is not passed on, so it finds
// a replica that answers although it no longer leads.
type nodeKV struct {
	name   string
	kv     api.KVClient
	direct bool
}

func (n nodeKV) Get(ctx context.Context, table string, key []byte) ([]byte, error) {
	reply, err := n.kv.Get(ctx, &api.GetRequest{Table: table, Key: key, Direct: n.direct})
	return reply.GetValue(), err
}

func (n nodeKV) Put(ctx context.Context, table string, key, value []byte) error {
	_, err := n.kv.Put(ctx, &api.PutRequest{Table: table, Key: key, Value: value, Direct: n.direct})
	return err
}

func (n nodeKV) Delete(ctx context.Context, table string, key []byte) error {
	_, err := n.kv.Delete(ctx, &api.DeleteRequest{Table: table, Key: key, Direct: n.direct})
	return err
}

func outcome(err error, write bool) history.Outcome {
	reason := api.ReasonOf(err)
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrNoSuchTable), reason == api.Reason_REASON_NO_SUCH_TABLE:
		return history.NoTable
	case errors.Is(err, client.ErrBeingRestored), reason == api.Reason_REASON_BEING_RESTORED:
		return history.Restoring
	case errors.Is(err, client.ErrConditionFailed), reason == api.Reason_REASON_CONDITION_FAILED:
		return history.ConditionFailed
	case errors.Is(err, client.ErrOutcomeUnknown), reason == api.Reason_REASON_OUTCOME_UNKNOWN:
		return history.Unknown
	case errors.Is(err, client.ErrUnavailable), reason == api.Reason_REASON_UNAVAILABLE,
		errors.Is(err, client.ErrDiskFull), reason == api.Reason_REASON_DISK_FULL,
		reason == api.Reason_REASON_NOT_LEADER, reason == api.Reason_REASON_WRONG_NODE:
		return history.Unavailable
	}
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled: // no answer came
		if write {
			return history.Unknown
		}
		return history.Unavailable
	default:
		return history.Unexpected
	}
}

// request records one request to a table.
func (w *Workload) request(ctx context.Context, via kv, t *table, e history.Event, do func(context.Context, *history.Event) error) history.Outcome {
	ctx, cancel := context.WithTimeout(ctx, w.timeout())
	defer cancel()
	e.Table, e.Via, e.Call = t.name, nameOf(via), w.record.Now()
	err := do(ctx, &e)
	return w.finish(t, e, err)
}

// timeout chooses that of one request.
func (w *Workload) timeout() time.Duration {
	if rand.N(12) == 0 || w.healed.Load() {
		return longTimeout
	}
	return shortTimeout
}

// nameOf returns the name of the node that is asked, or "" for the library.
func nameOf(via kv) string {
	node, _ := via.(nodeKV)
	return node.name
}

func (w *Workload) finish(t *table, e history.Event, err error) history.Outcome {
	if e.Outcome = outcome(err, e.Op == history.Put || e.Op == history.Delete || e.Op == history.Commit); err == nil {
		t.reported.Store(true)
	} else if e.Outcome != history.NoTable && e.Outcome != history.Restoring {
		e.Detail = err.Error()
	}
	return w.record.Add(e).Outcome
}

func (w *Workload) get(ctx context.Context, via kv, t *table, key string) history.Outcome {
	return w.request(ctx, via, t, history.Event{Op: history.Get, Key: key}, func(ctx context.Context, e *history.Event) error {
		value, err := via.Get(ctx, t.name, []byte(key))
		if errors.Is(err, client.ErrNoSuchKey) || api.ReasonOf(err) == api.Reason_REASON_NO_SUCH_KEY {
			e.Value, err = label(nil, t.original(key)), nil
		} else if err == nil {
			e.Value = label(present(value), t.original(key))
		}
		return err
	})
}

// nextValue returns the next of the run's rising numbers, followed by padding that does not compress.
func (w *Workload) nextValue(padding int) []byte {
	value := fmt.Appendf(nil, "%d;", w.writes.Add(1))
	for range padding {
		value = append(value, rand.N[byte](255))
	}
	return value
}

func (w *Workload) put(ctx context.Context, via kv, t *table, key string, padding int) history.Outcome {
	value := w.nextValue(padding)
	return w.request(ctx, via, t, history.Event{Op: history.Put, Key: key, Value: label(value, nil)},
		func(ctx context.Context, _ *history.Event) error { return via.Put(ctx, t.name, []byte(key), value) })
}

func (w *Workload) delete(ctx context.Context, via kv, t *table, key string) history.Outcome {
	return w.request(ctx, via, t, history.Event{Op: history.Delete, Key: key, Value: label(nil, t.original(key))},
		func(ctx context.Context, _ *history.Event) error { return via.Delete(ctx, t.name, []byte(key)) })
}

// scan reads a range. If it breaks off, the part that it did read is recorded too.
func (w *Workload) scan(ctx context.Context, c *client.Client, t *table, start, end string) history.Outcome {
	e := history.Event{Op: history.Scan, Table: t.name, Key: start, End: end, Call: w.record.Now()}
	d := t.differ(start, end)
	for pair, err := range c.Scan(ctx, t.name, client.Range{Start: []byte(start), End: []byte(end)}) {
		if err != nil {
			if part := e; d.last != "" {
				part.End, part.Diff = d.last+"\x00", d.diff
				w.finish(t, part, nil)
			}
			return w.finish(t, e, err)
		}
		d.add(pair.Key, pair.Value)
	}
	e.Diff = d.finish()
	return w.finish(t, e, nil)
}
