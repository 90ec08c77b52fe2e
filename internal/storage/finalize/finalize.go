// Package finalize makes a backup whole by storing its root, and says when its objects may be deleted.
// Backup jobs, imports and the generator all follow its two rules:
//
//   - Success needs proof from the store. Every page and file is found before each try at sending
//     the root, and the root is read back afterwards.
//   - So does deleting. Only the store's word that it has no root, or a valid root, shows that
//     nothing names an object. Any other answer is trouble to wait out.
package finalize

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// ErrIncomplete means that the store says it lacks an object that the root names. Trying again will not help.
var ErrIncomplete = errors.New("the backup is incomplete")

const (
	// sizesAtOnce is how many objects are looked for at once.
	sizesAtOnce = 128
	// A listing is divided into as many as mostListings, which run at once, if each then has leastListed of the backup's objects.
	mostListings, leastListed = 32, 4000
)

// A Store receives a backup. [objstore.RetryingStore] is one.
type Store interface {
	backup.Store
	List(ctx context.Context, folder string, each func(objstore.Entry)) error
	ListDivided(ctx context.Context, folder string, between []string, each func(objstore.Entry)) error
	Size(ctx context.Context, name string) (int64, error)
	PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error
}

// Result is what [Root] found out, whether or not it failed.
type Result struct {
	// Strays are the objects in the data folder that the root does not name.
	Strays []string
}

// Root stores the root of a backup whose data files are under folder, with names from [backup.DataName].
// It may be repeated with the same bytes. It returns [backup.ErrExists] only if the store holds
// another valid root, and [ErrIncomplete] if a page or file is gone.
func Root(ctx context.Context, store Store, root []byte, key *backup.Key, folder string) (result Result, err error) {
	b, err := backup.OpenWithKey(ctx, unsentRoot{store, root}, key)
	if err != nil {
		return result, err
	}
	err = store.PutNewIf(ctx, backup.RootName, bytes.NewReader(root), func() (err error) {
		result.Strays, err = Check(ctx, store, b, folder)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return result, err
	}
	// If a share is mounted or unmounted just now, the root is not beside its pages, and one of these reads fails.
	if _, err := b.Tables(ctx, backup.Selection{}); err != nil {
		return result, err
	}
	return result, readBack(ctx, store, root, key)
}

func readBack(ctx context.Context, store Store, root []byte, key *backup.Key) error {
	stored, err := open(ctx, store, key)
	if err != nil {
		return fmt.Errorf("read the root back: %w", err)
	}
	if stored == nil || stored.Digest != sha256.Sum256(root) {
		return backup.ErrExists
	}
	return nil
}

// open returns the stored backup, or nil if the store has a valid root that a writer with this key cannot have written.
func open(ctx context.Context, src backup.Source, key *backup.Key) (*backup.Backup, error) {
	b, err := backup.OpenWithKey(ctx, src, key)
	if errors.Is(err, backup.ErrKey) || errors.As(err, new(backup.RepositoryError)) {
		return nil, nil
	}
	return b, err
}

// Check reads all of b's pages and finds each of its data files, at its size, in a listing of folder.
// It returns the other objects of that listing. A listing may be denied, or come from an address that lags,
// so it reads the size of each file that is not listed.
func Check(ctx context.Context, store Store, b *backup.Backup, folder string) (strays []string, err error) {
	tables, err := b.Tables(ctx, backup.Selection{})
	if err != nil {
		return nil, err
	}
	var files fileSet
	if err := b.InUse(ctx, tables, func(e backup.Extent) error { return files.Expect(e) }); err != nil {
		return nil, err
	}
	listed := folder
	if b.Point != nil && b.Point.Parent != "" { // it names files of earlier points too
		listed = path.Dir(folder)
	}
	var mu sync.Mutex
	each := func(e objstore.Entry) {
		mu.Lock()
		defer mu.Unlock()
		if files.Found(e.Name, e.Size); !files.Names(e.Name) && strings.HasPrefix(e.Name, folder+"/") {
			strays = append(strays, e.Name)
		}
	}
	if between := files.Divide(listed, mostListings, leastListed); len(between) > 0 {
		err = store.ListDivided(ctx, listed, between, each)
	} else {
		err = store.List(ctx, listed, each)
	}
	if errors.Is(err, objstore.ErrDenied) || err == nil && files.Missing() != "" {
		err = findUnlisted(ctx, store, b, tables, &files)
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(strays)
	return slices.Compact(strays), nil
}

// findUnlisted asks the store for the size of each of the tables' files that the listing did not show.
func findUnlisted(ctx context.Context, store Store, b *backup.Backup, tables []backup.Table, files *fileSet) error {
	asking, ctx := parallel.WithContext(ctx)
	asking.SetLimit(sizesAtOnce)
	err := b.InUse(ctx, tables, func(e backup.Extent) error {
		if !files.Listed(e.Name) {
			asking.Go(func() error { return find(ctx, store, e) })
		}
		return ctx.Err()
	})
	return cmp.Or(asking.Wait(), err)
}

// find asks the store for the size of an extent's object.
func find(ctx context.Context, store Store, e backup.Extent) error {
	size, err := store.Size(ctx, e.Name)
	if absent(err) || errors.Is(err, objstore.ErrOutOfRange) || err == nil && !e.Fits(size) {
		return MissingError{e.Name}
	}
	return err
}

// absent reports whether the store is there, and says that it lacks an object.
func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket)
}

// A MissingError is the [ErrIncomplete] of one object.
type MissingError struct{ Name string }

func (e MissingError) Error() string {
	return fmt.Sprintf("%v: %s was written, but the store does not have it whole; "+
		"give every writer the same store or mount, and delete nothing there meanwhile", ErrIncomplete, e.Name)
}

func (MissingError) Unwrap() error { return ErrIncomplete }

// unsentRoot is a store as it will be once it has the root. It reports a missing page as [ErrIncomplete].
type unsentRoot struct {
	store Store
	root  []byte
}

func (s unsentRoot) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == backup.RootName {
		return io.NopCloser(bytes.NewReader(s.root)), nil
	}
	body, err := s.store.Get(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return body, err
	}
	// A listing fails if the whole bucket or folder is away, which says nothing about the page.
	if err := s.store.List(ctx, name, func(objstore.Entry) {}); err != nil {
		return nil, errors.New(err.Error()) // it must not match fs.ErrNotExist
	}
	return nil, MissingError{name}
}

// Naming returns the stored backup if it has pages under folder, or is a recovery point. It returns nil only on proof that
// no root names them, so the objects that go with those pages may be deleted.
func Naming(ctx context.Context, src backup.Source, key *backup.Key, folder string) (*backup.Backup, error) {
	b, err := open(ctx, src, key)
	if absent(err) {
		return nil, nil
	}
	if b == nil || b.Point == nil && !slices.ContainsFunc(b.Pages(), func(name string) bool { return strings.HasPrefix(name, folder+"/") }) {
		return nil, err
	}
	return b, nil
}

// HasRoot reports whether there may be a root, under whichever key. It reports false only on proof that there is none.
func HasRoot(ctx context.Context, src backup.Source) (bool, error) {
	_, err := open(ctx, src, nil)
	if absent(err) {
		return false, nil
	}
	return true, err
}

// Checked returns a store through which a [backup.Writer] sends its root by way of [Root].
func Checked(store Store, folder string) backup.Store { return checked{store, folder} }

type checked struct {
	Store
	folder string
}

func (c checked) PutNew(ctx context.Context, _ string, body io.ReadSeeker) error {
	root, err := io.ReadAll(body)
	if err == nil {
		_, err = Root(ctx, c.Store, root, nil, c.folder)
	}
	return err
}
