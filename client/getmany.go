package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// GetMany reads runs of up to getRunKeys keys, getRuns at once. A request has up to getKeyBytes of keys.
const (
	getRunKeys  = 2048
	getRuns     = 8
	getKeyBytes = 1 << 20
)

// Result is what [Client.Get] would return for one key.
type Result struct {
	Value []byte
	Err   error
}

// GetMany reads any number of keys, from any shards. It always returns a result for each key, in order.
// The error is the first of theirs that is not [ErrNoSuchKey].
//
// Each key's read is linearizable, but they are of one moment only if the keys are
// all of one key group, there are at most 2,048 with 1 MiB in all, and their values add up to at most 2 MiB.
func (c *Client) GetMany(ctx context.Context, table string, keys [][]byte) ([]Result, error) {
	results, valid := make([]Result, len(keys)), make([]int, 0, len(keys))
	for i, key := range keys {
		if results[i].Err = translate(ctx, route.CheckPair(table, key, nil)); results[i].Err == nil {
			valid = append(valid, i)
		}
	}
	var runs errgroup.Group
	runs.SetLimit(getRuns)
	for run := range slices.Chunk(valid, getRunKeys) {
		runs.Go(func() error { c.getRun(ctx, table, keys, run, results); return nil })
	}
	_ = runs.Wait() // they return no errors
	for _, r := range results {
		if r.Err != nil && !errors.Is(r.Err, ErrNoSuchKey) {
			return results, r.Err
		}
	}
	return results, nil
}

// getRun fills in the results at some positions. If a response has no room for some, it asks for fewer at a time.
func (c *Client) getRun(ctx context.Context, table string, keys [][]byte, positions []int, results []Result) {
	for most := len(positions); len(positions) > 0; {
		in, size := &api.GetManyRequest{Table: table}, 0
		for _, i := range positions[:min(most, len(positions))] {
			if size += len(keys[i]); size > getKeyBytes {
				break
			}
			in.Keys = append(in.Keys, keys[i])
		}
		response, err := request(ctx, c, c.router.GetMany, in)
		if err != nil {
			for _, i := range positions {
				results[i].Err = err
			}
			return
		}
		for _, part := range response.Failed {
			err := translate(ctx, part.Err())
			for _, i := range part.Positions {
				results[positions[i]].Err = err
			}
		}
		var omitted []int
		for i, found := range response.Results {
			switch result := &results[positions[i]]; found.Outcome {
			case api.Lookup_OUTCOME_FOUND:
				result.Value = found.Value
			case api.Lookup_OUTCOME_ABSENT:
				result.Err = ErrNoSuchKey
			case api.Lookup_OUTCOME_OMITTED:
				omitted = append(omitted, positions[i])
			case api.Lookup_OUTCOME_FAILED:
			}
		}
		positions, most = append(omitted, positions[len(in.Keys):]...), 2*(len(in.Keys)-len(omitted))
	}
}
