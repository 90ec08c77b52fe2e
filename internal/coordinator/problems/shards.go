package problems

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

var shardChecks = []check{{
	kind:  "shard_unavailable",
	title: "Shards that are unavailable",
	next: "Bring back the nodes that `longshore shards` names. For one that will never return, run `longshore recover --gone NAME`. " +
		"If it names a job that loads another copy, keep that job running and its backup in place.",

	needsNodes: true,
	count:      shardsIn(health.IsStopped, nil),
}, {
	kind:  "shard_last_copy",
	title: "Shards that have lost all but one copy or have only old ones, and are unavailable",
	next:  "If a node has started without its data volume, stop it, mount the volume and start it again. Otherwise, with the node of that copy running, run `longshore recover --shard all`.",
	count: shardsIn(health.HasOneCopy, nil),
}, {
	kind:  "shard_no_copy",
	title: "Shards with no whole copy",
	next: "If a node has started without its data volume, stop it, mount the volume and start it again. " +
		"If `longshore shards` names input/output errors, mend the disks first: copies are read again by themselves. " +
		"If it names data to save, do that first. Then restore the tables that it names, or else those that `longshore tables` shows as unavailable for this reason, with `longshore restore URL --tables NAME --replace --keep-old old/`. " +
		"Drop no table yet: its other shards still have their writes since the backup. Copy those back from the tables under old/, and drop these last.",
	count: shardsIn(health.HasNoWholeCopy, nil),
}, {
	kind:  "data_kept",
	title: "Processes that keep data which may be the last copy",
	next: "It is deleted by itself once the shards with its keys serve, or its tables are dropped. If it stays, this catalog cannot vouch for it, or it may have writes that `recover --shard` lost. " +
		"Save what you need: `longshore import` reads the files in a folder named unused, and `longshore export --from-disk` reads the rest. " +
		"Then delete the named folders. To free copies of shards, drain the node and empty its data folder.",
	find: keptData,
}, {
	kind:  "shard_no_room",
	title: "Shards with a replica that must move, and no disk with room for it",
	next:  "Add nodes, free disk space, or drop tables that you no longer need.",
	find:  func(f Facts) []subject { return shardSubjects(slices.Sorted(maps.Keys(f.Unplaced))) },

	lacksRoom: true,
}, {
	kind:  "shard_copy_stuck",
	title: "Shards with a copy that keeps failing",
	next:  "Fix what is named. If that is one node's trouble, `longshore node drain NAME` sends the copy elsewhere.",
	count: shardsIn(health.HasStuckCopy, func(f Facts, s *pb.Shard) string { return cmp.Or(f.StuckCopies(s)...) }),
}, {
	kind:      "shard_unreported",
	title:     "Shards of which the leading coordinator has yet to hear whether they serve",
	next:      "Nothing: their nodes have just connected to it, and are reporting.",
	automatic: true,
	count:     shardsIn(health.IsUnreported, nil),
}, {
	kind:      "shard_doubled_up",
	title:     "Shards with two replicas in one zone, whose loss would stop them",
	next:      "They move apart as soon as the other zones can take them. If this lasts, make the zones equal in nodes and disk space.",
	automatic: true,
	count:     shardsIn(health.IsDoubledUp, nil),
}, {
	kind:      "shard_short_of_copy",
	title:     "Shards that serve, but are short of a copy",
	next:      "Nothing: a missing or damaged copy is replaced, one that is behind catches up, and one on a node that is away is waited for first.",
	automatic: true,
	count:     shardsIn(health.IsShortOfCopy, Facts.LagNote),

	nextIfTooFew: "A copy that is behind catches up, but a missing one cannot be replaced until three nodes can take replicas.",
}}

func keptData(f Facts) (found []subject) {
	for _, k := range f.KeptForLong() {
		found = append(found, subject{k.Name, k.String()})
	}
	for _, n := range f.Nodes() {
		if what := f.KeptEarlier(n.Name); what != "" && n.State != pb.NodeRecord_GONE {
			found = append(found, subject{n.Name, what})
		}
	}
	return found
}

// shardsIn makes a check's count from a condition. detail may be nil.
func shardsIn(condition health.Condition, detail func(Facts, *pb.Shard) string) func(Facts) (int, []subject) {
	return func(f Facts) (_ int, first []subject) {
		for s := range f.In(condition) {
			found := subject{name: strconv.FormatUint(s.Id, 10)}
			if detail != nil {
				found.detail = detail(f, s)
			}
			if first = append(first, found); len(first) == maxSubjects {
				break
			}
		}
		return f.Count(condition), first
	}
}

func shardSubjects(ids []uint64) []subject {
	subjects := make([]subject, len(ids))
	for i, id := range ids {
		subjects[i].name = strconv.FormatUint(id, 10)
	}
	return subjects
}
