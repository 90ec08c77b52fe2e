package problems

import (
	"slices"
	"strconv"

	"github.com/longshore-db/longshore/internal/catalog"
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
	find:  eachShard(func(f Facts, s *pb.Shard) bool { return f.Lost(s) && f.LastCopy(s) != nil }),
}, {
	kind:  "shard_no_copy",
	title: "Shards with no whole copy",
	next:  "Drop the tables that `longshore tables` shows as unavailable for this reason, and restore them from a backup.",
	find:  eachShard(func(f Facts, s *pb.Shard) bool { return f.Lost(s) && f.LastCopy(s) == nil || f.AllUnreadable(s) }),
}, {
	kind:      "shard_short_of_copy",
	title:     "Shards that serve, but are short of a copy",
	next:      "Nothing: a missing or damaged copy is replaced, and one on a node that is away is waited for first.",
	automatic: true,
	find: eachShard(func(f Facts, s *pb.Shard) bool {
		sound := slices.DeleteFunc(slices.Clone(s.Members()), func(r *pb.Replica) bool { return !f.Sound(s, r) })
		return len(sound) < catalog.Copies && f.Serves(s) && !f.AllUnreadable(s)
	}),
}}

// eachShard makes a check's find from a test of one shard that holds clients' data and is not healthy.
func eachShard(test func(Facts, *pb.Shard) bool) func(Facts) []subject {
	return func(f Facts) (subjects []subject) {
		for _, s := range f.unhealthy {
			if s.Published && test(f, s) {
				subjects = append(subjects, subject{name: strconv.FormatUint(s.Id, 10)})
			}
		}
		return subjects
	}
}
