package fromdisk

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
)

// shardLogs has the sound logs in the folders, by shard.
type shardLogs map[uint64][]*node.Log

// majority reports whether the logs that count include a majority of each set of voters that log names.
func (s shardLogs) majority(log *node.Log, counts func(*node.Log) bool) bool {
	for _, voters := range log.Voters {
		found := 0
		for _, id := range voters {
			if slices.ContainsFunc(s[log.Shard], func(l *node.Log) bool { return l.Replica == id && counts(l) }) {
				found++
			}
		}
		if found <= len(voters)/2 {
			return false
		}
	}
	return len(log.Voters) > 0
}

func compareLogs(a, b *node.Log) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// current reports whether c is sure to have every acknowledged write to its keys. This is Raft's rule for
// elections: a log has every committed entry if a majority of the voters have no later one.
func (s shardLogs) current(c node.Copy) bool {
	if c.Log == nil || c.Broken || s.wentOn(c.Log) || s.mayBeAbsorbed(c.Log) {
		return false
	}
	return s.majority(c.Log, func(l *node.Log) bool {
		// A replica that has split the keys off has stored their later writes in another log.
		splitOff := l.Stored.Gen >= c.State.Gen && !l.Stored.Span.Overlaps(c.State.Span)
		return compareLogs(l, c.Log) <= 0 && !splitOff
	})
}

// outdates reports whether a remnant has later writes to some of a copy's keys.
func outdates(remnant, c node.Copy) bool {
	later := cmp.Or(cmp.Compare(remnant.State.Gen, c.State.Gen), cmp.Compare(remnant.Term, c.Term), cmp.Compare(remnant.Index, c.Index)) > 0
	return later && remnant.Index > 0 && remnant.State.Span.Overlaps(c.State.Span)
}

// wentOn reports whether another replica has carried out an order that log lacks. A recovery goes on without the
// consent of the voters that log names, so they may still look like a majority.
func (s shardLogs) wentOn(log *node.Log) bool {
	return slices.ContainsFunc(s[log.Shard], func(l *node.Log) bool { return l.Stored.Gen > log.Last.Gen })
}

// NoteFormerMembers counts no keys as whole that come from a replica which, by hasLeft, their shard has gone on without.
func (f *Folders) NoteFormerMembers(hasLeft func(shard, replica uint64, span keys.Span) bool) {
	for _, span := range f.held {
		if log := f.sources[string(span.Start)].Log; log != nil && hasLeft(log.Shard, log.Replica, span) {
			f.unsure.Add(span)
		}
	}
}

// mayBeAbsorbed reports whether a log ends frozen, and later writes to its keys may be in its neighbour's log.
func (s shardLogs) mayBeAbsorbed(frozen *node.Log) bool {
	return frozen.Last.FrozenFor != 0 && !slices.ContainsFunc(s[frozen.Last.FrozenFor], func(left *node.Log) bool {
		return left.Last.UnmergedSince(frozen.Last.Gen) && s.majority(left, func(l *node.Log) bool { return compareLogs(l, left) <= 0 })
	})
}

// unpublished reports whether c is part of an unfinished restore. A table opens only once a majority has stored otherwise.
func (s shardLogs) unpublished(c node.Copy) bool {
	return c.Log != nil && s.majority(c.Log, func(l *node.Log) bool { return l.Unpublished })
}
