package repository_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

var lineageSeeds = flag.Uint64("lineages", 30, "how many seeds TestNoChainOfCopiesGivesAWrongPoint runs")

// A change is one backup's addition to a history. It has no point if the backup was killed.
type change struct {
	by, point string
	// disks tells apart the clusters that share an id.
	disks    *cluster
	takeOver bool
	// pruned is set once any repository has pruned the point. Its time may then choose an earlier one, where it is not owed.
	pruned bool
}

// A place is a repository, and a naive model of its history that forgets nothing.
type place struct {
	store
	name     string
	changes  []*change
	rejected map[*change]bool
	// unlinked has the changes whose points a take-over has set aside, since its source no longer showed them.
	unlinked []*change
	// owed has the points that a copy has failed to bring, and that its source is not known to have given up.
	owed []debt
}

type debt struct {
	*change
	source *place
}

func (p *place) isOwed(c *change) bool {
	return slices.ContainsFunc(p.owed, func(d debt) bool { return d.change == c })
}

func (p *place) has(c *change) bool {
	_, found := p.memory.Objects()["points/"+c.point+".json"]
	return found && !slices.Contains(p.unlinked, c)
}

// grownWithout reports whether p has grown from earlier, and neither by a change that has been rejected there, nor by
// one that is suspect for the rejection of another of its cluster's, of which p has not heard.
func (p *place) grownWithout(earlier *place, suspect func(c, rejected *change) bool) bool {
	n := len(earlier.changes)
	return len(p.changes) >= n && slices.Equal(p.changes[:n], earlier.changes) &&
		!slices.ContainsFunc(p.changes[n:], func(c *change) bool {
			for r := range earlier.rejected {
				if r == c || r.by == c.by && !p.rejected[r] && n > 0 && suspect(c, r) {
					return true
				}
			}
			return false
		})
}

// continues reports whether p may count as a later state of earlier. Only a former owner can fail back.
func (p *place) continues(earlier *place) bool {
	return p.grownWithout(earlier, func(c, r *change) bool {
		if c.by == earlier.owner() {
			return c.disks == r.disks && r.point != "" && !slices.ContainsFunc(earlier.changes, func(kept *change) bool { return kept.disks == c.disks })
		}
		return r.takeOver || !slices.ContainsFunc(earlier.changes, func(kept *change) bool { return kept.by == c.by })
	})
}

// plainlyContinues reports whether it must: the owner has only gone on, from a point after the rejected one.
func (p *place) plainlyContinues(earlier *place) bool {
	return p.grownWithout(earlier, func(c, r *change) bool {
		return c.by != earlier.owner() || c.takeOver || r.point == "" ||
			!slices.ContainsFunc(earlier.changes, func(kept *change) bool { return kept.point > r.point })
	})
}

func (p *place) owner() string { return p.changes[len(p.changes)-1].by }

func (p *place) points() []*change {
	return slices.DeleteFunc(slices.Clone(p.changes), func(c *change) bool { return c.point == "" })
}

// A lineage runs random commands on several repositories, one at a time.
type lineage struct {
	*testing.T
	*rand.Rand
	places   []*place
	clusters []*cluster
}

func TestNoChainOfCopiesGivesAWrongPoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *lineageSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			l := &lineage{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
			for _, name := range []string{"a", "b", "c", "d"} {
				l.places = append(l.places, &place{store: newStore(), name: name, rejected: map[*change]bool{}})
			}
			l.newCluster().upgrading = seed%2 == 1
			l.run(15)
			for _, c := range l.clusters {
				c.upgrading = false
			}
			l.run(35)
		})
	}
}

func (l *lineage) newCluster() *cluster {
	c := newCluster(l.T, fmt.Sprint("cluster", len(l.clusters)))
	l.clusters = append(l.clusters, c)
	c.upgrading = l.clusters[0].upgrading
	return c
}

func (l *lineage) run(steps int) {
	for range steps {
		order, c := l.Perm(len(l.places)), l.clusters[l.IntN(len(l.clusters))]
		p, other, target := l.places[order[0]], l.places[order[1]], l.places[order[0]]
		if c.upgrading || l.IntN(2) == 0 { // with no history, nothing shows that a cluster has added to two copies
			target = l.places[0]
		}
		switch step := l.IntN(20); {
		case step < 5:
			for _, i := range l.Perm(len(l.clusters)) {
				l.backUp(l.clusters[i], target, false)
			}
		case step < 6:
			l.backUp(c, target, true)
		case step < 7:
			l.oust(c, p, other, l.places[order[2]])
		case step < 8:
			l.rehearse(target)
		case step < 16:
			l.copy(p, other, step >= 14)
		case step < 17:
			if l.prune(p); l.IntN(2) == 0 {
				l.copy(l.places[order[2]], other, false)
				l.copy(p, other, false)
			}
		case step < 18:
			l.rot(p)
		case step < 19:
			c.terms = new(repository.Terms) // another leader
		case !l.clusters[0].upgrading:
			l.Logf("%s is emptied", p.name)
			*p = place{store: newStore(), name: p.name, rejected: map[*change]bool{}}
		}
		for _, p := range l.places {
			l.checkChoices(p)
		}
	}
}

// unsteady returns the view of a process that may be killed as it stores a point's root or data.
func (l *lineage) unsteady(p *place) store {
	var puts atomic.Int64
	life := l.Int64N(16)
	return p.with(func(op, name string) error {
		if op == "put" && (strings.HasPrefix(name, "points/") || strings.HasPrefix(name, "data/")) {
			puts.Add(1)
		}
		return map[bool]error{true: errKilled}[puts.Load() > life]
	})
}

func (l *lineage) backUp(c *cluster, p *place, takeOver bool) {
	c.url = p.name
	before := entries(p.store)
	id, err := c.addPoint(l.unsteady(p), takeOver)
	if errors.Is(err, repository.ErrNotOwner) && (!takeOver || c.upgrading) {
		return
	}
	l.Logf("%s adds to %s, taking over %v: %s %v", c.id, p.name, takeOver, id, err)
	if err != nil && !errors.Is(err, errKilled) {
		l.FailNow()
	} else if err == nil || !slices.Equal(before, entries(p.store)) {
		p.changes = append(slices.Clone(p.changes), &change{by: c.id, point: id, disks: c, takeOver: takeOver})
	}
}

func (l *lineage) rehearse(p *place) {
	if b, err := repository.Choose(l.Context(), p, nil, repository.Choice{}); err == nil {
		c := l.newCluster()
		c.restored = []string{b.Point.ID}
		l.backUp(c, p, false)
	}
}

// oust has a rehearsal, which may run on copies of c's disks, add to two copies of good, and upgrade between them.
// A take-over removes it from one, to which the other is then copied.
func (l *lineage) oust(c *cluster, good, main, vault *place) {
	b, err := repository.Choose(l.Context(), good, nil, repository.Choice{})
	if err != nil {
		return
	} else if c.upgrading || l.IntN(3) == 0 {
		c = l.newCluster()
		c.restored = []string{b.Point.ID}
	} else {
		c = c.copyDisks()
		l.clusters = append(l.clusters, c)
	}
	for _, p := range []*place{vault, main} {
		l.copy(good, p, true)
		l.backUp(c, p, l.IntN(2) == 0)
		c.upgrading = false
	}
	l.copy(good, main, true)
	l.copy(vault, main, false)
}

func (l *lineage) copy(from, to *place, takeOver bool) {
	if !slices.ContainsFunc(from.changes, from.has) {
		return
	}
	noEntries := len(to.changes) > 0 && must(repository.ReadState(l.Context(), to)).Terms == nil
	arrived := to.changes // as far as a killed copy has come
	for len(arrived) > 0 && !to.has(arrived[len(arrived)-1]) {
		arrived = arrived[:len(arrived)-1]
	}
	_, err := repository.CopyWith(l.Context(), from, l.unsteady(to), nil, repository.CopyOptions{TakeOver: takeOver, Source: from.name})
	l.Logf("copy from %s to %s, taking over %v: %v", from.name, to.name, takeOver, err)
	if errors.Is(err, repository.ErrNoPoint) {
		if must(repository.ReadState(l.Context(), from)).Terms != nil || second(repository.Choose(l.Context(), from, nil, repository.Choice{})) == nil {
			l.Fatal("a source that shows its owner is refused")
		}
		return
	}
	if noEntries && !to.continues(from) && !errors.Is(err, repository.ErrDiverged) { // nothing there says whose the other points are
		if (&place{changes: arrived}).continues(from) && !takeOver && must(repository.ReadState(l.Context(), to)).Terms == nil {
			return
		}
		to.changes = arrived
	}
	if noEntries && must(repository.ReadState(l.Context(), to)).Terms != nil { // it has the source's history, and awaits no later point
		to.changes = arrived
	}
	related := takeOver || from.continues(to) || to.continues(from)
	if errors.Is(err, repository.ErrDiverged) {
		if takeOver || (from.plainlyContinues(to) || to.plainlyContinues(from)) && l.hasTerms(from) && l.hasTerms(to) {
			l.Fatal("a rightful copy is refused")
		}
		return
	} else if !related && (l.hasTerms(from) || from.has(from.changes[len(from.changes)-1])) { // otherwise it is half a copy, which may end before the two part
		l.Fatal("a copy between different histories is accepted")
	}
	maps.Copy(to.rejected, from.rejected)
	if takeOver || from.continues(to) {
		for _, c := range to.changes {
			if !noEntries || slices.Contains(arrived, c) {
				to.rejected[c] = true
			}
		}
		to.changes = from.changes
	}
	maps.DeleteFunc(to.rejected, func(c *change, _ bool) bool { return slices.Contains(to.changes, c) })
	state := must(repository.ReadState(l.Context(), to))
	to.unlinked = slices.DeleteFunc(to.points(), func(c *change) bool {
		return !state.SetAside(c.point) || from.has(c) || !takeOver && !slices.Contains(to.unlinked, c)
	})
	to.owed = slices.DeleteFunc(to.owed, func(d debt) bool { return takeOver || d.source == from || to.has(d.change) })
	for _, c := range from.changes {
		if from.has(c) && !to.has(c) {
			to.owed = append(to.owed, debt{c, from})
		}
	}
	if err == nil && slices.ContainsFunc(from.changes, func(c *change) bool { return from.has(c) && !to.has(c) }) {
		l.Fatal("the copy lacks a point")
	}
}

// hasTerms reports whether a cluster has stored an entry of the history. Until then, prunes may remove all that relates two copies.
func (l *lineage) hasTerms(p *place) bool {
	terms := must(repository.ReadState(l.Context(), p)).Terms
	return len(terms) > 0 && terms[len(terms)-1].Entries > 0
}

func (l *lineage) prune(p *place) {
	options := keepLast(1 + l.IntN(3))
	for _, h := range must(repository.Holds(l.Context(), p)) {
		options.Release = append(options.Release, h.String())
	}
	had := slices.DeleteFunc(p.points(), func(c *change) bool { return !p.has(c) })
	pruned, err := repository.Prune(l.Context(), p, nil, options)
	l.Logf("prune %s to %d: %v %v", p.name, options.Last, pruned.Points, err)
	for _, c := range had[max(len(had)-options.Last, 0):] {
		if !p.has(c) {
			l.Fatalf("the prune has deleted %s", c.point)
		}
	}
	for _, other := range l.places {
		for _, c := range other.changes {
			c.pruned = c.pruned || slices.Contains(pruned.Points, c.point)
		}
	}
}

func (l *lineage) rot(p *place) {
	points := p.points()
	if len(points) == 0 {
		return
	}
	id := points[l.IntN(len(points))].point
	l.Logf("%s loses the data of %s", p.name, id)
	for name := range p.memory.Objects() {
		if strings.HasPrefix(name, "data/"+id[strings.LastIndex(id, "-")+1:]) {
			p.memory.Remove(name)
		}
	}
}

// checkChoices checks the default choice, and that for the time of each point that is in the history or the store.
func (l *lineage) checkChoices(p *place) {
	points := p.points()
	if len(points) == 0 {
		return
	}
	ids := must(repository.IDs(l.Context(), p))
	for _, c := range points {
		ids = append(ids, c.point)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		l.checkChoice(p, repository.TimeOf(id), slices.DeleteFunc(p.points(), func(c *change) bool { return c.point > id }))
	}
	l.checkChoice(p, time.Time{}, p.changes)
}

// checkChoice checks that a time chooses the last point of the changes, or is refused because that is missing or disputed.
func (l *lineage) checkChoice(p *place, asOf time.Time, changes []*change) {
	found, err := repository.Find(l.Context(), p, nil, repository.Choice{AsOf: asOf})
	if err != nil {
		if len(changes) > 0 && p.has(changes[len(changes)-1]) && p.has(p.changes[len(p.changes)-1]) && !found.State.Disputed(found.ID) &&
			(asOf.IsZero() || asOf.Equal(repository.TimeOf(changes[len(changes)-1].point))) {
			l.Fatalf("%s refuses the time %v: %v", p.name, asOf, err)
		}
		return
	}
	for _, c := range slices.Backward(changes) {
		if c.point == found.ID {
			return
		} else if c.point != "" && (!c.pruned || p.isOwed(c) || p.has(c) || asOf.IsZero()) {
			l.Fatalf("%s skips %s for %s at the time %v", p.name, c.point, found.ID, asOf)
		}
	}
	l.Fatalf("%s gives the foreign point %s at the time %v", p.name, found.ID, asOf)
}
