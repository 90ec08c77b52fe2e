package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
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
// If the table is rolled back or replaced meanwhile, they are all from before that or all from after it.
func (c *Client) GetMany(ctx context.Context, table string, keys [][]byte) ([]Result, error) {
	results, valid := make([]Result, len(keys)), make([]int, 0, len(keys))
	for i, key := range keys {
		if results[i].Err = translate(ctx, route.CheckPair(table, key, nil)); results[i].Err == nil {
			valid = append(valid, i)
		}
	}
	for {
		// Keys whose shards are down are put off, so that waiting for them takes none of the others' time.
		g := &multiGet{client: c, table: table, keys: keys, results: results}
		g.read(ctx, g.read(route.WithoutWaiting(ctx), valid))
		if !g.from.Mixed() {
			break
		}
		for _, i := range valid {
			results[i] = Result{}
		}
	}
	for _, r := range results {
		if r.Err != nil && !errors.Is(r.Err, ErrNoSuchKey) {
			return results, r.Err
		}
	}
	return results, nil
}

// A multiGet is one reading of all the keys of a call of GetMany.
type multiGet struct {
	client  *Client
	table   string
	keys    [][]byte
	results []Result
	from    route.TableIDs
}

// read fills in the results at some positions. It returns those that were unavailable before their time had run out.
func (g *multiGet) read(ctx context.Context, positions []int) (putOff []int) {
	all := slices.Collect(slices.Chunk(positions, getRunKeys))
	var runs errgroup.Group
	runs.SetLimit(getRuns)
	for i, run := range all {
		runs.Go(func() error { all[i] = g.readRun(ctx, run, min(len(all), getRuns)); return nil })
	}
	_ = runs.Wait() // they return no errors
	return slices.Concat(all...)
}

// readRun is read for one of so many runs. If a response has no room for some keys, it asks for fewer at a time.
func (g *multiGet) readRun(ctx context.Context, positions []int, runs int) (putOff []int) {
	c := g.client
	for most := len(positions); len(positions) > 0; {
		in, began := g.newRequest(positions[:min(most, len(positions))], runs), time.Now()
		response, err := request(ctx, c, c.router.GetMany, in)
		if err != nil {
			for _, i := range positions {
				g.results[i].Err = err
			}
			break
		}
		took := time.Since(began)
		g.from.Note(response.TableId)
		c.sending.note(runs, proto.Size(in), took, c.timeout)
		c.receiving.note(runs, proto.Size(response), took, c.timeout)
		for _, part := range response.Failed {
			err := translate(ctx, part.Err())
			for _, i := range part.Positions {
				if g.results[positions[i]].Err = err; errors.Is(err, ErrUnavailable) && took < c.timeout && ctx.Err() == nil {
					putOff = append(putOff, positions[i])
				}
			}
		}
		omitted := g.keep(positions, response.Results)
		positions, most = append(omitted, positions[len(in.Keys):]...), 2*(len(in.Keys)-len(omitted))
	}
	return putOff
}

// newRequest asks for as many of some keys as the windows allow. Keys of one group get all the room there is, to be of one moment.
func (g *multiGet) newRequest(positions []int, runs int) *api.GetManyRequest {
	in, room := &api.GetManyRequest{Table: g.table}, getKeyBytes
	if slices.ContainsFunc(positions, func(i int) bool { return !keys.Together(g.keys[positions[0]], g.keys[i]) }) {
		in.MaxBytes, room = uint32(g.client.receiving.size(runs)), min(room, g.client.sending.size(runs))
	}
	for _, i := range positions {
		if room -= len(g.keys[i]); room < 0 && in.Keys != nil {
			break
		}
		in.Keys = append(in.Keys, g.keys[i])
	}
	return in
}

// keep stores the answers for some positions, and returns those to ask for again.
func (g *multiGet) keep(positions []int, answers []*api.Lookup) (omitted []int) {
	for i, found := range answers {
		switch result := &g.results[positions[i]]; found.Outcome {
		case api.Lookup_OUTCOME_FOUND:
			*result = Result{Value: found.Value}
		case api.Lookup_OUTCOME_ABSENT:
			*result = Result{Err: ErrNoSuchKey}
		case api.Lookup_OUTCOME_OMITTED:
			omitted = append(omitted, positions[i])
		case api.Lookup_OUTCOME_FAILED:
		}
	}
	return omitted
}
