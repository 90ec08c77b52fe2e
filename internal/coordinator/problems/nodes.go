package problems

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// DiskNotePrefix begins the note of a coordinator that has trouble with its disk.
const DiskNotePrefix = "its disk is "

var nodeChecks = []check{{
	kind:  "coordinator_away",
	title: "Coordinators that are away or do not vote",
	next:  "Start them: the cluster has no margin for another failure. Replace one that will never return with `longshore node remove NAME` and a new one.",
	find:  eachCoordinator(func(c *api.Node) (string, bool) { return c.Note, !c.Live }),
}, {
	kind:  "too_few_coordinators",
	title: "The catalog has too few copies",
	next:  "Start a new coordinator, on an empty data folder, at each address in cluster.json that has none.",
	find: func(f Facts) []subject {
		if wanted := min(f.ListedCoordinators, catalog.Copies); len(f.Coordinators) < wanted {
			return []subject{{"cluster", fmt.Sprintf("it needs %d coordinators and has %d", wanted, len(f.Coordinators))}}
		}
		return nil
	},
}, {
	kind:  "coordinator_disk",
	title: "Coordinators whose disks are too full or take no writes",
	next:  "Free space on those disks, or repair them. Or replace the coordinator with `longshore node remove NAME` and a new one.",
	find:  eachCoordinator(func(c *api.Node) (string, bool) { return strings.CutPrefix(c.Note, DiskNotePrefix) }),
}, {
	kind:  "coordinator_key",
	title: "Coordinators whose backup keys differ or are missing",
	next:  "Start them all with the same --backup-key. Until then new backups are refused, and a change of leader can pause jobs.",
	find:  eachCoordinatorKey,
}, {
	kind:  "node_away",
	title: "Nodes that are away",
	next:  "Start them; meanwhile the cluster replaces their replicas. For one that will never return, run `longshore node remove NAME`.",

	nextIfTooFew: "Start them: too few nodes are left to replace their replicas. For one that will never return, add another node, and run `longshore node remove NAME`.",
	find: nodesIn(health.NodeDisconnected, func(f Facts, name string, verdict health.NodeVerdict) string {
		refused := slices.Contains(f.Network.Ahead, name) || slices.Contains(f.Keepers.Emptied, name)
		if away := f.Away(name); away > 0 && !verdict.Is(health.NodeMaintained) && !refused {
			return "for " + away.Round(time.Second).String()
		}
		return ""
	}),
}, {
	kind:      "node_maintenance",
	title:     "Nodes under maintenance",
	next:      "Their replicas are not replaced while they are away. When one is back, run `longshore node maintain NAME --end`.",
	automatic: true,
	find: nodesIn(health.NodeMaintained, func(f Facts, name string, _ health.NodeVerdict) string {
		return "for another " + f.Maintenance(name).Round(time.Second).String()
	}),
}, {
	kind:      "node_drained",
	title:     "Nodes that are drained, and neither hold replicas nor witness disks",
	next:      "To retire one, run `longshore node remove NAME`. To use it again, start it on an empty folder, once any upgrade is finished and `longshore node drain NAME` returns without a warning.",
	automatic: true,
	find: eachNode(func(f Facts, name string) (string, bool) {
		return "", f.NodeVerdict(name).Is(health.NodeRetired)
	}),
}, {
	kind:  "zone_away",
	title: "Zones that are away",
	next:  "Bring them back. Shards serve from the other zones, and their replicas are waited for much longer than one node's.",

	needsNodes: true,
	find: func(f Facts) (subjects []subject) {
		outages := f.ZoneOutages()
		for _, zone := range slices.Sorted(maps.Keys(outages)) {
			subjects = append(subjects, subject{zone, "for " + outages[zone].Round(time.Second).String()})
		}
		return subjects
	},
}, {
	kind:  "node_full",
	title: "Nodes whose disks are too full to take more replicas",
	next:  "Free other space or inodes on those disks, add nodes, or drop tables that you no longer need. Replicas move away where others have room.",

	lacksRoom: true,
	find: nodesIn(health.NodeShortOfRoom|health.NodeDiskFull, func(f Facts, name string, _ health.NodeVerdict) string {
		return fmt.Sprintf("%d%%", f.Status(name).Disk.Percent())
	}),
}, {
	kind:  "node_disk_stuck",
	title: "Nodes whose disks take no writes",
	next:  "Repair or replace those disks; the nodes' logs say more. One that is frozen or read-only counts as away, and its replicas are replaced.",
	find: nodesIn(health.NodeDiskFrozen|health.NodeDiskReadOnly|health.NodeWriteStuck, func(_ Facts, _ string, verdict health.NodeVerdict) string {
		switch {
		case verdict.Is(health.NodeDiskFrozen):
			return "frozen"
		case verdict.Is(health.NodeDiskReadOnly):
			return "read-only"
		default:
			return "a write has waited for 20 s"
		}
	}),
}, {
	kind:  "node_failing",
	title: "Nodes that do not get their work done",
	next:  "Check their logs, disks and links. Meanwhile they lead nothing, and replicas that hold up a job move to other nodes. To give one up, run `longshore node remove NAME`.",
	find:  nodesIn(health.NodeFailing, func(f Facts, name string, _ health.NodeVerdict) string { return f.Symptom(name) }),
}, {
	kind:      "node_slow",
	title:     "Nodes that are slow, and that the others cannot stand in for",
	next:      "Check their disks and links, and what those have in common. Jobs and writes go on at their pace.",
	automatic: true,
	find: eachNode(func(f Facts, name string) (string, bool) {
		return f.Slowness(name), f.Slowness(name) != ""
	}),
}, {
	kind:      "shard_overloaded",
	title:     "Shards that are sent more writes than they can take",
	next:      "Their writes wait or are refused, while reads and other tables go on. Write more slowly, or check the disks and links of their nodes.",
	automatic: true,
	find: func(f Facts) (subjects []subject) {
		for _, n := range f.Nodes() {
			if status := f.Status(n.Name); status.Live {
				for _, shard := range status.OverloadedShards {
					subjects = append(subjects, subject{fmt.Sprint(shard), "led by " + n.Name})
				}
			}
		}
		return subjects
	},
}, {
	kind:      "node_hot",
	title:     "Nodes that serve far more than their share of requests",
	next:      "Their busy shards are split and moved, unless a restore is running. If this lasts, `longshore tables --busiest` shows the cause: one key, key group or MiB of data cannot be spread.",
	automatic: true,
	find: eachNode(func(f Facts, name string) (string, bool) {
		return fmt.Sprintf("%.1f times the mean", f.Heat(name)), f.Heat(name) > 0
	}),
}, {
	kind:  "node_stalled",
	title: "Nodes that cannot do their part of a job",
	next:  "Fix what is named. The job goes on by itself.",
	find: eachNode(func(f Facts, name string) (string, bool) {
		status := f.Status(name)
		for _, job := range slices.Sorted(maps.Keys(status.Jobs)) {
			if trouble := status.Jobs[job].Trouble; trouble != "" && status.Live {
				return trouble, true
			}
		}
		return "", false
	}),
}, {
	kind:  "too_few_nodes",
	title: "Too few nodes can take replicas",
	next:  "Start or add nodes. Until then no table can be created, restored or repaired.",

	needsNodes: true,
	find: func(f Facts) []subject {
		if usable := len(f.Usable()); usable < catalog.Copies {
			return []subject{{"cluster", fmt.Sprintf("it has %d and needs %d", usable, catalog.Copies)}}
		}
		return nil
	},
}}

// nodesIn makes a check's find from the nodes that are in any of some conditions, and have not been removed.
// It leaves out one for which detail is empty.
func nodesIn(conditions health.NodeVerdict, detail func(f Facts, name string, verdict health.NodeVerdict) string) func(Facts) []subject {
	return func(f Facts) (subjects []subject) {
		for i, verdict := range f.verdicts {
			if !verdict.Is(conditions) || verdict.Is(health.NodeRemoved) {
				continue
			}
			name := f.Nodes()[i].Name
			if words := detail(f, name, verdict); words != "" {
				subjects = append(subjects, subject{name, words})
			}
		}
		return subjects
	}
}

// eachNode makes a check's find from a test of one node that has not been removed.
func eachNode(test func(f Facts, name string) (detail string, found bool)) func(Facts) []subject {
	return func(f Facts) (subjects []subject) {
		for _, n := range f.Nodes() {
			if n.State == pb.NodeRecord_GONE {
				continue
			}
			if detail, found := test(f, n.Name); found {
				subjects = append(subjects, subject{n.Name, detail})
			}
		}
		return subjects
	}
}

// eachCoordinator makes a check's find from a test of one coordinator.
func eachCoordinator(test func(*api.Node) (detail string, found bool)) func(Facts) []subject {
	return func(f Facts) (subjects []subject) {
		for _, c := range f.Coordinators {
			if detail, found := test(c); found {
				subjects = append(subjects, subject{c.Name, detail})
			}
		}
		return subjects
	}
}

func eachCoordinatorKey(f Facts) (subjects []subject) {
	for _, name := range slices.Sorted(maps.Keys(f.UnequalKeys)) {
		subjects = append(subjects, subject{name, "its key is " + f.UnequalKeys[name]})
	}
	return subjects
}
