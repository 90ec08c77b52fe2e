package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/increment"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// undoTimeout bounds the time that a failed copy spends deleting its files.
const undoTimeout = 2 * time.Second

var errUnreadable = errors.New("the replica's pairs cannot be read")

// maxUnchangedFile bounds the memory for a restored file that is stored as it is.
const maxUnchangedFile = 128 << 20

// A fileMaker turns pairs into stored files, for one order.
type fileMaker struct {
	order  *pb.CopyOrder
	store  objstore.RetryingStore
	pace   func(ctx context.Context, n int) error // returns once n more bytes may be written
	window *window
	kept   func(n int64)
	read   func() // called once the view is no longer needed, though uploads may still hang
}

// writeFiles stores a piece, and returns the entries of its tables that have pairs.
func (m *fileMaker) writeFiles(ctx context.Context, from *engine.View, p *pb.Piece, earlier map[place]entries) (tables []*pb.CopiedTable, err error) {
	parts := []keys.Span{{Start: p.Start, End: p.End}}
	if len(earlier) == 0 { // an earlier entry must lie within one part
		parts = partsOf(ctx, from, p, m.order.FileSize, limits.Cores())
	}
	work := make([][]increment.Table, len(parts))
	err = m.write(ctx, len(parts), func(ctx context.Context, part int, w *increment.Writer) error {
		source := sourceOf(ctx, from, parts[part])
		for _, t := range p.Tables {
			work[part] = append(work[part], increment.Table{Source: source(t.Id), Earlier: earlier[place{table: t.Id}].files})
		}
		return w.Write(ctx, work[part])
	})
	for i, t := range p.Tables {
		var whole increment.Table
		for _, part := range work {
			whole.Files = append(whole.Files, part[i].Files...)
			whole.Totals.Add(part[i].Totals)
		}
		if whole.Totals.Keys > 0 {
			tables = append(tables, describe(&pb.CopiedTable{Id: t.Id}, &whole))
		}
	}
	return tables, err
}

// write calls use with each of so many writers, as many at once as there are cores, and returns when all that they have made is stored. It fails with the code
// OutOfRange at a pair that no backup can hold.
func (m *fileMaker) write(ctx context.Context, writers int, use func(_ context.Context, number int, _ *increment.Writer) error) error {
	uploads, ctx := errgroup.WithContext(ctx)
	var names increment.Names
	var reading sync.WaitGroup
	cores := make(chan struct{}, limits.Cores())
	for number := range writers {
		cores <- struct{}{}
		reading.Add(1)
		uploads.Go(func() error {
			defer func() { <-cores; reading.Done() }()
			return use(ctx, number, &increment.Writer{
				ID: m.order.Id, Names: &names, FileSize: m.order.FileSize, Point: m.order.Point,
				Reader: backup.DataReader{Source: m.store, Key: m.order.Key},
				Kept:   m.kept,
				Pace:   func(n int) error { return m.pace(ctx, n) },
				Store:  func(name string, data, sha256 []byte) error { return m.upload(ctx, uploads, name, data, sha256) },
			})
		})
	}
	reading.Wait()
	m.read()
	err := uploads.Wait()
	if err != nil {
		m.undo(ctx, names.Begun)
	}
	if errors.Is(err, increment.ErrPair) {
		return status.Error(codes.OutOfRange, err.Error())
	}
	return err
}

// describe gives result the entries and totals of a table that has been written, and returns it.
func describe(result *pb.CopiedTable, t *increment.Table) *pb.CopiedTable {
	result.Totals = pb.TotalsOf(t.Totals)
	for i := range t.Files {
		result.Files = append(result.Files, repository.Message(&t.Files[i]))
	}
	return result
}

// sourceOf returns a function that gives the source of each table's pairs in span.
func sourceOf(ctx context.Context, from *engine.View, span keys.Span) func(table uint64) increment.Source {
	unchanged := sync.OnceValue(func() []engine.UnchangedFile { return from.UnchangedFiles(ctx, from.Span()) })
	return func(table uint64) increment.Source {
		return tableSource{ctx, from, table, keys.TableSpan(table).Intersect(span), unchanged}
	}
}

// TableSource returns the pairs that a view has in a span of one table.
func TableSource(ctx context.Context, view *engine.View, table uint64, span keys.Span) increment.Source {
	return tableSource{ctx, view, table, span, sync.OnceValue(func() []engine.UnchangedFile { return view.UnchangedFiles(ctx, span) })}
}

// upload starts storing an object, once the window has room.
func (m *fileMaker) upload(ctx context.Context, uploads *errgroup.Group, name string, data, sha256 []byte) error {
	if len(m.order.Key) == 0 {
		ctx = objstore.WithSHA256(ctx, sha256)
	}
	size := int64(len(data))
	if err := m.window.enter(ctx, size); err != nil {
		return err
	}
	uploads.Go(func() error {
		parallel.GrowStackForSDK()
		backup.ObjectKey(m.order.Key).Apply(name, 0, data)
		began := time.Now()
		defer func() { m.window.leave(size, time.Since(began)) }()
		defer increment.Recycle(data)
		return m.store.Put(ctx, name, bytes.NewReader(data))
	})
	return nil
}

// undo deletes a failed copy's files, which no manifest can name. The coordinator
// would too, but a node that was paused or cut off may write after it has looked.
func (m *fileMaker) undo(ctx context.Context, names []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
	defer cancel()
	slices.Reverse(names)
	_ = m.store.DeleteAll(ctx, names) // the coordinator deletes what is left
}

// tableSource is one table's part of a piece. It implements increment.Source.
type tableSource struct {
	ctx       context.Context
	view      *engine.View
	table     uint64
	span      keys.Span
	unchanged func() []engine.UnchangedFile // of at least the span
}

func (s tableSource) within(start, end []byte) keys.Span {
	return keys.RangeSpan(s.table, start, end).Intersect(s.span)
}

func (s tableSource) Each(start, end []byte, visit func(key, value []byte) error) error {
	var failed error
	err := s.view.Each(s.ctx, s.within(start, end), func(key, value []byte) error {
		failed = visit(key[keys.PrefixLen:], value)
		return failed
	})
	if err != nil && failed == nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return failed
}

func (s tableSource) Files(start, end []byte) (files []increment.LocalFile) {
	all, span := s.unchanged(), s.within(start, end)
	i, _ := slices.BinarySearchFunc(all, span.Start, func(f engine.UnchangedFile, key []byte) int { return bytes.Compare(f.First, key) })
	for ; i < len(all) && span.Contains(all[i].Last); i++ {
		if f := all[i]; f.Size <= maxUnchangedFile {
			files = append(files, s.localFile(f))
		}
	}
	return files
}

func (s tableSource) localFile(f engine.UnchangedFile) increment.LocalFile {
	local := increment.LocalFile{
		File: backup.File{Size: f.Size, FirstKey: f.First[keys.PrefixLen:], LastKey: f.Last[keys.PrefixLen:]},
		Read: func(data []byte) error { return f.Read(s.ctx, data) },
		Each: func(data []byte, visit func(key, value []byte)) error { return f.Each(s.ctx, data, visit) },
	}
	if f.Summary != nil {
		local.SHA256, local.Totals = f.Summary.SHA256, f.Summary.Totals
	}
	return local
}
