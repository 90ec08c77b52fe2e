package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

const (
	keyGroups = 4 // per table
	bulkKeys  = 6
)

// swapHotKey reads a key that others put and delete, and changes it if it is still the same.
func (w *Workload) swapHotKey(ctx context.Context, random *rand.Rand) {
	if t := w.hotTable(random); !t.readOnly {
		w.update(ctx, random, t, t.key(hot(random, t)))
	}
}

// updateKeyGroup does the same for all the keys of a group.
func (w *Workload) updateKeyGroup(ctx context.Context, random *rand.Rand) {
	if t, group := w.hotTable(random), fmt.Sprintf("{{%d}}", zipf(random, keyGroups)); !t.readOnly {
		w.update(ctx, random, t, group+"a", group+"b", group+"c")
	}
}

// update reads keys at one moment, and then puts or deletes each, on the condition that some are unchanged.
func (w *Workload) update(ctx context.Context, random *rand.Rand, t *table, keys ...string) {
	var found []client.Result
	via := w.route(random)
	read := w.request(ctx, via, t, history.Event{Op: history.Snapshot}, func(ctx context.Context, e *history.Event) error {
		found = batchesOf(via).getMany(ctx, t.name, keys)
		shown := map[string]string{}
		for i, key := range keys {
			if found[i].Err != nil {
				return found[i].Err
			}
			shown[key] = label(found[i].Value, t.original(key))
		}
		e.Diff = shown
		return nil
	})
	if read != history.OK {
		return
	}
	e := history.Event{Op: history.Commit, Conditions: map[string]string{}, Diff: map[string]string{}}
	var conditions, writes []client.Pair
	for _, i := range random.Perm(len(keys)) {
		key, value := keys[i], w.nextValue(0)
		if random.IntN(8) == 0 {
			value = nil
		}
		if conditions == nil || random.IntN(2) == 0 {
			conditions, e.Conditions[key] = append(conditions, client.Pair{Key: []byte(key), Value: found[i].Value}), label(found[i].Value, t.original(key))
		}
		writes, e.Diff[key] = append(writes, client.Pair{Key: []byte(key), Value: value}), label(value, t.original(key))
	}
	via = w.route(random)
	w.request(ctx, via, t, e, func(ctx context.Context, e *history.Event) error {
		failed, err := batchesOf(via).commit(ctx, t.name, conditions, writes)
		e.Key = string(conditions[failed].Key)
		return err
	})
}

// useManyKeys writes or reads hot keys of several shards in one request, and records each key's outcome.
func (w *Workload) useManyKeys(ctx context.Context, random *rand.Rand) {
	t, via := w.hotTable(random), w.route(random)
	var keys []string
	for len(keys) < bulkKeys {
		keys = append(keys, t.key(random.Int64N(hotKeys)*hotStride))
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)

	ctx, cancel := context.WithTimeout(ctx, w.timeout())
	defer cancel()
	e := history.Event{Op: history.Get, Table: t.name, Via: nameOf(via), Call: w.record.Now()}
	if t.readOnly || random.IntN(2) == 0 {
		for i, found := range batchesOf(via).getMany(ctx, t.name, keys) {
			e.Key, e.Value = keys[i], label(found.Value, t.original(keys[i]))
			w.finish(t, e, found.Err)
		}
		return
	}
	pairs := make([]client.Pair, len(keys))
	for i, key := range keys {
		pairs[i] = client.Pair{Key: []byte(key), Value: w.nextValue(0)}
	}
	for i, err := range batchesOf(via).putMany(ctx, t.name, pairs) {
		e.Op, e.Key, e.Value = history.Put, keys[i], label(pairs[i].Value, nil)
		w.finish(t, e, err)
	}
}

// batchKV is a way to make requests with several keys. A nil value stands for an absent key.
type batchKV interface {
	getMany(ctx context.Context, table string, keys []string) []client.Result
	putMany(ctx context.Context, table string, pairs []client.Pair) []error
	// commit returns the position of the condition that failed, or 0.
	commit(ctx context.Context, table string, conditions, writes []client.Pair) (failed int, _ error)
}

func batchesOf(via kv) batchKV {
	if c, ok := via.(*client.Client); ok {
		return libraryKV{c}
	}
	return via.(nodeKV)
}

func keyBytes(keys []string) (all [][]byte) {
	for _, key := range keys {
		all = append(all, []byte(key))
	}
	return all
}

type libraryKV struct{ *client.Client }

func (c libraryKV) getMany(ctx context.Context, table string, keys []string) []client.Result {
	results, _ := c.GetMany(ctx, table, keyBytes(keys))
	for i, r := range results {
		if errors.Is(r.Err, client.ErrNoSuchKey) {
			results[i].Err = nil
		} else {
			results[i].Value = present(r.Value)
		}
	}
	return results
}

func (c libraryKV) putMany(ctx context.Context, table string, pairs []client.Pair) []error {
	writer, errs := c.NewWriter(ctx), make([]error, len(pairs))
	for i, pair := range pairs {
		errs[i] = writer.Put(table, pair.Key, pair.Value)
	}
	if failure, ok := errors.AsType[*client.WriteError](writer.Flush()); ok {
		for _, f := range failure.Failed {
			errs[slices.IndexFunc(pairs, func(p client.Pair) bool { return string(p.Key) == string(f.Key) })] = f.Err
		}
	}
	return errs
}

func (c libraryKV) commit(ctx context.Context, table string, conditions, writes []client.Pair) (int, error) {
	batch := c.Batch(table)
	for _, pair := range conditions {
		if pair.Value == nil {
			batch.If(pair.Key, client.Absent())
		} else {
			batch.If(pair.Key, client.Equals(pair.Value))
		}
	}
	for _, pair := range writes {
		if pair.Value == nil {
			batch.Delete(pair.Key)
		} else {
			batch.Put(pair.Key, pair.Value)
		}
	}
	err := batch.Commit(ctx)
	failed, _ := client.FailedCondition(err)
	return failed, err
}

var errNotTried = api.Errorf(api.Reason_REASON_WRONG_NODE, "the node left the key to another request")

// errorsByKey spreads the outcome of a request for count keys over them.
func errorsByKey(count int, failed []*api.FailedPart, left uint32, err error) []error {
	errs := slices.Repeat([]error{err}, count)
	for _, part := range failed {
		for _, i := range part.Positions {
			errs[i] = part.Err()
		}
	}
	for i := count - int(left); i < count; i++ {
		errs[i] = errNotTried
	}
	return errs
}

func (n nodeKV) getMany(ctx context.Context, table string, keys []string) []client.Result {
	reply, err := n.kv.GetMany(ctx, &api.GetManyRequest{Table: table, Keys: keyBytes(keys), Direct: n.direct})
	results := make([]client.Result, len(keys))
	for i, err := range errorsByKey(len(keys), reply.GetFailed(), reply.GetLeft(), err) {
		switch {
		case err != nil:
			results[i].Err = err
		case reply.Results[i].Outcome == api.Lookup_OUTCOME_FOUND:
			results[i].Value = present(reply.Results[i].Value)
		case reply.Results[i].Outcome != api.Lookup_OUTCOME_ABSENT:
			results[i].Err = errNotTried
		}
	}
	return results
}

func (n nodeKV) putMany(ctx context.Context, table string, pairs []client.Pair) []error {
	reply, err := n.kv.WriteMany(ctx, &api.WriteManyRequest{Table: table, Writes: writesOf(pairs), Direct: n.direct})
	return errorsByKey(len(pairs), reply.GetFailed(), reply.GetLeft(), err)
}

func (n nodeKV) commit(ctx context.Context, table string, conditions, writes []client.Pair) (int, error) {
	request := &api.CommitRequest{Table: table, Writes: writesOf(writes), Direct: n.direct}
	for _, pair := range conditions {
		c := &api.Condition{Key: pair.Key, Test: &api.Condition_Value{Value: pair.Value}}
		if pair.Value == nil {
			c.Test = &api.Condition_Absent{Absent: true}
		}
		request.Conditions = append(request.Conditions, c)
	}
	_, err := n.kv.Commit(ctx, request)
	return int(api.FailureOf(err).GetCondition()), err
}

func writesOf(pairs []client.Pair) (writes []*api.Write) {
	for _, pair := range pairs {
		writes = append(writes, &api.Write{Key: pair.Key, Value: pair.Value, Delete: pair.Value == nil})
	}
	return writes
}
