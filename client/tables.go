package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// The states of a table.
const (
	StateRestoring   = api.TableRestoring
	StateReady       = api.TableReady
	StateFailed      = api.TableFailed      // its restore met a damaged file
	StateUnavailable = api.TableUnavailable // it was ready, and one of its shards cannot be read
)

// relistPause separates the tries of a listing that broke.
const relistPause = 100 * time.Millisecond

// Table describes a table.
type Table struct {
	Name string
	// ID is never reused, unless the whole cluster goes back to a snapshot. A table that is dropped and restored again
	// has a new one, and so has one that is replaced.
	ID uint64
	// StoredID is zero, or the id that its keys have on the nodes' disks, if it has been replaced in place.
	StoredID uint64
	// Version begins at zero, and rises when the table is renamed or about to be replaced.
	Version uint64
	State   string
	// Keys, Bytes and Checksum are the backup's. Later writes do not change them.
	Keys, Bytes, Checksum uint64
	// Created says that the table came from no backup, so those three say nothing about it.
	Created bool
	// Reason says why the table failed, is unavailable, or waits for the store.
	Reason string
	// OpensIn is about how long a table that is restoring will take to become ready. It is zero if
	// that is not known, as while the job is paused or has only just begun.
	OpensIn time.Duration
	// Copies is 1 or 2 while a restore has yet to give all of a ready table its three copies. Otherwise it is zero.
	Copies int
}

// Tables yields, in order of name, the tables that match any of the globs, or
// all tables if there is none. An error ends it. A table that exists throughout
// appears exactly once, even if it is renamed. If a coordinator fails meanwhile,
// the listing goes on from the last name or, after a rename, ends with [ErrUnavailable].
func (c *Client) Tables(ctx context.Context, globs ...string) iter.Seq2[Table, error] {
	return func(yield func(Table, error) bool) {
		l := listing{client: c, request: &api.ListTablesRequest{Patterns: globs}, ctx: ctx}
		defer l.drop()
		for {
			tables, err := request(ctx, c, l.next, struct{}{})
			if errors.Is(err, io.EOF) {
				return
			}
			if err != nil {
				yield(Table{}, err)
				return
			}
			for _, t := range tables {
				l.request.After = t.Name
				table := Table{Name: t.Name, ID: t.Id, State: t.State, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, Created: t.Created, Reason: t.Reason}
				table.OpensIn, table.Copies, table.Version, table.StoredID = duration(t.SecondsLeft), int(t.Copies), t.Version, t.StoredId
				if !yield(table, nil) {
					return
				}
			}
		}
	}
}

// listing is a stream of tables that is opened again when it breaks.
type listing struct {
	client  *Client
	request *api.ListTablesRequest
	ctx     context.Context // of the whole listing, which outlives each page's

	stream api.Directory_ListTablesClient // nil until opened
	cancel context.CancelCauseFunc
}

// next returns the next page, or io.EOF.
func (l *listing) next(ctx context.Context, _ struct{}) ([]*api.Table, error) {
	for {
		page, err := l.receive(ctx)
		switch {
		case err == nil:
			l.request.Naming = page.Naming
			return page.Tables, nil
		case api.ReasonOf(err) == api.Reason_REASON_REFUSED:
			return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "%s", status.Convert(err).Message())
		case !errors.Is(sentinelOf(err), ErrUnavailable):
			return nil, err
		}
		l.drop()
		// A busy leader is waited for. Nodes list tables too, but a restore needs their links.
		if !parallel.Sleep(ctx, max(directory.RetryAfter(err), relistPause)) {
			return nil, err
		}
	}
}

func (l *listing) receive(ctx context.Context) (_ *api.ListTablesResponse, err error) {
	if l.stream == nil {
		var streamCtx context.Context
		streamCtx, l.cancel = context.WithCancelCause(l.ctx)
		if l.stream, err = l.client.leader.ListTables(streamCtx, l.request); err != nil {
			return nil, err
		}
	}
	cancel := l.cancel
	defer context.AfterFunc(ctx, func() { cancel(ctx.Err()) })()
	return l.stream.Recv()
}

func (l *listing) drop() {
	if l.cancel != nil {
		l.cancel(nil)
	}
	l.stream = nil
}
