// Package repositorytest adds recovery points to a repository with no cluster, for tests.
package repositorytest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/increment"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// Tables maps names to keys to values.
type Tables = map[string]map[string]string

// Add takes the steps of a backup job, and returns the id of the new point.
func Add(ctx context.Context, store repository.Store, key *backup.Key, tables Tables, fileSize int64) (string, error) {
	return job{author: Owner}.add(ctx, store, key, tables, fileSize, nil)
}

// AddBy is [Add] for a given cluster.
func AddBy(ctx context.Context, store repository.Store, author repository.Author, tables Tables) (string, error) {
	return job{author: author}.add(ctx, store, nil, tables, 1<<20, nil)
}

// AddAs is [Add] for a given cluster, whose clock may be ahead. It stores the point in full.
func AddAs(ctx context.Context, store repository.Store, author repository.Author, ahead time.Duration, tables Tables) (string, error) {
	return job{author: author, ahead: ahead, full: true}.add(ctx, store, nil, tables, 1<<20, nil)
}

// Owner is a cluster that has made every entry of every history.
var Owner = repository.Author{Ledger: fullLedger{}, Terms: new(repository.Terms), Linked: true}

type fullLedger struct{}

func (fullLedger) Record(repository.Position) error      { return nil }
func (fullLedger) Recorded(repository.Position) bool     { return true }
func (fullLedger) Surrender([]repository.Position) error { return nil }
func (fullLedger) Lost(string) bool                      { return false }
func (fullLedger) Began(string) bool                     { return true }
func (fullLedger) Original() bool                        { return true }
func (fullLedger) Added(_, _ string) bool                { return true }

// AddEdited is [Add] as a standing backup does it, with edits to the pages of a parent that has the same tables.
func AddEdited(ctx context.Context, store repository.Store, key *backup.Key, tables Tables, fileSize int64, parent *backup.Editor) (string, error) {
	return job{author: Owner}.add(ctx, store, key, tables, fileSize, parent)
}

// AddSliced is [AddEdited] for a backup that knows the changed keys: those in which tables differ from the parent's, which were before.
// It folds the slices of the named table, if any.
func AddSliced(ctx context.Context, store repository.Store, key *backup.Key, before, tables Tables, parent *backup.Editor, fold string) (string, error) {
	return job{author: Owner, before: before, fold: fold}.add(ctx, store, key, tables, 1<<20, parent)
}

type job struct {
	author repository.Author
	ahead  time.Duration
	full   bool
	before Tables
	fold   string
}

func (j job) now() time.Time { return time.Now().Add(j.ahead) }

func (j job) add(ctx context.Context, store repository.Store, key *backup.Key, tables Tables, fileSize int64, editor *backup.Editor) (string, error) {
	a := repository.Addition{Store: store, Key: key, Author: j.author, Folder: backup.NewID(), Attempt: 1}
	if err := repository.Create(ctx, store, key); err != nil {
		return "", err
	}
	time.Sleep(time.Millisecond) // since the last point
	start, err := a.Begin(ctx, j.now, j.full)
	if err != nil {
		return "", errors.Join(err, a.Release(ctx))
	}
	point := &backup.Point{Time: j.now(), Cluster: j.author.Cluster, Parent: start.Parent}
	if j.author.Linked {
		point.Previous = start.Newest
	}
	parent, earlier, err := readParent(ctx, a, start.Parent)
	if a.Stamp(point); err != nil {
		return "", err
	}
	id := fmt.Sprintf("%s/1/%s", a.Folder, backup.NewID())
	manifest, err := backup.CreateWith(ctx, committer{repository.At(store, point.ID), a, point}, id, backup.Options{Key: key, Point: point, Parent: parent})
	if err != nil {
		return "", err
	}
	defer manifest.Abort()
	data := &increment.Writer{
		ID: id, FileSize: fileSize, Point: true, Reader: backup.DataReader{Source: store, Key: key.ObjectKey()}, Pace: func(int) error { return nil },
		Store: func(name string, data, _ []byte) error {
			key.ObjectKey().Apply(name, 0, data)
			return store.Put(ctx, name, bytes.NewReader(data))
		},
	}
	names := slices.Sorted(maps.Keys(tables))
	var work []increment.Table
	for _, name := range names {
		work = append(work, increment.Table{Source: source{tables[name], slices.Sorted(maps.Keys(tables[name]))}, Earlier: earlier[name]})
	}
	if j.before != nil {
		err = j.slice(ctx, data, editor, names, work)
	} else {
		err = data.Write(ctx, work)
		for i := 0; i < len(work) && editor != nil && err == nil; i++ {
			err = editor.Replace(backup.Range{Table: names[i]}, work[i].Files, work[i].Totals)
		}
	}
	if err != nil {
		return "", err
	}
	if editor != nil {
		b, find, err := editor.Commit(ctx, store, id, *point, backup.Missing{})
		if a.Find = find; err == nil {
			_, err = a.Commit(ctx, point.ID, start.Parent, b.Root())
		}
		return point.ID, errors.Join(err, a.Release(ctx))
	}
	for i, t := range work {
		_ = manifest.AddTable(names[i], t.Totals, t.Files) // Commit returns any error
	}
	if _, err := manifest.Commit(ctx); err != nil {
		return "", err
	}
	return point.ID, a.Release(ctx)
}

// slice gives each table that has changed a slice, and folds one.
func (j job) slice(ctx context.Context, data *increment.Writer, editor *backup.Editor, names []string, work []increment.Table) error {
	editor.Listed = true
	for i, name := range names {
		var changes []backup.Change
		for key, value := range j.before[name] {
			c := backup.Change{Record: backup.Record{Key: []byte(key), Deleted: true}}
			c.Old.AddPair(c.Key, []byte(value))
			changes = append(changes, c)
		}
		for key, value := range work[i].Source.(source).pairs {
			changes = append(changes, backup.Change{Record: backup.Record{Key: []byte(key), Value: []byte(value)}})
		}
		changes = slices.DeleteFunc(backup.Net(changes), func(c backup.Change) bool { return backup.Delta([]backup.Change{c}) == backup.Totals{} })
		earlier, err := data.Reader.ReadSlices(ctx, editor.Slices(name, nil, nil))
		if err == nil && len(changes) > 0 {
			var s backup.Slice
			s, err = data.AddSlice(nil, nil, changes)
			err = cmp.Or(err, editor.AddSlice(name, 0, s))
		}
		if err == nil && name == j.fold {
			work[i].Changes = backup.Net(append(earlier, changes...))
			if err = data.Write(ctx, work[i:i+1]); err == nil {
				_, err = editor.Fold(backup.Range{Table: name}, work[i].Files, work[i].Totals)
			}
		}
		if err != nil {
			return err
		}
	}
	return data.EndSegment()
}

func readParent(ctx context.Context, a repository.Addition, id string) (*backup.Backup, map[string][]backup.File, error) {
	if id == "" {
		return nil, nil, nil
	}
	b, err := backup.OpenWithKey(ctx, repository.Held(a.Store, id), a.Key)
	if err != nil {
		return nil, nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	files := map[string][]backup.File{}
	return b, files, errors.Join(err, b.BaseFiles(ctx, tables, func(i int, f backup.File) error {
		files[tables[i].Name] = append(files[tables[i].Name], f)
		return nil
	}))
}

type committer struct {
	repository.Store
	addition repository.Addition
	point    *backup.Point
}

func (c committer) PutNew(ctx context.Context, _ string, body io.ReadSeeker) error {
	root, err := io.ReadAll(body)
	if err == nil {
		_, err = c.addition.Commit(ctx, c.point.ID, c.point.Parent, root)
	}
	return err
}

type source struct {
	pairs map[string]string
	keys  []string
}

func (s source) Each(start, end []byte, visit func(key, value []byte) error) error {
	i, _ := slices.BinarySearch(s.keys, string(start))
	for ; i < len(s.keys) && (end == nil || s.keys[i] < string(end)); i++ {
		if err := visit([]byte(s.keys[i]), []byte(s.pairs[s.keys[i]])); err != nil {
			return err
		}
	}
	return nil
}

func (source) Files(_, _ []byte) []increment.LocalFile { return nil }
