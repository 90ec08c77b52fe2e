package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"unique"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Objects pass through memory, as many at once as fit copyBudget. A larger one goes alone.
const (
	copyBudget     = 512 << 20
	parallelCopies = 64
)

// rootTries bounds how often a copy stores a point's root. Each prune that had already chosen the point may delete it once.
const rootTries = 4

// errHoldLost means that another copy or an operator has released a copy's hold, so a prune may have run since.
var errHoldLost = errors.New("the copy's hold was released")

// errOutrun means that the source's newest point was pruned before a copy had it, so the source has newer ones.
var errOutrun = errors.New("the newest point was pruned during the copy")

// Copied counts what a copy has stored. Backups counts points, or the single backup.
type Copied struct{ Backups, Objects, Bytes int64 }

// Copy stores in to whatever it lacks of the backup or repository in from, checking every byte on the way. Each root
// goes after all that it names. It writes nothing to from, and may be interrupted and repeated.
func Copy(ctx context.Context, from, to Store, key *backup.Key) (Copied, error) {
	c := &copier{from: from, to: to, key: key}
	b, err := backup.OpenWithKey(ctx, from, key)
	if marker, isRepository := errors.AsType[backup.RepositoryError](err); err == nil {
		err = c.copySingle(ctx, b)
	} else if isRepository {
		if err = key.Match(marker.KeyID); err == nil {
			err = c.copyRepository(ctx)
		}
	}
	return c.copied, err
}

// CheckTakeOver fails if a copy would replace a point of a cluster that has none in from: the newest in to, which restores choose,
// or the newest whole one of a selection, which prunes keep. It leaves stores that are not repositories with this key to [Copy].
func CheckTakeOver(ctx context.Context, from, to Store, key *backup.Key) error {
	if _, err := ReadMarker(ctx, to); absent(err) { // its folder may not exist yet
		return nil
	}
	var newest *backup.Point
	newestWhole := map[string]*backup.Point{} // by selection
	err := EachReadable(ctx, to, key, func(b *backup.Backup) {
		if newest = b.Point; b.Missing.Count == 0 {
			newestWhole[selectionOf(b.Point)] = b.Point
		}
	})
	if err != nil || newest == nil {
		return err
	}
	clusters, replaced := map[string]bool{}, []*backup.Point{newest}
	err = EachReadable(ctx, from, key, func(b *backup.Backup) {
		clusters[b.Point.Cluster] = true
		if p := newestWhole[selectionOf(b.Point)]; p != nil && b.Missing.Count == 0 {
			replaced = append(replaced, p)
		}
	})
	i := slices.IndexFunc(replaced, func(p *backup.Point) bool { return !clusters[p.Cluster] })
	if err != nil || len(clusters) == 0 || i < 0 {
		return err
	}
	return fmt.Errorf("its point %s is from cluster %s, and none of the source's is; "+
		"copy to another URL, or pass --take-over to have the source's points replace that cluster's", replaced[i].ID, replaced[i].Cluster)
}

type copier struct {
	from, to Store
	key      *backup.Key
	doomed   map[string]Hold              // objects that a prune of to has announced
	seen     map[string]bool              // pages that to has with all that they name
	sound    map[part]bool                // the parts of bundles that are known to be right in to
	roots    map[string][sha256.Size]byte // the digests of the points that to had at the start, by id
	newest   string                       // the last point whose objects are all in to
	missed   string                       // the point whose loss last made the copy start again

	mu     sync.Mutex
	sizes  map[string]int64 // of the objects in to
	copied Copied
}

// A part is an extent of a bundle.
type part struct {
	bundle unique.Handle[string]
	offset int64
}

func partOf(e backup.Extent) part { return part{unique.Make(e.Name), e.Offset} }

func (c *copier) copySingle(ctx context.Context, b *backup.Backup) error {
	digest, err := backup.ReadDigest(ctx, c.to)
	if err == nil && !bytes.Equal(digest, b.Digest[:]) {
		return backup.ErrExists
	} else if err != nil && !absent(err) {
		return err
	}
	if err := c.survey(ctx); err != nil {
		return err
	}
	if err := c.copyObjects(ctx, b, digest != nil); err != nil || digest != nil {
		return err
	}
	return c.copyRoot(ctx, b, c.to)
}

func (c *copier) copyRepository(ctx context.Context) error {
	if err := Create(ctx, c.to, c.key); err != nil {
		return fmt.Errorf("at the destination: %w", err)
	}
	for {
		own := Hold{Kind: copyHold, Owner: backup.NewID()}
		err := own.Take(ctx, c.to, nil)
		if err == nil {
			err = c.copyPoints(ctx, own)
		}
		if err = cmp.Or(err, release(ctx, c.to, own)); !errors.Is(err, errHoldLost) && !errors.Is(err, errOutrun) {
			return err
		}
	}
}

func (c *copier) copyPoints(ctx context.Context, own Hold) error {
	holds, err := Holds(ctx, c.to)
	if err == nil {
		err = c.readNotices(ctx, holds)
	}
	if err == nil {
		err = c.survey(ctx)
	}
	present, listErr := IDs(ctx, c.to)
	wanted, sourceErr := IDs(ctx, c.from)
	if err := cmp.Or(err, listErr, sourceErr); err != nil {
		return err
	}
	c.roots, c.newest = map[string][sha256.Size]byte{}, ""
	if err := EachReadable(ctx, c.to, c.key, func(b *backup.Backup) { c.roots[b.Point.ID] = b.Digest }); err != nil {
		return err
	}
	var damage []error // one bad point must not hold up the others
	err = Each(ctx, c.from, c.key, func(b *backup.Backup, err error) error {
		if err == nil {
			err = c.copyPoint(ctx, b, own, slices.Contains(present, b.Point.ID))
		}
		if slices.ContainsFunc([]error{backup.ErrDamaged, backup.ErrInvalid, backup.ErrKey, objstore.ErrArchived}, func(kind error) bool { return errors.Is(err, kind) }) {
			damage, err = append(damage, err), nil
		}
		return err
	})
	// Copies that were killed have left holds, which would stop every prune. One that still runs starts again.
	for _, h := range holds {
		if err == nil && h.Kind == copyHold && h != own {
			err = c.to.Delete(ctx, h.object())
		}
	}
	if err == nil && len(damage) > 0 {
		return fmt.Errorf("%d of the points cannot be read, and the others are copied; the newest of those: %w", len(damage), damage[len(damage)-1])
	} else if err == nil && len(wanted) > 0 && c.newest < wanted[len(wanted)-1] {
		return c.outrun(wanted[len(wanted)-1])
	}
	return err
}

// outrun returns [errOutrun] for a newest point that was not copied, unless it was also the newest the last time.
func (c *copier) outrun(id string) error {
	if id == c.missed {
		return fmt.Errorf("%w: the source lists %s, but does not serve it", ErrNoPoint, rootName(id))
	}
	c.missed = id
	return errOutrun
}

// copyPoint copies a point's objects, and then its root unless that is present.
func (c *copier) copyPoint(ctx context.Context, b *backup.Backup, own Hold, present bool) error {
	if err := c.copyObjects(ctx, b, present); err != nil {
		clear(c.seen)
		if errors.Is(err, finalize.ErrIncomplete) { // without the hold, a prune may have deleted what was just stored
			if stands, err := own.Stands(ctx, c.to); err != nil || !stands {
				return cmp.Or(err, errHoldLost)
			}
		}
		if _, gone := c.from.Size(ctx, rootName(b.Point.ID)); absent(gone) { // it was pruned meanwhile
			return nil
		} else if gone != nil {
			return gone
		}
		return fmt.Errorf("point %s: %w", b.Point.ID, err)
	}
	if c.newest = b.Point.ID; present {
		return c.checkRoot(ctx, b)
	}
	return c.commitPoint(ctx, b, own)
}

// checkRoot fails if the destination's root of a point differs from the source's. One wrong answer is not damage, so it reads that again.
func (c *copier) checkRoot(ctx context.Context, b *backup.Backup) error {
	if c.roots[b.Point.ID] == b.Digest {
		return nil
	}
	digest, err := backup.ReadDigest(ctx, At(c.to, b.Point.ID))
	if errors.Is(err, backup.ErrInvalid) || err == nil && !bytes.Equal(digest, b.Digest[:]) {
		return fmt.Errorf("%w: at the destination, %s differs from the source's; delete it there, and repeat the copy", backup.ErrInvalid, rootName(b.Point.ID))
	} else if absent(err) { // a prune had already chosen it
		return nil
	}
	return err
}

// commitPoint stores the root of a point whose objects are all there. A second hold, which no other copy releases,
// covers them from the check of the copy's own hold until the root is stored.
func (c *copier) commitPoint(ctx context.Context, b *backup.Backup, own Hold) error {
	h := Hold{Kind: commitHold, Owner: own.Owner, Point: b.Point.ID}
	err := c.to.Put(ctx, h.object(), bytes.NewReader(b.Root()))
	if err == nil {
		var stands bool
		if stands, err = own.Stands(ctx, c.to); err == nil && !stands {
			err = errHoldLost
		}
	}
	if err == nil {
		for range rootTries {
			if err = c.copyRoot(ctx, b, At(c.to, b.Point.ID)); !absent(err) {
				break
			}
		}
		if err != nil {
			return err // the root may still arrive, so the hold stays
		}
	}
	return cmp.Or(err, release(ctx, c.to, h))
}

func (c *copier) readNotices(ctx context.Context, holds []Hold) error {
	c.doomed = map[string]Hold{}
	for _, h := range holds {
		if h.Kind != pruneHold {
			continue
		}
		body, err := c.to.Get(ctx, h.object())
		if absent(err) { // that prune has finished
			continue
		} else if err != nil {
			return err
		}
		names, err := io.ReadAll(body)
		if err := errors.Join(err, body.Close()); err != nil {
			return err
		}
		for name := range strings.FieldsSeq(string(names)) {
			c.doomed[name] = h
		}
	}
	return nil
}

// survey finds out which objects the destination has.
func (c *copier) survey(ctx context.Context) error {
	c.sizes, c.seen, c.sound = map[string]int64{}, map[string]bool{}, map[part]bool{}
	note := func(e objstore.Entry) { c.sizes[e.Name] = e.Size }
	return cmp.Or(c.to.List(ctx, "pages", note), c.to.List(ctx, "data", note))
}

// copyObjects copies all that b's root leads to, unless the destination has it at a size that fits.
// present says that the destination has the root.
func (c *copier) copyObjects(ctx context.Context, b *backup.Backup, present bool) error {
	objects := map[string][]backup.Extent{}
	if err := b.Extents(ctx, c.seen, func(e backup.Extent) { objects[e.Name] = append(objects[e.Name], e) }); err != nil {
		return err
	}
	steps := map[string]func(context.Context, *backup.Backup, []backup.Extent) error{}
	for name, extents := range objects {
		if h, found := c.doomed[name]; found {
			return fmt.Errorf("a prune of the destination is deleting %s, which point %s needs; repeat the copy once it has finished, "+
				"or if it has stopped for good, run `longshore backups prune` there with --release %s", name, b.Point.ID, h)
		}
		if slices.ContainsFunc(extents, func(e backup.Extent) bool { return !e.Fits(c.sizes[name]) }) {
			steps[name] = c.copyObject
		} else if !present && backup.IsBundle(name) && slices.ContainsFunc(extents, func(e backup.Extent) bool { return !c.sound[partOf(e)] }) {
			steps[name] = c.checkBundle
		}
	}
	copies, live := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(copyBudget)
	for name, step := range steps {
		extents, cost := objects[name], int64(copyBudget/parallelCopies)
		for _, e := range extents {
			cost = min(max(cost, e.Offset+e.Size), copyBudget)
		}
		if budget.Acquire(live, cost) != nil {
			break
		}
		copies.Go(func() error {
			defer budget.Release(cost)
			return step(live, b, extents)
		})
	}
	if err := cmp.Or(copies.Wait(), ctx.Err()); err != nil {
		return err
	}
	for name, extents := range objects {
		if backup.IsBundle(name) {
			for _, e := range extents {
				c.sound[partOf(e)] = true
			}
		}
	}
	return nil
}

// checkBundle checks parts of a bundle in the destination. It was copied for another point, which may not have needed them.
func (c *copier) checkBundle(ctx context.Context, _ *backup.Backup, extents []backup.Extent) error {
	_, err := backup.DataReader{Source: c.to, Key: c.key.ObjectKey()}.ReadObject(ctx, extents)
	if errors.Is(err, backup.ErrDamaged) {
		return fmt.Errorf("%w: at the destination: %w; delete it there, and repeat the copy", finalize.ErrIncomplete, err)
	}
	return err
}

func (c *copier) copyObject(ctx context.Context, b *backup.Backup, extents []backup.Extent) error {
	name := extents[0].Name
	stored, err := b.Data().ReadObject(ctx, extents)
	if err == nil {
		err = c.to.Put(ctx, name, bytes.NewReader(stored))
	}
	if err != nil {
		return err
	}
	// Success needs proof from the store, as in package finalize.
	if size, err := c.to.Size(ctx, name); absent(err) || errors.Is(err, objstore.ErrOutOfRange) || err == nil && size != int64(len(stored)) {
		return fmt.Errorf("%w: %s was written, but the destination does not have it whole", finalize.ErrIncomplete, name)
	} else if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sizes[name] = int64(len(stored))
	c.copied.Objects, c.copied.Bytes = c.copied.Objects+1, c.copied.Bytes+int64(len(stored))
	return nil
}

// copyRoot stores b's root, and reads it back.
func (c *copier) copyRoot(ctx context.Context, b *backup.Backup, to Store) error {
	if err := to.PutNew(ctx, backup.RootName, bytes.NewReader(b.Root())); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch digest, err := backup.ReadDigest(ctx, to); {
	case err != nil:
		return fmt.Errorf("read the root back: %w", err)
	case !bytes.Equal(digest, b.Digest[:]):
		return backup.ErrExists
	}
	c.copied.Backups++
	return nil
}
