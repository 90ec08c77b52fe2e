package client

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route"
	"github.com/longshore-db/longshore/internal/transport/scanpage"
)

// Pair is a key and its value. The caller may keep both.
type Pair struct{ Key, Value []byte }

// Range selects the pairs of a scan. The zero value is the whole table.
type Range struct {
	Start []byte // inclusive; empty is the table's start
	End   []byte // exclusive; empty is the table's end
	Limit int    // the most pairs to return; 0 is no limit
	// TableID, if set, makes the scan fail with ErrNoSuchTable unless the name
	// still means the table that had this [Table.ID].
	TableID uint64
	// ReadAhead makes a long scan several times as fast, by reading up to about 25 MiB ahead of the caller, in
	// parallel. A page may then be older than the one before it. A scan with a Limit never reads ahead.
	ReadAhead bool

	history []byte // in which TableID was looked up, if by Ranges
}

// Prefix returns the range of the keys that begin with prefix.
func Prefix(prefix []byte) Range {
	end := append([]byte(nil), prefix...)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Range{Start: prefix, End: end}
}

// Scan yields a table's pairs in bytewise order of key. An error ends it.
//
// Each page is a linearizable read, but the scan as a whole is no snapshot: a
// key that is written meanwhile may appear with its old or its new value. A key
// that is there throughout appears exactly once.
func (c *Client) Scan(ctx context.Context, table string, r Range) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		for page, err := range c.ScanPages(ctx, table, r) {
			if err != nil {
				yield(Pair{}, err)
				return
			}
			for _, pair := range page {
				if !yield(pair, nil) {
					return
				}
			}
		}
	}
}

// ScanPages is like [Client.Scan], but yields the answer to each request as it
// arrives. A page may be empty.
func (c *Client) ScanPages(ctx context.Context, table string, r Range) iter.Seq2[[]Pair, error] {
	return func(yield func([]Pair, error) bool) {
		whole := &api.ScanRequest{Table: table, Start: r.Start, End: r.End, TableId: r.TableID, History: r.history}
		responses := c.pages(ctx, whole, r.Limit)
		if r.ReadAhead && r.Limit <= 0 {
			responses = c.pagesAhead(ctx, whole)
		}
		expected := 0
		for response, err := range responses {
			if err != nil {
				yield(nil, err)
				return
			}
			page := pairsOf(response, route.SharesPairs(ctx), expected)
			if expected = len(page) + len(page)/8; !yield(page, nil) {
				return
			}
		}
	}
}

// pairsOf returns a page's pairs. Unless they are shared they are copies, so that a caller who keeps one does not keep the page.
func pairsOf(page *api.ScanResponse, shared bool, expected int) []Pair {
	pairs := make([]Pair, 0, expected)
	for key, value := range scanpage.Pairs(page) {
		if !shared {
			key, value = bytes.Clone(key), bytes.Clone(value)
		}
		pairs = append(pairs, Pair{Key: key, Value: value})
	}
	return pairs
}

// pages sends a request again and again, moving its start past each page. It ends after
// an error, before a pair that a small request leaves out, and after limit pairs if that is positive.
func (c *Client) pages(ctx context.Context, next *api.ScanRequest, limit int) iter.Seq2[*api.ScanResponse, error] {
	return func(yield func(*api.ScanResponse, error) bool) {
		for left := limit; ; {
			next.Limit = uint32(min(max(left, 0), math.MaxInt32))
			page, err := request(ctx, c, c.router.Scan, next)
			if limit > 0 {
				left -= scanpage.Len(page)
			}
			if !yield(page, err) || err != nil || page.Large || len(page.Next) == 0 || limit > 0 && left <= 0 {
				return
			}
			next.Start, next.TableId, next.History = page.Next, page.TableId, page.History
		}
	}
}

// Ranges divides a table at its shards' edges, into ranges that different nodes
// can serve at once. They are in order and cover the table, even if its shards
// change afterwards. Each has TableID set, so all read the same table.
func (c *Client) Ranges(ctx context.Context, table string) ([]Range, error) {
	found, err := request(ctx, c, c.router.Boundaries, table)
	if err != nil {
		return nil, err
	}
	ranges := slices.Repeat([]Range{{TableID: found.TableID, history: found.History}}, len(found.Keys)+1)
	for i, edge := range found.Keys {
		edge = append([]byte(nil), edge...) // the router keeps its own
		ranges[i].End, ranges[i+1].Start = edge, edge
	}
	return ranges, nil
}
