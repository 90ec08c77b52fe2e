package replication

import (
	"maps"
	"slices"
	"time"
)

// servesWithin is how soon after the last restart every key must serve without the absent machines.
const servesWithin = 30 * time.Second

// hasWitnesses reports whether the world is large enough for disks to have witnesses.
func (w *world) hasWitnesses() bool { return len(w.nodes) > witnessCount }

// witnessed reports whether every disk is proven, and has witnesses that are sure of it.
func (w *world) witnessed() bool {
	return !slices.ContainsFunc(w.nodes, func(n *simNode) bool {
		if n.process == nil {
			return !n.absent
		}
		s := &n.process.host.stamps
		// An old disk is repaired once it has stored that. Witnesses that missed a run may have proven it sooner.
		if n.old && (s.repaired != n.process.host.Lineage().Epoch || s.changed) || w.hasWitnesses() && w.outrun(n) {
			return true
		}
		if !s.proven.Load() || w.hasWitnesses() && len(s.witnesses) == 0 || len(s.former) > 0 || s.begun > s.stored {
			return true
		}
		return slices.ContainsFunc(s.sortedContactsLocked(), func(c *contact) bool {
			witness := w.node(c.name).process
			return s.isWitnessLocked(c.name) && witness != nil && (!s.isSureLocked(c) || c.reply.Run != witness.host.incarnation)
		})
	})
}

// spread reports whether every disk's witnesses outlive any zone. They do not just after a long outage of one.
func (w *world) spread() bool {
	return !slices.ContainsFunc(w.nodes, func(n *simNode) bool {
		inZone := map[string]int{}
		for _, witness := range n.process.host.stamps.witnesses {
			inZone[w.node(witness.Name).zone]++
		}
		return slices.Max(slices.Collect(maps.Values(inZone))) > maxInOtherZone
	})
}

// stopping reports whether some process has begun a clean stop, and so is about to restart.
func (w *world) stopping() bool {
	return slices.ContainsFunc(w.nodes, func(n *simNode) bool { return n.process != nil && n.process.host.stopping.Load() })
}

// absentEpisode keeps one machine or one zone away, and demands that every key serves without it.
func (w *world) absentEpisode() {
	if !w.hasWitnesses() {
		return
	}
	w.awaitWhole()
	away := pick(w, w.nodes...)
	if w.chance(0.7) {
		w.strike(w.random.IntN(4), w.harmlessFaults())
		w.keepAway(away)
		w.strike(w.random.IntN(6), w.harmlessFaults())
		w.maybe(0.5, w.powerCut)
	} else {
		if !w.runUntil(servesWithin, func() bool { return !w.stopping() && w.witnessed() && w.spread() }) {
			w.failf("some zone keeps a quorum of a disk's witnesses")
		}
		w.loseZone(away.zone)
	}
	w.healAll()
	w.bootAll()
	for _, r := range w.catalog.records {
		// A member that holds only the log is not needed for its data, unless another has been emptied.
		r.fillAt = w.clock + servesWithin
		if slices.ContainsFunc(r.want.Members, func(member Member) bool { m := w.machineOf(r, member); return m != nil && m.handle.replica.log.empty() }) {
			r.fillAt = w.clock
		}
	}
	if !w.clients.serveAll(servesWithin) {
		w.failf("some key does not serve without %s%s", away.name, w.describe())
	}
	for _, n := range w.nodes {
		n.absent = false
	}
}

func (w *world) keepAway(n *simNode) {
	w.crash(n)
	w.logf("%s stays away", n.name)
	n.absent = true
}

// loseZone keeps a zone away while other processes restart, and then while other machines reboot.
func (w *world) loseZone(zone string) {
	w.keepZoneAway(zone)
	w.restartInTurn(w.restartProcess)
	// A machine that reboots cannot be told from a clone, so the zone's absence must have been noticed by then.
	w.runFor((overdueBeats + 2*refreshBeats) * defaultBeat)
	w.restartInTurn(w.restart)
}

func (w *world) keepZoneAway(zone string) {
	for _, n := range w.zone(zone) {
		w.keepAway(n)
	}
}

// restartInTurn restarts three nodes, each once the last has been heard from.
func (w *world) restartInTurn(restart func(*simNode)) {
	for range 3 {
		w.pause()
		n := pick(w, w.nodes...)
		if restart(n); !w.runUntil(servesWithin, w.witnessed) {
			w.failf("some disk was not proven after %s restarted", n.name)
		}
	}
}

// rollBackWitness gives one other node an old record of the victim's disk, as a rollback of that
// node would. Its replicas are left alone, since no group may have two old disks.
func (w *world) rollBackWitness(victim *simNode) {
	n, key := pick(w, w.nodes...), witnessPrefix+victim.name
	if n == victim || len(n.images) == 0 {
		return
	}
	w.crash(n)
	w.logf("%s forgets what it witnessed of %s", n.name, victim.name)
	old := openStore(pick(w, n.images...).logs, nil).values[key]
	n.disk.logs = append(slices.Clone(n.disk.logs), []simWrite{{key, old}})
	w.boot(n)
}
