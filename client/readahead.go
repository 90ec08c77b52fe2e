package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/limits"
)

// A scan that reads ahead is a queue of parts, in key order, each with its own reader. A node divides its shard into
// parts of a little under partPages pages. The page that brings its keys is a part by itself.
const (
	partsAhead = 4
	partPages  = 4
	pageBytes  = 1 << 20
	// partMemory is more than a part's pages take, even with tiny pairs. A process with little memory has fewer parts.
	partMemory = 16 << 20
)

// A scanPart is closed after its last page or its first error.
type scanPart chan scanResult

type scanResult struct {
	page *api.ScanResponse
	err  error
}

// pagesAhead is pages with several requests in flight. From a pair that is larger than a page on, it sends one at a time.
func (c *Client) pagesAhead(ctx context.Context, whole *api.ScanRequest) iter.Seq2[*api.ScanResponse, error] {
	return func(yield func(*api.ScanResponse, error) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		reading, stop := context.WithCancel(ctx)
		defer stop()
		parts := make(chan scanPart, limits.Buffer(partsAhead*partMemory)/partMemory)
		readers.Go(func() {
			defer close(parts)
			c.startParts(reading, whole, parts, &readers)
		})
		for part := range parts {
			for result := range part {
				switch {
				case ctx.Err() != nil: // an earlier part may have ended before its last page
					yield(nil, interrupted(ctx))
					return
				case result.page.GetLarge():
					stop()
					c.pages(ctx, &api.ScanRequest{Table: whole.Table, TableId: result.page.TableId, History: result.page.History, Start: result.page.Next, End: whole.End}, 0)(yield)
					return
				case result.err != nil:
					stop() // first, since the caller may try again before it returns
					yield(nil, result.err)
					return
				case !yield(result.page, nil):
					return
				}
			}
		}
		if ctx.Err() != nil {
			yield(nil, interrupted(ctx))
		}
	}
}

// startParts queues parts that cover a scan. It stops early only after an error or a large pair, or if ctx ends.
func (c *Client) startParts(ctx context.Context, whole *api.ScanRequest, parts chan<- scanPart, readers *sync.WaitGroup) {
	rest := &api.ScanRequest{Table: whole.Table, TableId: whole.TableId, History: whole.History, Start: whole.Start, End: whole.End, Small: true}
	for {
		began := time.Now()
		page, err := request(ctx, c, c.router.Scan, rest)
		rest.Divide = c.hasTimeForParts(proto.Size(page), time.Since(began))
		first := make(scanPart, 1)
		first <- scanResult{page, err}
		close(first)
		if !send(ctx, parts, first) || err != nil || page.Large || len(page.Next) == 0 {
			return
		}
		rest.Start, rest.TableId, rest.History = page.Next, page.TableId, page.History
		for _, end := range page.Divisions {
			part := make(scanPart, partPages)
			if !send(ctx, parts, part) {
				return
			}
			pages := c.pages(ctx, &api.ScanRequest{Table: rest.Table, TableId: rest.TableId, History: rest.History, Start: rest.Start, End: end, Small: true}, 0)
			readers.Go(func() {
				defer close(part)
				pages(func(page *api.ScanResponse, err error) bool { return send(ctx, part, scanResult{page, err}) })
			})
			rest.Start = end
		}
	}
}

// hasTimeForParts reports whether a link that took so long for so many bytes carries a page of every part well within the timeout.
func (c *Client) hasTimeForParts(bytes int, took time.Duration) bool {
	const margin = 6
	return float64(bytes)*c.timeout.Seconds() > margin*(partsAhead+1)*pageBytes*took.Seconds()
}

// interrupted returns the error of a read whose context has ended.
func interrupted(ctx context.Context) error {
	return translate(ctx, status.FromContextError(ctx.Err()).Err())
}

// send reports whether it has sent a value before ctx ended.
func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
