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

// A change is a claim of a repository, or the addition of a point.
type change struct {
	by     string
	point  string
	claim  *change // which began its tenure
	linked bool    // it is of format 4, whose roots name the point before
	// rootless is set, and point is empty, if its backup was killed between its entry and its root.
	rootless bool
	// passes has, for a claim, the tenures since its cluster's last.
	passes []*change
	// at is, for a claim, the URL at which it was made. Its cluster has served clients since some time before that, unknown to any repository.
	at          string
	since, made time.Time
}

// A site is a cluster, and what the model knows of it.
type site struct {
	*cluster
	made map[*change]bool
	// owns has the claims that count. It is empty once the cluster's coordinators have all been rebooted or copied.
	owns map[*change]*place
}

// A rivalry is the time of a history that a copy's take-over has replaced. Between fork and first, it had no point that is left.
type rivalry struct {
	fork, first, until time.Time
	// untimed is set if both histories were of format 3, which does not record these times.
	untimed bool
}

// A place is a repository, and a naive model of its history that forgets nothing.
type place struct {
	store
	name      string
	changes   []*change
	copied    bool // the history has come from a copy
	rejected  map[*change]bool
	rivalries []rivalry
	// doubted has the history's points that a copy could not vouch for. Aside has those of them that it has set aside.
	doubted, aside []*change
}

func newPlace(name string) place {
	return place{store: newStore(), name: name, rejected: map[*change]bool{}}
}

func (p *place) stores(c *change) bool { return p.memory.Objects()["points/"+c.point+".json"] != nil }

// data returns the names of a point's data files.
func (p *place) data(c *change) []string {
	return namesIn(p.store, "data/"+c.point[strings.LastIndex(c.point, "-")+1:])
}

func (p *place) rotten(c *change) bool { return p.stores(c) && len(p.data(c)) == 0 }

// counted returns the points of p's history that it stores, and that no copy has set aside.
func (p *place) counted() []*change {
	return slices.DeleteFunc(pointsOf(p.changes), func(c *change) bool { return !p.stores(c) || slices.Contains(p.aside, c) })
}

func (p *place) claim() *change {
	if len(p.changes) == 0 {
		return nil
	}
	return p.changes[len(p.changes)-1].claim
}

func pointsOf(changes []*change) []*change {
	return slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return c.point == "" })
}

// continues reports whether p has grown from earlier, by no change that has been rejected there.
func (p *place) continues(earlier *place) bool {
	n := len(earlier.changes)
	return len(p.changes) >= n && slices.Equal(p.changes[:n], earlier.changes) &&
		!slices.ContainsFunc(p.changes[n:], func(c *change) bool { return earlier.rejected[c] })
}

// bringsBack reports whether p, which continues earlier, has a new claim by a cluster of which that has rejected a change.
func (p *place) bringsBack(earlier *place) bool {
	for rejected := range earlier.rejected {
		if slices.ContainsFunc(p.changes[len(earlier.changes):], func(c *change) bool { return c.claim == c && c.by == rejected.by }) {
			return true
		}
	}
	return false
}

func (p *place) disputes(c *change) bool {
	return slices.ContainsFunc(p.changes, func(later *change) bool { return slices.Contains(later.passes, c.claim) })
}

// A lineage runs random commands on several repositories, one at a time. The model has one right outcome for each.
// Commands are milliseconds apart, and a copy stores one object at a time, so a seed fixes every outcome.
type lineage struct {
	*testing.T
	*rand.Rand
	places []*place
	sites  []*site
	points []*change
	past   *rand.Rand // draws since when a new owner has served
}

func TestNoChainOfCopiesGivesAWrongPoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *lineageSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runLineage(t, seed)
		})
	}
}

func runLineage(t *testing.T, seed uint64) {
	l := &lineage{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), past: rand.New(rand.NewPCG(seed, 1))}
	for _, name := range []string{"a", "b", "c", "d"} {
		l.places = append(l.places, new(newPlace(name)))
	}
	first := l.newSite(newCluster(t, "first"))
	first.release = []int{0, 4, 5}[seed%3]
	l.backUp(first, l.places[0], false, "")
	for range 15 {
		if first.release == 4 {
			l.stepWithNoHistory(first)
		} else {
			l.step()
		}
	}
	for _, s := range l.sites {
		s.release = 0
	}
	l.backUp(first, l.places[0], false, "")
	for range 60 {
		l.step()
	}
}

func (l *lineage) newSite(c *cluster) *site {
	l.sites = append(l.sites, &site{c, map[*change]bool{}, map[*change]*place{}})
	return l.sites[len(l.sites)-1]
}

func (l *lineage) step() {
	order, s := l.Perm(len(l.places)), l.sites[l.IntN(len(l.sites))]
	p, other := l.places[order[0]], l.places[order[1]]
	switch step := l.IntN(27); {
	case step < 6: // every schedule runs
		for _, i := range l.Perm(len(l.sites)) {
			if len(p.changes) > 0 || l.IntN(8) == 0 {
				l.backUp(l.sites[i], p, false, l.fatalObject())
			}
		}
	case step < 9:
		l.backUp(s, p, true, l.fatalObject())
	case step < 10:
		stranger := l.newSite(newCluster(l.T, fmt.Sprint("cluster", len(l.sites))))
		stranger.release = s.release
		l.backUp(stranger, p, true, "")
	case step < 11:
		l.newSite(s.copyDisks()).made = maps.Clone(s.made)
	case step < 12: // a power cut
		s.cluster, s.owns = s.copyDisks(), map[*change]*place{}
	case step < 13:
		s.terms = new(repository.Terms) // another leader
	case step < 21:
		l.copy(p, other, step >= 19)
	case step < 23:
		l.prune(p)
	case step < 24:
		if points := pointsOf(p.changes); len(points) > 0 {
			id := points[l.IntN(len(points))].point
			l.Logf("%s loses the root of %s", p.name, id)
			p.memory.Remove("points/" + id + ".json")
		}
	case step < 25:
		l.rot(p)
	case step < 26:
		l.Logf("%s is emptied, and another program copies %s to it", p.name, other.name)
		*p = place{clone(l.Context(), other.store), p.name, other.changes, other.copied, maps.Clone(other.rejected), other.rivalries, other.doubted, other.aside}
		l.forget(p)
	default:
		l.Logf("%s is emptied", p.name)
		*p = newPlace(p.name)
	}
	l.checkChoices(p, other)
}

// stepWithNoHistory runs a command while the fourth release adds to the first repository.
func (l *lineage) stepWithNoHistory(owner *site) {
	order := l.Perm(len(l.places))
	p, other := l.places[order[0]], l.places[order[1]]
	switch step := l.IntN(10); {
	case step < 4:
		l.backUp(owner, l.places[0], false, l.fatalObject())
	case step < 8 && other != l.places[0]: // a copy would give it a history
		l.copy(p, other, step == 7)
	case step < 9:
		l.prune(p)
	default:
		l.rot(p)
	}
	l.checkChoices(l.places...)
}

// fatalObject returns the prefix of the object at which a backup is killed, and mostly "".
func (l *lineage) fatalObject() string {
	return map[int]string{0: "data/", 1: "points/"}[l.IntN(8)]
}

func (l *lineage) rot(p *place) {
	if points := pointsOf(p.changes); len(points) > 0 {
		c := points[l.IntN(len(points))]
		l.Logf("%s loses the data of %s", p.name, c.point)
		remove(l.T, p.store, p.data(c)...)
	}
}

// forget has the model's sites know p by a new URL, as the real ones do.
func (l *lineage) forget(p *place) {
	for _, s := range l.sites {
		maps.DeleteFunc(s.owns, func(_ *change, at *place) bool { return at == p })
	}
}

func (l *lineage) backUp(s *site, p *place, takeOver bool, fatalObject string) {
	time.Sleep(2 * time.Millisecond)
	started := time.Now()
	view, owns, killed := p.store, !p.copied && s.owns[p.claim()] == p, fatalObject != ""
	if killed {
		view = dyingAt(view, fatalObject)
	}
	id, err := s.addPoint(view, takeOver)
	l.Logf("%s adds to %s, taking over %v: %s %.60v", s.id, p.name, takeOver, id, err)
	if allowed := owns || takeOver || len(p.changes) == 0; errors.Is(err, repository.ErrNotOwner) == allowed || allowed && (err != nil) != killed {
		l.Fatalf("the backup gave %v, and the model allows it: %v", err, allowed)
	} else if !allowed {
		return
	}
	add := func(c *change) {
		p.changes, s.made[c], c.linked = append(slices.Clone(p.changes), c), true, s.release == 0
	}
	if !owns {
		c := &change{by: s.id, passes: s.passesOver(p), at: p.url(), made: started, since: started}
		if i := l.past.IntN(len(l.points) + 1); i < len(l.points) {
			c.since = justBefore(l.points[i].point)
		}
		c.claim, s.owns[c], p.copied = c, p, false
		add(c)
	}
	if !killed {
		l.points = append(l.points, &change{by: s.id, point: id, claim: p.claim()})
		add(l.points[len(l.points)-1])
	} else if fatalObject == "points/" && s.release != 4 {
		add(&change{by: s.id, claim: p.claim(), rootless: true})
	}
}

// passesOver returns the claims since the last change that s remembers, or else the last of a cluster with its id.
func (s *site) passesOver(p *place) []*change {
	for _, own := range []func(*change) bool{func(c *change) bool { return s.made[c] }, func(c *change) bool { return c.by == s.id }} {
		for i, c := range slices.Backward(p.changes) {
			if own(c) {
				return slices.DeleteFunc(slices.Clone(p.changes[i+1:]), func(c *change) bool { return c.claim != c })
			}
		}
	}
	return nil
}

func (l *lineage) copy(from, to *place, takeOver bool) {
	wanted, had := from.counted(), to.counted()
	if len(wanted) == 0 {
		return
	}
	damaged := slices.ContainsFunc(l.points, from.rotten) || slices.ContainsFunc(l.points, to.rotten)
	var puts atomic.Int64
	life := l.Int64N(24)
	_, err := repository.CopyWith(l.Context(), from, to.with(func(op, name string) error {
		if op == "put" && (strings.HasPrefix(name, "points/") || strings.HasPrefix(name, "data/")) {
			puts.Add(1)
		}
		return map[bool]error{true: errKilled}[puts.Load() > life]
	}), nil, repository.CopyOptions{TakeOver: takeOver})
	l.Logf("copy from %s to %s, taking over %v: %.60v", from.name, to.name, takeOver, err)
	ahead, behind := to.continues(from), from.continues(to)
	ousts := !to.copied && len(to.changes) > 0 && from.claim() != to.claim()
	if allowed := takeOver || ahead || behind && !ousts && !from.bringsBack(to); errors.Is(err, repository.ErrDiverged) == allowed || allowed && err != nil && !errors.Is(err, errKilled) && !damaged {
		l.Fatalf("the copy gave %v, and the model allows it: %v", err, allowed)
	} else if !allowed {
		return
	}
	maps.Copy(to.rejected, from.rejected)
	to.rivalries = slices.Concat(to.rivalries, from.rivalries)
	if !ahead || takeOver && !behind {
		to.doubted = slices.Concat(to.doubted, from.doubted, slices.DeleteFunc(pointsOf(from.changes), func(c *change) bool { return slices.Contains(to.changes, c) || !to.rejected[c] }))
		l.replace(to, from.changes, had)
	}
	to.doubted = slices.DeleteFunc(slices.Clone(to.doubted), func(c *change) bool { return slices.Contains(wanted, c) })
	state := must(repository.ReadState(l.Context(), to))
	to.aside = slices.DeleteFunc(slices.Clone(to.doubted), func(c *change) bool { return !state.SetAside(c.point) })
	maps.DeleteFunc(to.rejected, func(c *change, _ bool) bool { return slices.Contains(to.changes, c) })
	if now := to.counted(); err == nil && slices.ContainsFunc(wanted, func(c *change) bool { return !slices.Contains(now, c) || to.rotten(c) }) {
		l.Fatal("the copy lacks a point")
	} else if err == nil && slices.ContainsFunc(l.points, func(c *change) bool { return from.stores(c) && !to.stores(c) }) {
		l.Fatal("the copy lacks a point that is set aside")
	}
}

// replace gives p the changes that a copy has brought.
func (l *lineage) replace(p *place, changes, had []*change) {
	r := rivalry{first: time.Now().Add(time.Hour), until: time.Now()}
	for _, c := range p.changes {
		if p.rejected[c] = true; c.point != "" && slices.Contains(changes, c) {
			r.fork = repository.TimeOf(c.point).Add(time.Millisecond)
		} else if slices.Contains(had, c) && repository.TimeOf(c.point).Before(r.first) {
			r.first = repository.TimeOf(c.point)
		}
	}
	if !slices.ContainsFunc(slices.Concat(p.changes, changes), func(c *change) bool { return c.linked }) && slices.ContainsFunc(p.changes, func(c *change) bool { return !slices.Contains(changes, c) }) {
		p.rivalries = append(p.rivalries, rivalry{r.fork, r.until.Add(time.Hour), r.until, true})
	} else if slices.ContainsFunc(p.changes, func(c *change) bool { return c.claim != c && !slices.Contains(changes, c) }) {
		p.rivalries = append(p.rivalries, r)
	}
	p.changes, p.copied = changes, true
}

func (l *lineage) prune(p *place) {
	counted, options := p.counted(), keepLast(1+l.IntN(3))
	if len(counted) == 0 {
		return
	}
	for _, h := range must(repository.Holds(l.Context(), p)) {
		options.Release = append(options.Release, h.String())
	}
	lastOf := map[*change]*change{} // each tenure's, in the history or set aside
	for _, c := range l.points {
		if p.stores(c) && (slices.Contains(counted, c) || !slices.Contains(p.changes, c.claim)) {
			lastOf[c.claim] = c
		}
	}
	counted = slices.DeleteFunc(counted, p.disputes)
	damaged := slices.ContainsFunc(l.points, p.rotten)
	pruned, err := repository.Prune(l.Context(), p, nil, options)
	l.Logf("prune %s to %d: %v %v", p.name, options.Last, pruned.Points, err)
	for _, c := range slices.AppendSeq(counted[max(len(counted)-options.Last, 0):], maps.Values(lastOf)) {
		if err != nil && !damaged || !p.stores(c) {
			l.Fatalf("the prune has failed, or deleted %s", c.point)
		}
	}
}

// checkChoices checks which points are set aside, the default choice, and those for the times of all points and just before them.
func (l *lineage) checkChoices(places ...*place) {
	time.Sleep(2 * time.Millisecond)
	for _, p := range places {
		if len(p.changes) == 0 {
			continue
		}
		counted, state := p.counted(), must(repository.ReadState(l.Context(), p))
		l.checkChoice(p, counted, time.Time{})
		l.checkChoice(p, counted, time.Now())
		for _, c := range l.points {
			if aside := state.SetAside(c.point); p.stores(c) && aside == slices.Contains(counted, c) {
				l.Fatalf("%s has set %s aside: %v, unlike the model", p.name, c.point, aside)
			}
			l.checkChoice(p, counted, repository.TimeOf(c.point))
			l.checkChoice(p, counted, justBefore(c.point))
		}
	}
}

// checkChoice checks that a time chooses the history's last point until then, if that can be shown, and is otherwise refused.
func (l *lineage) checkChoice(p *place, counted []*change, asOf time.Time) {
	var right, next *change
	var rootless bool // between those two, where it looks like a lost point
	for _, c := range p.changes {
		if c.point == "" {
			rootless = rootless || c.rootless && next == nil
		} else if asOf.IsZero() || !repository.TimeOf(c.point).After(asOf) {
			right, rootless = c, false
		} else if next == nil {
			next = c
		}
	}
	within := func(from func(rivalry) time.Time) bool {
		return !asOf.IsZero() && slices.ContainsFunc(p.rivalries, func(r rivalry) bool { return !asOf.Before(from(r)) && !asOf.After(r.until) })
	}
	may := slices.Contains(counted, right) && !p.disputes(right) && !within(func(r rivalry) time.Time { return r.first })
	shown := may && (asOf.Equal(repository.TimeOf(right.point)) || !rootless && (next == nil || next.linked && slices.Contains(counted, next)))
	if shown && !asOf.IsZero() { // an untimed one covers all points until a history of format 4 hears of it
		shown = !slices.ContainsFunc(p.rivalries, func(r rivalry) bool { return r.untimed })
	}
	if shown && !asOf.IsZero() { // a time needs the present owner, and after its last point the URL at which it adds
		shown = right.claim == p.claim() && (next != nil || asOf.Equal(repository.TimeOf(right.point)) || p.isHome()) && !l.mayBeOverlapped(p, asOf)
	}
	b, err := repository.Choose(l.Context(), p, nil, repository.Choice{AsOf: asOf, URL: p.url()})
	if err != nil && shown && !within(func(r rivalry) time.Time { return r.fork }) {
		l.Fatalf("%s gives %v for the time %v, where the model has %+v", p.name, err, asOf, right)
	} else if err == nil && (!may || b.Point.ID != right.point || !asOf.IsZero() && b.Point.ID != l.truth(p, asOf)) {
		l.Fatalf("%s gives %s for the time %v, where the model has %+v, and the truth is %q", p.name, b.Point.ID, asOf, right, l.truth(p, asOf))
	}
}

// isHome reports whether p's history shows that its owner adds there.
func (p *place) isHome() bool {
	return !p.copied && p.claim().at == p.url() && len(entries(p.store)) > 0
}

// mayBeOverlapped reports whether a take-over in a history that p has replaced may have ruled a time out. Each rules out all before it.
func (l *lineage) mayBeOverlapped(p *place, asOf time.Time) bool {
	return slices.ContainsFunc(p.rivalries, func(r rivalry) bool { return !asOf.After(r.until) }) ||
		slices.ContainsFunc(slices.Collect(maps.Keys(p.rejected)), func(c *change) bool { return c.claim == c && !asOf.After(c.made) })
}

// truth returns the last point until a time, wherever that is stored, of the one among p's owners that served then.
func (l *lineage) truth(p *place, asOf time.Time) (id string) {
	serving := p.changes[0]
	for _, c := range p.changes {
		if c.claim == c && !c.since.After(asOf) {
			serving = c
		}
	}
	for _, c := range l.points {
		if c.claim == serving && !repository.TimeOf(c.point).After(asOf) {
			id = c.point
		}
	}
	return id
}
