package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// PruneOptions say what a prune deletes.
type PruneOptions struct {
	Retention
	// Release names holds to delete first. Their owners must have gone for good.
	Release []string
	// Delete names points that go whatever the rules say, such as the last of a former owner.
	Delete []string
	DryRun bool
	// Standing is set if a standing backup prunes. It then checks only the points that replace others.
	Standing *Standing
}

// Pruned says what a prune has deleted, or in a dry run would delete.
type Pruned struct {
	Points         []string
	Objects, Bytes int64
	Kept           int
	// Held is how many of the kept points have expired, and stay for a hold.
	Held int
	// Holds are those that remain. They may keep points that would have expired, and objects.
	Holds []Hold
	// Future are the points that are dated after this machine's clock, or the store's. They stay, and no rule counts them.
	Future []string
	// Outside are the points that are disputed, or not part of the history. They too stay uncounted, until they are older than all others.
	Outside []string
	// Former are the points that stay only as the last of a former owner.
	Former []string
	// Damaged is the last point that could not replace others for its damage, if any.
	Damaged string
}

// A pruner is one prune: first its choices, and then, in sweep.go, its deletions.
type pruner struct {
	marker
	requests *unanswered
	clock    *objstore.Clock
	result   Pruned
	standing *Standing

	listed   pointList
	holdList holdList
	needed   need     // by the holds that remain
	follow   []Hold   // those of them that are standbys'
	released []Hold   // the holds to delete
	hidden   []string // the ids of the roots to delete that have a tombstone
	state    *State   // on which the choice rests
	// unsound is why the last of the kept points that cannot replace older ones cannot.
	unsound error
}

// Prune deletes the points that have expired, if the kept points that replace them are as sound, and then every object
// that no point or hold needs. It may be interrupted at any moment, and repeated.
func Prune(ctx context.Context, store Store, key *backup.Key, o PruneOptions) (Pruned, error) {
	if err := Check(ctx, store, key); err != nil {
		return Pruned{}, err
	}
	_ = o.Standing.releaseSpent(ctx, store) // or else the next prune does; a store that is full must not stop this one
	p := &pruner{standing: o.Standing, marker: marker{store: store, key: key, ignored: map[string]bool{}, garbage: map[string]int64{}, read: map[string]bool{}}}
	ctx, p.requests = watchRequests(ctx)
	ctx, p.clock = objstore.WithClock(ctx)
	err := p.choose(ctx, o)
	if err == nil && !o.DryRun {
		err = p.deleteChosen(ctx)
	}
	for _, size := range p.garbage {
		p.result.Objects, p.result.Bytes = p.result.Objects+1, p.result.Bytes+size
	}
	return p.result, cmp.Or(err, p.unsound)
}

// Release deletes the named holds, whose owners must have gone for good, and nothing else. It works beside any damage.
func Release(ctx context.Context, store Store, key *backup.Key, names []string, dryRun bool) error {
	p := &pruner{marker: marker{store: store, ignored: map[string]bool{}}}
	if err := cmp.Or(Check(ctx, store, key), p.chooseHolds(ctx, names)); err != nil || dryRun {
		return err
	}
	attempts := map[Hold]bool{} // of the standbys that are named, whose earlier holds would count again
	for _, h := range p.released {
		if h.Kind == FollowHold && slices.Contains(names, h.String()) {
			attempts[h.withoutPoint()] = true
		}
	}
	named := slices.DeleteFunc(p.released, func(h Hold) bool { return !slices.Contains(names, h.String()) && !attempts[h.withoutPoint()] })
	return inParallel(ctx, named, func(h Hold) error { return h.drop(ctx, store) })
}

// choose decides what goes. It changes nothing, so a kept point that cannot be read costs no other.
func (p *pruner) choose(ctx context.Context, o PruneOptions) error {
	state, err := p.readState(ctx)
	if err != nil {
		return err
	}
	p.state = state
	others := slices.DeleteFunc(slices.Clone(state.listed), func(id string) bool { return slices.Contains(o.Delete, id) })
	points, err := p.readOutlines(ctx, others)
	if p.standing != nil {
		p.spareFolders(o.Retention, points)
	}
	if err == nil {
		p.listed, err = p.points(ctx)
	}
	if err == nil {
		err = p.chooseHolds(ctx, o.Release)
	}
	if err == nil {
		err = p.chooseNamed(o.Delete)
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
		err = p.choosePoints(ctx, o.Retention, points)
	}
	if err != nil {
		return err
	}
	p.result.Points = slices.DeleteFunc(slices.Clone(state.listed), func(id string) bool { return !p.ignored[rootName(id)] })
	p.result.Kept = len(state.listed) - len(p.result.Points)
	p.hidden = slices.DeleteFunc(p.listed.hidden, func(id string) bool {
		return p.held(id) || p.key != nil && id > last(state.points()) // a tombstone takes no key, and the root shows that: see choose.go
	})
	return p.mark(ctx, state.listed...)
}

// chooseNamed has the roots of the points that an operator has named count as deleted.
func (p *pruner) chooseNamed(ids []string) error {
	for _, id := range ids {
		switch {
		case !has(p.state.listed, id):
			return fmt.Errorf("%w: %.64s; `longshore backups list URL` shows those that it has", ErrNoPoint, id)
		case id == last(p.state.points()):
			return fmt.Errorf("point %s is the newest, which a prune never deletes; add another first", id)
		case p.held(id):
			return fmt.Errorf("a job holds point %s; let it end, or if it has gone for good, --release the hold that --dry-run shows", id)
		}
		p.ignored[rootName(id)] = true
	}
	return nil
}

// checkChoiceStands fails if a take-over since the choice, which may have taken hours, has changed which points count.
func (p *pruner) checkChoiceStands(ctx context.Context) error {
	now, err := p.readState(ctx)
	if err == nil && slices.ContainsFunc(now.listed, func(id string) bool {
		return has(p.state.listed, id) && (now.SetAside(id) != p.state.SetAside(id) || now.Disputed(id) != p.state.Disputed(id))
	}) {
		return errors.New("the repository was taken over meanwhile, so nothing was deleted; repeat the prune")
	}
	return err
}

func (p *pruner) readState(ctx context.Context) (*State, error) {
	s, err := ReadState(ctx, p.store)
	if err != nil {
		return nil, err
	} else if s.lost {
		return nil, errHistoryLost
	}
	if p.standing != nil {
		if err := p.standing.Author.checkOwns(s); err != nil {
			return nil, err
		}
	}
	return s, s.InferTerms(ctx, p.store, p.key)
}

// chooseHolds picks the holds to delete: the named ones, those that were released, and those of other prunes' scans.
func (p *pruner) chooseHolds(ctx context.Context, named []string) (err error) {
	if p.holdList, err = readHolds(ctx, p.store); err != nil {
		return err
	}
	all := p.holdList.holds
	for _, name := range named {
		if !slices.ContainsFunc(all, func(h Hold) bool { return h.String() == name }) {
			return fmt.Errorf("the repository has no hold %q; --dry-run lists those that it has", name)
		}
	}
	byOwner := map[string][]Hold{}
	for _, h := range all {
		byOwner[h.Owner] = append(byOwner[h.Owner], h)
	}
	for _, h := range all {
		switch {
		case h.Kind == releaseMark && slices.ContainsFunc(byOwner[h.Owner], h.covers): // it outlasts its holds by one prune
		case h.Kind == scanHold || !p.holdList.stands(h) || slices.Contains(named, h.String()):
			p.released, p.ignored[h.object()] = append(p.released, h), true
		default:
			p.result.Holds = append(p.result.Holds, h)
		}
	}
	p.needed, p.follow = needOf(p.result.Holds), slices.DeleteFunc(slices.Clone(p.result.Holds), func(h Hold) bool { return h.Kind != FollowHold })
	return nil
}

func (p *pruner) held(id string) bool {
	return p.needed.has(id) || slices.ContainsFunc(p.follow, func(h Hold) bool { return h.follows(id) })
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
func (p *pruner) choosePoints(ctx context.Context, rules Retention, all []outline) error {
	var points []*backup.Point
	byID, partial, now := map[string]*backup.Point{}, map[string]bool{}, p.clock.Bound(time.Now())
	for _, o := range all {
		if o.Time.After(now) {
			p.result.Future = append(p.result.Future, o.ID)
		} else {
			points, byID[o.ID], partial[o.ID] = append(points, o.Point), o.Point, o.partial
		}
	}
	pinned := p.state.lastOfEachOwner(points, partial)
	points = p.leaveOutside(points, rules, partial, pinned)
	p.result.Former = slices.DeleteFunc(rules.expired(points, partial, nil), func(id string) bool { return !pinned[id] })
	replaced, newest := rules.replaced(points, partial, pinned), Retention{}.replaced(points, partial, nil)
	for _, point := range points {
		var older []*backup.Point
		for _, id := range replaced[point.ID] {
			if !p.held(id) {
				older = append(older, byID[id])
			} else {
				p.result.Held++
			}
		}
		if _, isNewest := newest[point.ID]; isNewest && p.standing == nil || len(older) > 0 {
			if err := p.replace(ctx, point.ID, older, isNewest); err != nil {
				return err
			}
		}
	}
	return nil
}

// leaveOutside returns the points that the rules count. Those that are disputed or set aside take no other's place, so they
// count only once they are older than all the others, apart from any that stay just for their former owners' sake.
func (p *pruner) leaveOutside(points []*backup.Point, rules Retention, partial, pinned map[string]bool) []*backup.Point {
	outside := func(b *backup.Point) bool {
		return p.state.unknown(b.ID) || p.state.SetAside(b.ID) || p.state.Disputed(b.ID)
	}
	own := slices.DeleteFunc(slices.Clone(points), outside)
	expired := rules.expired(own, partial, nil)
	own = slices.DeleteFunc(own, func(b *backup.Point) bool { return pinned[b.ID] && has(expired, b.ID) })
	return slices.DeleteFunc(points, func(b *backup.Point) bool {
		left := outside(b) && (len(own) == 0 || b.ID > own[0].ID)
		if left {
			p.result.Outside = append(p.result.Outside, b.ID)
		}
		return left
	})
}

// replace has the older points count as deleted if the kept one is as sound. Damage to a point that any rules would keep stops the prune.
func (p *pruner) replace(ctx context.Context, id string, older []*backup.Point, newest bool) error {
	err := checkReplaces(ctx, p.store, p.key, p.garbage, id, older)
	if err == nil {
		for _, point := range older {
			p.ignored[rootName(point.ID)] = true
		}
		return nil
	}
	if found, err := exists(ctx, p.store, rootName(id)); !found { // another prune has replaced it in turn
		return err
	}
	if !isDamage(err) {
		return err
	}
	p.result.Damaged = id
	if newest {
		return fmt.Errorf("%w, so point %s cannot replace older ones and nothing was deleted; "+
			"mend it with `longshore backups copy`, or add a point with `longshore backup --full`", err, id)
	}
	p.unsound = fmt.Errorf("%w, so point %s cannot replace those before it, which stay while the other expired points go; "+
		"mend it with `longshore backups copy`, or to give it up, delete %s", err, id, rootName(id))
	return nil
}
