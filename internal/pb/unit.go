package pb

import "github.com/longshore-db/longshore/internal/base/keys"

// A unit is the shards of a restore whose tables open at one moment: all those of a table or group
// that spans shards, or else one shard alone.

// PartOfUnit reports whether s is one of several shards that hold a single table or group.
func (s *Shard) PartOfUnit() bool { return s.Content.GetPiece() || s.Content.GetGroup() != nil }

// UnitSpan returns the keys of the tables that open together with those of s.
func (s *Shard) UnitSpan() keys.Span {
	if group := s.Content.GetGroup(); group != nil {
		return keys.TablesSpan(group.FirstTable, group.Tables)
	}
	if table, _ := s.Span().Tables(); s.Content.GetPiece() {
		return keys.TableSpan(table)
	}
	return s.Span()
}

// UnitID identifies the unit of s by its first table.
func (s *Shard) UnitID() uint64 {
	table, _ := s.UnitSpan().Tables()
	return table
}

// SetRank gives a loading shard the operator's priority, or with zero takes it away.
func (c *Content) SetRank(rank uint32) {
	switch c.Rank = rank; {
	case rank > 0:
		c.Priority = 0
	case c.Piece || c.Group != nil:
		c.Priority = 2
	default:
		c.Priority = 1
	}
}
