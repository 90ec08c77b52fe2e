package problems

import (
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// waitingChecks name the states in which a group with a majority of its members must still wait.
var waitingChecks = []check{{
	kind:  "shard_waiting",
	title: "Shards that wait for an absent node, because a restarted node cannot prove that its disk is not old",
	next:  "Bring back the absent node. If it will never return, run `longshore recover --gone NAME`, which may lose writes that only it holds.",

	needsNodes: true,
	count: shardsIn(health.AwaitsAbsentNode, func(f Facts, s *pb.Shard) string {
		if waiter, absent := f.AwaitedAbsentNode(s); waiter != "" {
			return waiter + " waits for " + absent
		}
		return ""
	}),
}, {
	kind:  "witnesses_away",
	title: "Processes whose disks have too few witnesses, so that their shards or the catalog serve only with every member present",
	next:  "Bring back the nodes that are named. For one that will never return, run `longshore recover --gone NAME`.",

	needsNodes: true,
	find: func(f Facts) (subjects []subject) {
		for _, name := range slices.Sorted(maps.Keys(f.MissingWitnesses)) {
			subjects = append(subjects, subject{name, "cannot reach " + strings.Join(f.MissingWitnesses[name], ", ")})
		}
		return subjects
	},
}, {
	kind:  "zone_needed",
	title: "Zones that cannot be lost now, because processes in other zones would have too few witnesses, or the catalog too few keepers",
	next: "Stop no zone yet. Both are spread again by themselves, within seconds of a node's death or a zone's return. " +
		"If this lasts, bring absent nodes back, or add nodes to their zones.",
	automatic: true,
	find: func(f Facts) (subjects []subject) {
		needed := f.ZonesNeededAsWitnesses(f.CoordinatorWitnesses)
		by := map[string][]string{}
		for _, zone := range f.Keepers.NeededZones {
			by[zone] = []string{"the catalog"}
		}
		for zone, names := range needed {
			if outside := slices.DeleteFunc(names, func(name string) bool { return f.zoneOf(name) == zone }); len(outside) > 0 {
				by[zone] = append(by[zone], outside...)
			}
		}
		for _, zone := range slices.Sorted(maps.Keys(by)) {
			subjects = append(subjects, subject{zone, "needed by " + units.Some(by[zone])})
		}
		return subjects
	},
}, {
	kind:  "no_witnesses",
	title: "Processes whose disks can have no witnesses, so that after a restart they wait for every absent member",
	next:  "Add nodes to the smallest zones. With three zones or more, a disk needs five witnesses: at most one in its own zone, and two in each other.",
	find: func(f Facts) (subjects []subject) {
		for _, name := range f.Unwitnessed {
			subjects = append(subjects, subject{name: name})
		}
		return subjects
	},
}}

// zoneOf returns the zone of a node or coordinator.
func (f Facts) zoneOf(process string) string {
	for _, c := range f.Coordinators {
		if c.Name == process {
			return c.Zone
		}
	}
	return f.Node(process).GetZone()
}
