package shard

import (
	"iter"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Replay calls use, in order, with each write that the shard with the given id would accept if it went on from s
// to apply commands. frozenGen is 0 for the keys of s, and otherwise the gen of the neighbour that a merge took the key from.
// It returns the state that the shard ends in, and those of the halves that it splits off.
func (s *State) Replay(id uint64, commands iter.Seq[[]byte], use func(w *pb.ShardWrite, frozenGen uint64) error) (last *State, halves []*State, _ error) {
	parts := []*State{{Span: s.Span}}
	for data := range commands {
		command, err := DecodeCommand(data)
		if err != nil {
			return nil, nil, err
		}
		switch c := command.Command.(type) {
		case *pb.ShardCommand_Order:
			// The neighbour's fences are not needed: the leader had them when it took a write to its keys.
			var right *State
			if absorb := c.Order.Absorb; s.Absorbs(c.Order) {
				right = &State{Span: keys.Span{Start: s.Span.End, End: absorb.End}, Gen: absorb.FrozenGen, FrozenFor: id}
				parts = append(parts, right)
			}
			if change, _ := s.Apply(id, c.Order, right); change != nil {
				if s = change.State; change.Right != nil {
					halves = append(halves, change.Right)
				}
			}
		case *pb.ShardCommand_RefuseMerge:
			s = s.Refusing(c.RefuseMerge)
		case *pb.ShardCommand_Thaw:
			s = s.Thawed(c.Thaw)
		default:
			batch, ok := BatchOf(command)
			if !ok || s.AdmitBatch(batch) != nil {
				continue
			}
			s = s.After(batch)
			for _, w := range batch.Writes {
				i := slices.IndexFunc(parts, func(part *State) bool { return part.Span.Contains(w.Key) })
				if err := use(batch.message(w), parts[i].Gen); err != nil {
					return nil, nil, err
				}
			}
		}
	}
	return s, halves, nil
}
