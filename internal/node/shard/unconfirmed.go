package shard

import (
	"bytes"

	"github.com/longshore-db/longshore/internal/pb"
)

// DueUnconfirmed is Due for an unconfirmed record, whose only order is a split. Its gen follows the shard's own, so that both
// halves stay older than the rebuild. It keeps the shard's freeze and its unknown keys, which the rebuilt catalog has yet to learn.
func (s *State) DueUnconfirmed(record *pb.Shard) *pb.ShardOrder {
	split := record.Unconfirmed.GetSplit()
	if split == nil || !s.Span.Contains(split.Key) || bytes.Equal(split.Key, s.Span.Start) || s.FrozenFor != 0 {
		return nil
	}
	return &pb.ShardOrder{Gen: s.Gen + 1, Split: split, Unknown: s.Unknown}
}
