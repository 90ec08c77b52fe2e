package bench

import (
	"fmt"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/volume"
)

// An adder adds a scenario to the table.
type adder func(name, about string, s Scenario, goals ...Goal)

// addUnequalLinks adds the variants of even in which links differ or change.
func addUnequalLinks(add adder, even Scenario) {
	with := func(speeds Speeds) Scenario {
		s := even
		s.Speeds = speeds
		return s
	}
	half := with(someAt(6.0/30, 0.45))
	add("unequal/half", "six links run at 0.45", half, append(nearFloor(1.08), opensNearFloor)...)
	add("unequal/spread", "the links are spread evenly over a factor of two", with(spread), nearFloor(1.08)...)
	for _, point := range []struct{ links, speed float64 }{{1, 0.5}, {6, 0.2}, {6, 0.7}} {
		add(fmt.Sprintf("unequal/sweep/%g-at-%g", point.links, point.speed), fmt.Sprintf("%g of the links at %g", point.links, point.speed),
			with(someAt(point.links/30, point.speed)), nearFloor(1.10)...)
	}
	add("brownout", "every 5 s, another fifth of the links drops to 0.3", with(brownout),
		append(nearFloor(1.10), atMost(receivedCopies, 1.05*replicas))...)

	s := even
	s.Data.Tables, s.Data.UniformTables = 60, true
	add("order/even", "60 equal tables, which should be ready one after another", s, atMost(orderRatio, 1.15))
	s.Speeds = half.Speeds
	add("order/half", "the same, with six links at 0.45", s, atMost(orderRatio, 1.15))

	s = even
	s.Data, s.Zones, s.Work = gen.Config{Bytes: 6 * gb, Tables: 6000, Files: 36_000}, 3, Repair
	add("repair", "a destroyed node is removed, and its zone copies its replicas", s, atMost(floorRatio, 1.25))
}

// addStorePaths adds the variants of even in which the store is hard to reach.
func addStorePaths(add adder, even Scenario) {
	s := even
	s.Events = []Event{{ThrottleStore, 0.3}}
	add("throttle-burst", "the store refuses everything for 4 s", s, append(nearFloor(1.10), atMost(recoverySeconds, 2))...)

	s.Zones, s.Events = 3, []Event{{ThinZone, 0}}
	add("thin-path/zone", "one zone reaches the store at a tenth of its links", s, nearFloor(1.10)...)
	s.Events = []Event{{CutFromStore, 0}}
	add("thin-path/node", "one node cannot reach the store", s, nearFloor(1.10)...)
}

// addSlowDisks adds the scenarios in which the nodes' volumes are the limit.
func addSlowDisks(add adder) {
	const bytesPerOperation = 200_000
	large := capped(6, 0, gen.FixedFiles(24, 3072*mb, 32*mb, 0))
	large.Volume = volume.Caps{Rate: 40 * mb}
	add("disk/large", "the disks are the limit; 32 MB files", large, append(nearFloor(1.05), atMost(namedNodes, 0), opensAtFloor)...)

	s := large
	s.Data = gen.Config{Bytes: large.Data.Bytes, Tables: 780, Files: 13_500}
	add("disk/many", "the same, with many tables and small files", s, append(nearFloor(1.08), atMost(namedNodes, 0), opensAtFloor)...)
	s.Volume.Operations = s.Volume.Rate / bytesPerOperation
	add("disk/iops", "disk/many, at one operation for each 200 kB of bandwidth", s, nearFloor(1.10)...)
	s.Data = gen.FixedFiles(24, large.Data.Bytes, 2_200_000, 0)
	add("disk/middle", "those disks, with files of 2.2 MB", s, nearFloor(1.10)...)

	s = large
	s.Clients, s.ColdGets = clientRate/5, true // as many for each node as in busy
	clients := []Goal{atMost(clientP99OverIdle, 40), atMost(clientErrors, 0), atMost(peersSuspected, 0)}
	add("disk/busy/restore", "disk/large, while clients use other tables", s, append(nearFloor(1.12), clients...)...)
	s.Work = Repair
	add("disk/busy/repair", "those clients during a repair", s, clients...)
	s.Work = Backup
	add("disk/busy/backup", "those clients during a backup", s, clients...)
	s.Work = Verify
	add("disk/busy/verify", "those clients during verify", s, clients...)
}

// addWeakMachines adds the scenarios in which clients and a restore compete for the nodes' processors.
func addWeakMachines(add adder) {
	s := capped(3, 85*mb, gen.Config{Bytes: 1760 * mb, Tables: 260, Files: 4400})
	s.Volume, s.Cores, s.Contested = volume.Caps{Rate: 55 << 20}, 1, 0.64
	s.Clients, s.WriteShare = 100, 0.5
	goals := append(nearFloor(1.08), atMost(putP99Ratio, 1.3), opensNearFloor, atMost(clientErrors, 0))
	add("weak/small", "one contested core and a 55 MiB/s disk for each node, beside clients; 400 kB files", s, goals...)
	s.Data = gen.FixedFiles(11, s.Data.Bytes, 32*mb, 0)
	add("weak/large", "the same with 32 MB files", s, goals...)

	s = Scenario{Nodes: 24, Zones: 3, Cores: 1, InRAM: true, ShardSize: 36 * mb, Probes: 32}
	s.Data, s.Store.Latency = gen.Config{Bytes: 10_400 * mb, Tables: 1456, Files: 24_760}, 30*time.Millisecond
	s.Quotas = Quotas{Mean: 0.17, Spread: 0.35, Tunnel: 2, Budget: 3.5}
	add("weak/fleet", "unequal shares of one core, which the network uses too, beside clients", s, atMost(floorRatio, 1.10), atMost(tailSeconds, 5),
		atMost(peerShare, 0.02), atMost(movedShare, 0.15), atMost(repeatedShare, 0.01), atMost(stalledNodes, 0), atMost(clientErrors, 0))
	s.Store.Bandwidth = 170 * mb
	add("weak/store-bound", "weak/fleet, behind a store that is the limit", s, atMost(stalledNodes, 0), atMost(clientErrors, 0))

	s = Scenario{Nodes: 3, Cores: 2, InRAM: true, Data: gen.FixedFiles(12, 6*gb, 32*mb, 0), Clients: clientRate / 5}
	add("cpu-bound/busy", "two cores for each node and no caps, beside clients", s,
		atMost(clientP50Ratio, 2), atMost(clientP99OverIdle, 40), atMost(clientErrors, 0))
}
