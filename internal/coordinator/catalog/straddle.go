package catalog

import (
	"bytes"
	"fmt"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// After an earlier rebuild, a shard may have merged across tables that it did not know of. If their own shards are
// confirmed first, its keys overlap theirs, and it can have a record only for those before them. It then splits at their
// edges, from the right, while it is still unconfirmed. The survey adopts the pieces like those of any missed split.

// Straddled returns, in order, the keys of the tables that a copy has merged across and that confirmed shards have.
// They are whole tables, as the copy's tombstone would drop a table of which it kept any key. They lie after its first key.
func (c *Catalog) Straddled(from *pb.Copy) (spans []keys.Span) {
	for _, unknown := range from.Unknown {
		if !unknown.Span().Overlaps(from.Span()) {
			continue
		}
		var hull keys.Span
		across := unknown.Span().Intersect(from.Span())
		for s := range c.ShardsIn(across) {
			shared := wholeTables(s.Span().Intersect(across))
			if s.Unconfirmed != nil || !c.HasTables(shared) {
				continue
			}
			if bytes.Compare(shared.Start, from.Start) <= 0 {
				return nil // no part of the copy comes before it
			}
			if hull.End = shared.End; hull.Start == nil {
				hull.Start = shared.Start
			}
		}
		if hull.Start != nil {
			spans = append(spans, hull)
		}
	}
	return spans
}

// splitUnconfirmed orders a split past the end of an unconfirmed record. The right half gets an id from just below
// the leap, which no catalog has used, so that nodes keep it until it has been surveyed.
func (c *Catalog) splitUnconfirmed(cmd *pb.BeginSplit) error {
	s, err := c.editAt(cmd.At)
	if err != nil {
		return err
	}
	if s.Unconfirmed == nil || bytes.Compare(cmd.Key, s.End) < 0 {
		return fmt.Errorf("splitting unconfirmed shard %d: %w", s.Id, ErrStale)
	}
	h := c.header
	h.LastShard++
	s.Unconfirmed.Split = &pb.Split{Key: cmd.Key, Right: h.Leap - (h.LastShard - h.Leap)}
	c.order(s)
	c.putShard(s)
	return nil
}
