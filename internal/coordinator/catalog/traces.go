package catalog

import (
	"bytes"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// traceTable has a created table's shard store that the table exists. Until it has pairs, a rebuilt catalog could find no other trace of it.
func (c *Catalog) traceTable(id uint64) {
	if c.Table(id).GetState() == pb.TableRecord_READY {
		for _, s := range slices.Collect(c.ShardsIn(keys.TableSpan(id))) {
			c.fence(s, &pb.Fence{Table: id, Waived: true})
		}
	}
}

// Tracing reports whether a shard that is not lost has yet to store that a table exists.
func (c *Catalog) Tracing(id uint64) bool {
	span := keys.TableSpan(id)
	for s := range c.ShardsIn(span) {
		if !s.Lost && slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return f.Version == 0 && f.Span().Overlaps(span) }) {
			return true
		}
	}
	return false
}

// Untraced returns the keys of the tables that an earlier release may have left without a trace, and whether there are any.
func (c *Catalog) Untraced() (keys.Span, bool) {
	untraced := c.header.Untraced
	return keys.Span{Start: untraced.GetStart(), End: untraced.GetEnd()}, bytes.Compare(untraced.GetStart(), untraced.GetEnd()) < 0
}

// awaitsPublishing reports whether a shard is past its seal, which is what traces a restored table, and can take no order yet.
func awaitsPublishing(s *pb.Shard) bool { return s.State == pb.Shard_SEALED && !s.Published }

// RetraceDue reports whether tracing has ended, but for shards that it passed over and that no longer await their publishing.
func (c *Catalog) RetraceDue() bool {
	if _, left := c.Untraced(); left || c.header.PassedOver == nil {
		return false
	}
	for s := range c.ShardsIn(c.header.PassedOver.Span()) {
		if awaitsPublishing(s) {
			return false
		}
	}
	return true
}

func (c *Catalog) beginTracing() {
	switch h := c.header; {
	case h.Untraced == nil:
		all := keys.TablesSpan(1, h.LastTable)
		h.Untraced = &pb.KeySpan{Start: all.Start, End: all.End}
	case c.RetraceDue():
		h.Untraced, h.PassedOver = h.PassedOver, nil
	}
}

// traceBefore orders the traces of the untraced tables before end. An unconfirmed shard gets them when it is confirmed.
func (c *Catalog) traceBefore(end []byte) {
	untraced, _ := c.Untraced()
	if bytes.Compare(untraced.Start, end) >= 0 {
		return
	}
	for _, s := range slices.Collect(c.ShardsIn(keys.Span{Start: untraced.Start, End: end})) {
		if h := c.header; awaitsPublishing(s) {
			if h.PassedOver == nil {
				h.PassedOver = &pb.KeySpan{Start: s.Start}
			}
			h.PassedOver.End = s.End
		}
		if !s.Published || s.Lost || s.Unconfirmed != nil {
			continue
		}
		var traces []*pb.Fence
		for t := range c.TablesIn(s.Span()) {
			if t.State == pb.TableRecord_READY {
				traces = withFenceOf(traces, t)
			}
		}
		if len(traces) > 0 {
			c.fence(s, traces...)
		}
	}
	c.header.Untraced = &pb.KeySpan{Start: end, End: untraced.End}
}
