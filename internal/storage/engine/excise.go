package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// excise durably removes all data in span. The caller holds the lock that makes the span its own.
//
// It avoids Pebble's Excise, which fails on a span that ends at an attached file's last key.
func (e *Engine) excise(span keys.Span) error {
	if err := e.ingestOver(span, nil, nil); err != nil {
		return fmt.Errorf("remove %x: %w", span, err)
	}
	return nil
}

// ingestOver atomically replaces span's data. The caller holds the lock that makes the span its own.
func (e *Engine) ingestOver(span keys.Span, local []string, external []pebble.ExternalFile) error {
	if err := e.checkEdges(span); err != nil {
		return err
	}
	defer e.janitor.dataRemoved()
	defer e.tables.outdate() // Pebble has no event for an excise alone
	_, err := e.data.IngestAndExcise(context.Background(), local, nil, external, keyRange(span))
	return err
}

// checkEdges fails if a table that lies across an end of span may be unreadable just outside it.
// Pebble seeks there to divide the table, takes an error for "no keys", and drops the neighbour's part.
func (e *Engine) checkEdges(span keys.Span) error {
	return errors.Join(e.checkEdge(span.Start, true), e.checkEdge(span.End, false))
}

// CheckInstall fails, without changing anything, if damage at the edges of staged's span would now make Install fail.
func (e *Engine) CheckInstall(staged *Staged) error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	return e.checkEdges(staged.span)
}

// checkEdge checks what lies just before edge, or else from edge on.
func (e *Engine) checkEdge(edge []byte, before bool) error {
	outside, seek := &pebble.IterOptions{LowerBound: edge}, (*pebble.Iterator).First
	if before {
		outside, seek = &pebble.IterOptions{UpperBound: edge}, (*pebble.Iterator).Last
	}
	iter, err := e.data.NewIter(outside)
	if err != nil {
		return err
	}
	seek(iter)
	if iter.Close() == nil {
		return nil
	}
	// The trouble may be in a table further off, which the excise leaves alone.
	tables, err := e.tablesIn(keys.Span{Start: edge, End: successor(edge)})
	if err != nil {
		return err
	}
	for _, table := range tables {
		if bytes.Compare(table.Smallest.UserKey, edge) >= 0 {
			continue
		}
		path, err := e.seekIn(table, edge, before)
		if isUnreadable(err) {
			go e.examine(tableSpan(table), path)
			return fmt.Errorf("%w beside it: %w", ErrDamaged, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// seekIn reads what Pebble must read to divide a table at edge. It returns the name of the table's file.
func (e *Engine) seekIn(table pebble.SSTableInfo, edge []byte, before bool) (path string, _ error) {
	file, ok := e.backingsOf([]pebble.SSTableInfo{table})[uint64(table.BackingSSTNum)]
	if !ok {
		return "", nil // a compaction has read and replaced it
	}
	if path = e.data.ObjProvider().Path(file); file.IsExternal() {
		edge = edge[keys.PrefixLen:]
	}
	reader, err := e.openAsPebble(context.Background(), file)
	if err != nil {
		return path, err
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return path, errors.Join(err, reader.Close())
	}
	if before {
		iter.SeekLT(edge, 0)
	} else {
		iter.SeekGE(edge, 0)
	}
	return path, errors.Join(iter.Error(), iter.Close(), reader.Close())
}

// openTable opens one of the data database's files past Pebble's caches.
func (e *Engine) openTable(ctx context.Context, file objstorage.ObjectMetadata) (*sstable.Reader, error) {
	if file.IsExternal() {
		return e.newReader(ctx, e.packs.attached(parseExtent(file.Remote.CustomObjectName)))
	}
	return e.openAsPebble(ctx, file)
}

// openAsPebble is openTable with Pebble's reading ahead and behind, so that it meets every error that Pebble would.
func (e *Engine) openAsPebble(ctx context.Context, file objstorage.ObjectMetadata) (*sstable.Reader, error) {
	readable, err := openPastCache(ctx, e.data, file)
	if err != nil {
		return nil, err
	}
	return e.newReader(ctx, readable)
}

func (e *Engine) newReader(ctx context.Context, readable objstorage.Readable) (*sstable.Reader, error) {
	reader, err := sstable.NewReader(ctx, readable, e.readerOptions)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

// tablesIn returns the current tables that overlap span. Its cost grows with all tables.
func (e *Engine) tablesIn(span keys.Span) ([]pebble.SSTableInfo, error) {
	levels, err := e.data.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	return slices.Concat(levels...), err
}
