// Package meter measures the requests that a node serves as a leader, and finds the keys that divide them.
// Its work and its reports follow what clients use, and not what the node holds. It does no I/O, and time is passed in.
package meter

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// Window is the least time that one report covers.
	Window = time.Second
	// A report lists at most so many shards, and as many tables.
	listed = 16
	// bytesPerLoad cost a node about as much to serve as one more request does.
	bytesPerLoad = 4 << 10
)

// A Use is one request that has been served.
type Use struct {
	Key   []byte // its first cluster key
	Keys  int    // that it named
	Bytes int    // read or written
	Write bool
	// Bulk requests pass through the keys once, so they are shown but add no load: moving their shards would come too late.
	Bulk bool
}

// load is in small reads. A write counts twice, since its leader sends it to two others.
func (u Use) load() float64 {
	switch load := float64(u.Keys) + float64(u.Bytes)/bytesPerLoad; {
	case u.Bulk:
		return 0
	case u.Write:
		return 2 * load
	default:
		return load
	}
}

type totals struct{ requests, bytes, load, writeLoad float64 }

func (t totals) plus(u Use) totals {
	t.requests, t.bytes, t.load = t.requests+1, t.bytes+float64(u.Bytes), t.load+u.load()
	if u.Write {
		t.writeLoad += u.load()
	}
	return t
}

func (t totals) per(span time.Duration) *pb.Rates {
	s := span.Seconds()
	return &pb.Rates{Requests: t.requests / s, Bytes: t.bytes / s, Load: t.load / s, WriteLoad: t.writeLoad / s}
}

// weight orders the lists of a report.
func (t totals) weight() float64 { return max(t.load, t.requests+t.bytes/bytesPerLoad) }

// A tally is one shard's part of a window, or of as much of it as the shard has had its present end.
type tally struct {
	totals
	end    []byte
	since  time.Time // of its first request
	sample sample
	trend  trend // set by Report
}

// A Meter is safe for concurrent use. The zero Meter is ready.
type Meter struct {
	mu     sync.Mutex
	began  time.Time
	shards map[uint64]*tally
	tables map[uint64]totals
	last   map[uint64]*tally // the shards of the last report
}

// Note counts a request to a shard that now ends at the given key. It keeps end.
func (m *Meter) Note(now time.Time, shard uint64, end []byte, u Use) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shards == nil {
		m.shards, m.tables = map[uint64]*tally{}, map[uint64]totals{}
	}
	t := m.shards[shard]
	if t == nil || !bytes.Equal(t.end, end) {
		t = &tally{end: end, since: now}
		m.shards[shard] = t
	}
	if t.totals = t.plus(u); t.load > sampleFrom && rand.Float64()*(t.load-sampleFrom) < sampleKeys*u.load() {
		t.sample.add(u.Key)
	}
	table, _ := keys.Decode(u.Key)
	m.tables[table] = m.tables[table].plus(u)
}

// Report ends the window if it is long enough, and otherwise returns nil, as it does if there were no requests.
// It calls edge for each shard in the report, and reports the key that this returns.
func (m *Meter) Report(now time.Time, edge func(*pb.ShardLoad, Edges) []byte) *pb.LoadReport {
	m.mu.Lock()
	window, shards, tables, last := now.Sub(m.began), m.shards, m.tables, m.last
	if window < Window {
		m.mu.Unlock()
		return nil
	}
	m.began, m.shards, m.tables, m.last = now, nil, nil, nil
	m.mu.Unlock()
	if len(shards) == 0 {
		return nil
	}
	report, reported := new(pb.LoadReport), map[uint64]*tally{}
	for _, t := range shards {
		report.OtherLoad += t.load / window.Seconds()
	}
	for _, id := range heaviest(shards, func(t *tally) float64 { return t.weight() }) {
		t, span := shards[id], window
		if was := last[id]; was != nil && bytes.Equal(was.end, t.end) {
			t.trend = was.trend
		} else if t.load > sampleFrom { // it may have only just come here, or been split
			span = max(now.Sub(t.since), Window/4)
		}
		t.trend.add(t.sample)
		load := &pb.ShardLoad{Shard: id, End: t.end, Rates: t.per(span)}
		load.Edge = edge(load, slices.Clone(t.trend.edges))
		report.Shards, reported[id] = append(report.Shards, load), t
		report.OtherLoad = max(0, report.OtherLoad-t.load/window.Seconds())
	}
	for _, id := range heaviest(tables, totals.weight) {
		report.Tables = append(report.Tables, &pb.TableLoad{Table: id, Rates: tables[id].per(window)})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last = reported
	return report
}

// heaviest returns the ids that a report lists, heaviest first.
func heaviest[T any](all map[uint64]T, weight func(T) float64) (ids []uint64) {
	var least float64 // of a full list
	for id, item := range all {
		if w := weight(item); w > least {
			i, _ := slices.BinarySearchFunc(ids, w, func(o uint64, w float64) int { return cmp.Compare(w, weight(all[o])) })
			if ids = slices.Insert(ids, i, id); len(ids) > listed {
				ids = ids[:listed]
				least = weight(all[ids[listed-1]])
			}
		}
	}
	return ids
}
