package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// No table changes until the patches of all groups are known to fit together, on the disks and in the memory of the nodes that note
// their keys. Mostly they do, so the first attempt stages them as it compares. If they do not, it is dropped with its files. The next
// begins as a dry run does: it counts, and divides the groups into those that are changed in place and those that are loaded.

// A rewinderRoom is what a rewinder knows of its patch's room.
type rewinderRoom struct {
	// dropped counts the earlier attempts that did not fit.
	dropped int
	claim   claim
	// reserved says that the claim covers every pending group.
	reserved bool
	// found is the weight of the writes that its comparisons have found. It is guarded by mu.
	found int64
	// mostKeys has, by node, how many differing keys it can note. It is zero if the node does not say.
	mostKeys map[string]int64
}

// rewind takes a job that is [catalog.Rewinding] as far as it can.
func (rn *Runner) rewind(r *run) error {
	for dropped := 0; ; dropped++ {
		w := &rewinder{Runner: rn, run: r, room: rewinderRoom{dropped: dropped}}
		err := w.rewind()
		if errors.Is(err, errStopped) {
			return nil
		} else if !errors.Is(err, restore.ErrNoRoom) || w.redo {
			return err
		}
		rn.Log.Info("a restore's patch does not fit, and is dropped", "job", w.job.Id, "error", err)
	}
}

// diskLimit implements [patcher]. A patch may take what clients' writes may if its tables are half changed, or if it is too small to fill a disk.
func (w *rewinder) diskLimit(v *health.View) space.Limit {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.redo || restore.IsSmall(v, w.room.found) {
		return space.Writes
	} else if w.run != nil {
		return health.DiskLimit(w.run.job)
	}
	return space.ForJob(w.job.Request.Emergency)
}

// rooms returns what the disks have free for this job.
func (w *rewinder) rooms() (rooms restore.Rooms) {
	w.Update(func(v *health.View) { rooms = w.room.claim.rooms(v, w.diskLimit(v)) })
	return rooms
}

// noteFound takes a node's response to a comparison.
func (w *rewinder) noteFound(node string, result diff.Result, mostKeys int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.room.mostKeys == nil {
		w.room.mostKeys = map[string]int64{}
	}
	w.room.mostKeys[node] = mostKeys
	w.room.found += restore.Weight(result.Writes(), result.WriteBytes)
}

func (w *rewinder) hasFiles() bool {
	return slices.ContainsFunc(w.tables, func(t *rewound) bool { return len(t.files) > 0 })
}

// differing returns the pending groups that have writes.
func (w *rewinder) differing() []*group {
	return slices.DeleteFunc(slices.Clone(w.groups), func(g *group) bool { return !g.pending() || g.cost.Writes == 0 })
}

// withMargin adds to an estimate a quarter for each attempt that was counted and yet did not fit, so that those come to an end.
func (w *rewinder) withMargin(n int64, staged bool) int64 {
	if staged {
		return n
	}
	return n + n*int64(max(w.room.dropped-1, 0))/4
}

// needOf returns the room that some groups take. The writes that catch up with clients are taken to be spread over a group's ranges.
func (w *rewinder) needOf(groups []*group, staged bool) restore.Need {
	var writes []restore.SpanWrites
	for _, g := range groups {
		first, later := len(writes), restore.Weight(g.cost.Writes, g.cost.Bytes)
		for _, t := range g.tables {
			for _, h := range t.held {
				weight := restore.Weight(h.result.Writes(), h.result.WriteBytes)
				writes = append(writes, restore.SpanWrites{Span: keys.RangeSpan(t.live.Id, h.start, h.end), Weight: weight})
				later -= weight
			}
		}
		for i := first; i < len(writes); i++ {
			writes[i].Weight = w.withMargin(writes[i].Weight+later/int64(len(writes)-first), staged)
		}
	}
	return restore.NeedOf(w.Layout(), writes, staged)
}

// checkMemory fails with [restore.ErrNoRoom] unless the nodes can note all the keys that differ in some groups.
func (w *rewinder) checkMemory(groups []*group, staged bool) error {
	noted := map[string]int64{}
	for _, g := range groups {
		for _, t := range g.tables {
			for _, h := range t.held {
				noted[h.node] += h.result.Writes()
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(noted)) {
		if most := w.room.mostKeys[node]; most > 0 && w.withMargin(noted[node], staged) > most {
			return &memoryError{node, noted[node], most}
		}
	}
	return nil
}

type memoryError struct {
	node       string
	keys, most int64
}

func (e *memoryError) Unwrap() error { return restore.ErrNoRoom }

func (e *memoryError) Error() string {
	return fmt.Sprintf("%s keys differ in the shards that %s leads, and it has memory to note %s; change fewer tables or keys at a time",
		units.Count(e.keys), e.node, units.Count(e.most))
}

// reserveAll has room promised to all the pending groups, which have been compared and staged. It fails with [restore.ErrNoRoom].
func (w *rewinder) reserveAll(ctx context.Context) error {
	if w.room.reserved {
		return nil
	}
	groups, weight := w.differing(), int64(0)
	for _, g := range groups {
		weight += restore.Weight(g.cost.Writes, g.cost.Bytes)
	}
	parallel.Locked(&w.mu, func() { w.room.found = max(w.room.found, weight) }) // an earlier attempt may have found some
	if err := w.checkMemory(groups, true); err != nil {
		return err
	}
	err := retryForRoom(ctx, w, func() error { return w.reserve(&w.room.claim, w, w.needOf(groups, true)) })
	w.room.reserved = err == nil
	return err
}

// withRoom returns those groups of a wave that still fit, since a disk may have filled meanwhile, and notes a failure for the others.
func (w *rewinder) withRoom(wave []*group) (fit []*group) {
	rooms := w.rooms()
	if rooms.Check(w.needOf(wave, true)) == nil {
		return wave
	}
	for _, g := range wave {
		if err := rooms.Check(w.needOf(append(fit, g), true)); err != nil {
			w.noteFailure(g, fmt.Sprintf("%v; %s", err, roomAdvice(rooms.Limit)))
		} else {
			fit = append(fit, g)
		}
	}
	return fit
}

// claimPending makes the job's claim what its pending groups need.
func (w *rewinder) claimPending(staged bool) {
	need := w.needOf(w.differing(), staged)
	w.Update(func(v *health.View) { w.room.claim.set(v, need.Writes) })
}

// divide sets groups aside until the others fit together. All have been counted, and none is staged. It returns those that it has set aside.
func (w *rewinder) divide() (aside []*group) {
	rooms := w.rooms()
	check := func(groups []*group) error {
		if err := rooms.Check(w.needOf(groups, false)); err != nil {
			return fmt.Errorf("%w; %s", err, roomAdvice(rooms.Limit))
		}
		return w.checkMemory(groups, false)
	}
	setAside := func(g *group, why string) {
		w.setAside(g, obstacle{why: why})
		aside = append(aside, g)
	}
	if check(w.differing()) == nil {
		return nil
	}
	for _, g := range w.differing() {
		if err := check([]*group{g}); err != nil {
			setAside(g, err.Error())
		}
	}
	together := check(w.differing())
	if together == nil {
		return aside
	}
	why := fmt.Sprintf("with the other tables, %v", together)
	for _, g := range w.differing() {
		if !restore.Ranged(w.job.Request) && restore.LoadTakesLess(g.storedBytes(), restore.Weight(g.cost.Writes, g.cost.Bytes)) {
			setAside(g, why)
		}
	}
	left := w.differing()
	slices.SortStableFunc(left, func(a, b *group) int { return cmp.Compare(a.cost.Bytes, b.cost.Bytes) })
	for _, g := range left[sort.Search(len(left), func(i int) bool { return check(left[:i+1]) != nil }):] {
		setAside(g, why)
	}
	return aside
}

func (g *group) storedBytes() (bytes int64) {
	for _, t := range g.tables {
		bytes += t.want.StoredBytes
	}
	return bytes
}

// countAndDivide begins an attempt after one that did not fit. A job that has changed some tables does not give up on the others
// for lack of room, but waits. It returns what [rewinder.checkRest] does, and fails with errStopped if an operator pauses the job.
func (w *rewinder) countAndDivide(ctx context.Context) (refusal, err error) {
	allowed, end := w.until(ctx, func() bool { return w.run.job.Held })
	defer end()
	err = w.count(allowed, slices.DeleteFunc(slices.Clone(w.groups), func(g *group) bool { return !g.pending() }))
	for err == nil {
		w.awaitFreeing(allowed)
		aside := w.divide()
		w.claimPending(false)
		if refusal, err = w.checkRest(allowed); refusal == nil || len(aside) == 0 || w.job.Rewind.TablesDone == 0 {
			break
		}
		w.hindered(fmt.Sprintf("for %q, %s; and %v", aside[0].name, aside[0].aside.why, refusal))
		w.releaseRoom(&w.room.claim)
		for _, g := range aside {
			g.aside = nil
		}
		parallel.Sleep(allowed, freeingPause)
		err = allowed.Err()
	}
	if allowed.Err() != nil {
		return nil, cmp.Or(ctx.Err(), errStopped)
	}
	parallel.Locked(&w.mu, func() { w.room.found = 0 })
	for _, g := range w.groups { // a count holds nothing
		if g.pending() || g.aside.passing {
			g.cost = restore.Cost{}
		}
		for _, t := range g.tables {
			t.held = nil
		}
	}
	return refusal, err
}

// awaitFreeing returns once the disks' room has stopped growing, as it does while nodes delete the files of a dropped patch.
func (w *rewinder) awaitFreeing(ctx context.Context) {
	total := func() (sum int64) {
		for _, free := range w.rooms().Free {
			sum += free
		}
		return sum
	}
	for before := total(); parallel.Sleep(ctx, reportTime); {
		now := total()
		if now <= before+before/100 {
			return
		}
		before = now
	}
}

// unclaimed returns the room that a dry run's patch would take on each node. A job has claimed its own.
func (w *rewinder) unclaimed() map[string]int64 {
	if w.run != nil {
		return nil
	}
	return w.rooms().Taken(w.needOf(w.differing(), false))
}

// describeRoom adds a dry run's patch to a plan. If that loads tables too, it has counted the patch's room as used.
func (w *rewinder) describeRoom(p *api.Plan) {
	rooms := jobs.Get(w, func(v *health.View) restore.Rooms { return restore.RoomsOf(v, w.diskLimit(v)) })
	need := w.needOf(w.differing(), false)
	taken, short := rooms.Taken(need), rooms.Short(need)
	if len(short) > 0 {
		p.Notes = append(p.Notes, "these nodes lack room for the changes, and may fall behind until they have some: "+units.Some(short))
	}
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(rooms.Free)), func(node string) bool {
		return slices.Contains(short, node) || len(taken) > 0 && taken[node] == 0
	})
	if len(nodes) == 0 {
		return
	}
	tightest := slices.MinFunc(nodes, func(a, b string) int { return cmp.Compare(rooms.Free[a]-taken[a], rooms.Free[b]-taken[b]) })
	if p.DiskNeeded += taken[tightest]; w.rest == nil {
		p.DiskFree = rooms.Free[tightest]
	} else {
		p.DiskFree += taken[tightest]
	}
}
