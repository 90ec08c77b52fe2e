package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/keys"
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
	_, err := e.data.IngestAndExcise(context.Background(), local, nil, external, keyRange(span))
	return err
}

// checkEdges fails if a table that lies across an end of span may be unreadable just outside it.
// Pebble seeks there to cut the table, takes an error for "no keys", and drops the neighbour's part.
func (e *Engine) checkEdges(span keys.Span) error {
	return errors.Join(
		e.checkEdge(span.Start, &pebble.IterOptions{UpperBound: span.Start}, (*pebble.Iterator).Last),
		e.checkEdge(span.End, &pebble.IterOptions{LowerBound: span.End}, (*pebble.Iterator).First),
	)
}

func (e *Engine) checkEdge(edge []byte, outside *pebble.IterOptions, seek func(*pebble.Iterator) bool) error {
	iter, err := e.data.NewIter(outside)
	if err != nil {
		return err
	}
	seek(iter)
	unreadable := iter.Close()
	if unreadable == nil {
		return nil
	}
	tables, err := e.tablesIn(keys.Span{Start: edge, End: successor(edge)})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return bytes.Compare(t.Smallest.UserKey, edge) < 0 }) {
		return nil // the trouble is wholly the neighbour's
	}
	if isDamage(unreadable) {
		return fmt.Errorf("%w beside it: %w", ErrDamaged, unreadable)
	}
	return unreadable
}

// tablesIn returns the current tables that overlap span. Its cost grows with all tables.
func (e *Engine) tablesIn(span keys.Span) ([]pebble.SSTableInfo, error) {
	levels, err := e.data.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	return slices.Concat(levels...), err
}
