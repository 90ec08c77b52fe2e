package problems

import (
	"maps"
	"slices"
	"strconv"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

var shardChecks = []check{{
	kind:  "shard_unavailable",
	title: "Shards that are unavailable",
	next:  "Bring back the nodes that `longshore shards` names. For one that will never return, run `longshore recover --gone NAME`.",
	find:  eachShard(func(f Facts, s *pb.Shard) bool { return f.Unavailable(s) && !f.Lost(s) }),
}, {
	kind:  "shard_last_copy",
	title: "Shards that have lost all but one copy, and are unavailable",
	next:  "With the node of that copy running, run `longshore recover --shard all`.",
	find:  eachShard(func(f Facts, s *pb.Shard) bool { return f.Lost(s) && (f.LastCopy(s) != nil || f.Reloading(s)) }),
}, {
	kind:  "shard_no_copy",
	title: "Shards with no whole copy",
	next: "If `longshore shards` names input/output errors, mend the disks first: copies are read again by themselves. " +
		"If it names tables to drop, drop only those. Otherwise drop the tables that `longshore tables` shows as unavailable for this reason, and restore them from a backup.",
	find: eachShard(func(f Facts, s *pb.Shard) bool {
		return f.Lost(s) && f.LastCopy(s) == nil && !f.Reloading(s) || f.AllUnreadable(s)
	}),
}, {
	kind:  "shard_no_room",
	title: "Shards with a replica that must move, and no disk with room for it",
	next:  "Add nodes, drop tables or free disk space.",
	find:  func(f Facts) []subject { return shardSubjects(slices.Sorted(maps.Keys(f.Unplaced))) },

	lacksRoom: true,
}, {
	kind:  "shard_copy_stuck",
	title: "Shards with a copy that keeps failing",
	next:  "Fix what is named. If that is one node's trouble, `longshore node drain NAME` sends the copy elsewhere.",
	find: func(f Facts) (subjects []subject) {
		for _, s := range f.unhealthy {
			if notes := f.StuckCopies(s); notes != nil {
				subjects = append(subjects, subject{strconv.FormatUint(s.Id, 10), notes[0]})
			}
		}
		return subjects
	},
}, {
	kind:      "shard_doubled_up",
	title:     "Shards with two replicas in one zone, whose loss would stop them",
	next:      "They move apart as soon as the other zones can take them. If this lasts, make the zones equal in nodes and disk space.",
	automatic: true,
	find:      func(f Facts) []subject { return shardSubjects(f.DoubledUpShards()) },
}, {
	kind:      "shard_short_of_copy",
	title:     "Shards that serve, but are short of a copy",
	next:      "Nothing: a missing or damaged copy is replaced, one that is behind catches up, and one on a node that is away is waited for first.",
	automatic: true,
	find: eachShard(func(f Facts, s *pb.Shard) bool {
		sound := slices.DeleteFunc(slices.Clone(s.Members()), func(r *pb.Replica) bool { return !f.Sound(s, r) || !f.CaughtUp(s, r) })
		return len(sound) < catalog.Copies && f.Serves(s) && !f.AllUnreadable(s)
	}),
}}

// eachShard makes a check's find from a test of one shard that holds clients' data and is not healthy.
func eachShard(test func(Facts, *pb.Shard) bool) func(Facts) []subject {
	return func(f Facts) []subject {
		var ids []uint64
		for _, s := range f.unhealthy {
			if s.Published && test(f, s) {
				ids = append(ids, s.Id)
			}
		}
		return shardSubjects(ids)
	}
}

func shardSubjects(ids []uint64) []subject {
	subjects := make([]subject, len(ids))
	for i, id := range ids {
		subjects[i].name = strconv.FormatUint(id, 10)
	}
	return subjects
}
