package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
)

// PruneOptions say what a prune deletes.
type PruneOptions struct {
	Retention
	// Release names holds to delete first. Their owners must have gone for good.
	Release []string
	DryRun  bool
}

// Pruned says what a prune has deleted, or in a dry run would delete.
type Pruned struct {
	Points         []string
	Objects, Bytes int64
	Kept           int
	// Holds are those that remain. They may keep points that would have expired, and objects.
	Holds []Hold
	// Future are the points that are dated after this machine's clock. They stay, and no rule counts them.
	Future []string
	// Outside are the points that are disputed, or not part of the history. They too stay uncounted, until they are older than all others.
	Outside []string
}

// A pruner is one prune: first its choices, and then, in sweep.go, its deletions.
type pruner struct {
	marker
	requests *unanswered
	result   Pruned

	listed   pointList
	holdList holdList
	released []Hold            // the holds to delete
	hidden   []string          // the ids of the roots to delete that have a tombstone
	saved    map[string][]Hold // the holds in which other prunes have saved the roots of removed, by point
	state    *State            // on which the choice rests
	removed  []*backup.Backup  // the points of result
	// unsound is why the last of the kept points that cannot replace older ones cannot.
	unsound error
}

// Prune deletes the points that have expired, if the kept points that replace them are as sound, and then every object
// that no point or hold needs. It may be interrupted at any moment, and repeated.
func Prune(ctx context.Context, store Store, key *backup.Key, o PruneOptions) (Pruned, error) {
	if err := Check(ctx, store, key); err != nil {
		return Pruned{}, err
	}
	p := &pruner{marker: marker{store: store, key: key, ignored: map[string]bool{}, garbage: map[string]int64{}, read: map[string]bool{}}}
	ctx, p.requests = watchRequests(ctx)
	spent, err := p.settleSaved(ctx, o.DryRun)
	if err == nil {
		err = p.choose(ctx, o, spent)
	}
	if err == nil && !o.DryRun {
		err = p.deleteChosen(ctx)
	}
	for _, size := range p.garbage {
		p.result.Objects, p.result.Bytes = p.result.Objects+1, p.result.Bytes+size
	}
	return p.result, cmp.Or(err, p.unsound)
}

// choose decides what goes. It changes nothing, so a kept point that cannot be read costs no other.
func (p *pruner) choose(ctx context.Context, o PruneOptions, spent map[Hold]bool) error {
	var points []*backup.Backup
	state, err := p.readState(ctx)
	if err != nil {
		return err
	}
	err = eachOf(ctx, p.store, p.key, state.listed, func(_ string, b *backup.Backup, err error) error {
		points = append(points, b)
		return err
	})
	if err == nil {
		p.listed, err = p.points(ctx)
	}
	if err == nil {
		err = p.chooseHolds(ctx, o.Release, spent)
	}
	// The objects are listed before the roots and holds that may need them are read.
	for _, folder := range []string{"pages", "data"} {
		if err == nil {
			err = p.store.List(ctx, folder, p.add)
		}
	}
	if err == nil {
		err = p.refuseCopies(ctx)
	}
	if err == nil {
		err = p.choosePoints(ctx, o.Retention, state, points)
	}
	if err != nil {
		return err
	}
	var ids []string
	for _, b := range points {
		if ids = append(ids, b.Point.ID); p.ignored[rootName(b.Point.ID)] {
			p.result.Points, p.removed = append(p.result.Points, b.Point.ID), append(p.removed, b)
		}
	}
	p.result.Kept = len(points) - len(p.result.Points)
	p.hidden = slices.DeleteFunc(p.listed.hidden, p.held)
	p.chooseSaved(state)
	if err := p.mark(ctx, ids...); err != nil {
		return err
	}
	p.state = state
	return p.checkStands(ctx)
}

func (p *pruner) readState(ctx context.Context) (*State, error) {
	s, err := ReadState(ctx, p.store)
	if err != nil {
		return nil, err
	} else if s.lost {
		return nil, errHistoryLost
	}
	return s, s.InferTerms(ctx, p.store, p.key)
}

// chooseHolds picks the holds to delete: the named and the spent ones, those that were released, and those of other prunes' scans.
func (p *pruner) chooseHolds(ctx context.Context, named []string, spent map[Hold]bool) (err error) {
	if p.holdList, err = readHolds(ctx, p.store); err != nil {
		return err
	}
	all := p.holdList.holds
	for _, name := range named {
		if !slices.ContainsFunc(all, func(h Hold) bool { return h.String() == name }) {
			return fmt.Errorf("the repository has no hold %q; --dry-run lists those that it has", name)
		}
	}
	for _, h := range all {
		switch {
		case h.Kind == releaseMark && slices.ContainsFunc(all, h.covers): // it outlasts its holds by one prune
		case h.Kind == scanHold || spent[h] || !p.holdList.stands(h) || slices.Contains(named, h.String()):
			p.released, p.ignored[h.object()] = append(p.released, h), true
		default:
			p.result.Holds = append(p.result.Holds, h)
		}
	}
	return nil
}

func (p *pruner) held(id string) bool {
	return slices.ContainsFunc(p.result.Holds, func(h Hold) bool { return h.keeps(id) })
}

// refuseCopies fails if a copy into the repository has a hold, unless that counts as deleted.
func (p *pruner) refuseCopies(ctx context.Context) error {
	holds, err := p.holds(ctx)
	if i := slices.IndexFunc(holds, func(h Hold) bool { return h.Kind == copyHold }); i >= 0 {
		return fmt.Errorf("a copy into the repository has not finished; let it finish or repeat it, or if it has stopped for good, pass --release %s", holds[i])
	}
	return err
}

// choosePoints has the roots of the points that go count as deleted. It must come before any marking, while the garbage is
// still the whole listing.
func (p *pruner) choosePoints(ctx context.Context, rules Retention, state *State, all []*backup.Backup) error {
	var points []*backup.Point
	opened, partial, now := map[string]*backup.Backup{}, map[string]bool{}, time.Now()
	own := slices.DeleteFunc(state.points(), state.Disputed)
	for _, b := range all {
		if id := b.Point.ID; b.Point.Time.After(now) {
			p.result.Future = append(p.result.Future, id)
		} else if state.unknown(id) || (state.SetAside(id) || state.Disputed(id)) && (len(own) == 0 || id > own[0]) {
			p.result.Outside = append(p.result.Outside, id)
		} else {
			points, opened[id], partial[id] = append(points, b.Point), b, b.Missing.Count > 0
		}
	}
	replaced, newest := rules.replaced(points, partial), Retention{}.replaced(points, partial)
	for _, point := range points {
		var older []*backup.Backup
		for _, id := range replaced[point.ID] {
			if !p.held(id) {
				older = append(older, opened[id])
			}
		}
		if _, isNewest := newest[point.ID]; isNewest || len(older) > 0 {
			if err := p.replace(ctx, opened[point.ID], older, isNewest); err != nil {
				return err
			}
		}
	}
	return nil
}

// replace has the older points count as deleted if kept is as sound. Damage to a point that any rules would keep stops the prune.
func (p *pruner) replace(ctx context.Context, kept *backup.Backup, older []*backup.Backup, newest bool) error {
	id := kept.Point.ID
	err := checkReplaces(ctx, p.store, p.garbage, kept, older)
	if err == nil {
		for _, b := range older {
			p.ignored[rootName(b.Point.ID)] = true
		}
		return nil
	}
	if found, err := exists(ctx, p.store, rootName(id)); !found { // another prune has replaced it in turn
		return err
	}
	if !isDamage(err) {
		return err
	} else if newest {
		return fmt.Errorf("%w, so point %s cannot replace older ones and nothing was deleted; "+
			"mend it with `longshore backups copy`, or add a point with `longshore backup --full`", err, id)
	}
	p.unsound = fmt.Errorf("%w, so point %s cannot replace those before it, which stay while the other expired points go; "+
		"mend it with `longshore backups copy`, or to give it up, delete %s", err, id, rootName(id))
	return nil
}
