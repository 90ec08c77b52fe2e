package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/increment"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// lookUpsAtOnce is how many pieces have their keys read at a time, which keeps a disk busy.
	lookUpsAtOnce = 8
	// foldedAtOnce is about the weight of the changes that are folded together, so that neighbouring slices share requests.
	foldedAtOnce = 16 << 20
)

var errTooMany = errors.New("the piece has more changes than a slice may hold")

// A keyedPiece is a piece of a batch.
type keyedPiece struct {
	*piece
	baseline *engine.Baseline // may be nil
}

// A batchWriter stores the changed keys of many pieces in one segment.
type batchWriter struct {
	earlier map[place]entries
	writer  *increment.Writer
	result  *pb.CopyResponse

	folds  []fold // that have yet to be made
	weight int64  // of their changes
}

// A fold is that of one table's part of a piece.
type fold struct {
	increment.Table
	slices     []backup.Slice
	start, end []byte // of the part, which the slices may reach beyond
	result     *pb.CopiedTable
}

// writeBatch stores pieces from their written keys. It gives result their tables that have changed or been folded, and
// the pieces that it cannot store so.
func (m *fileMaker) writeBatch(ctx context.Context, pieces []keyedPiece, earlier map[place]entries, result *pb.CopyResponse) error {
	b := &batchWriter{earlier: earlier, result: result}
	settling, stop := context.WithTimeout(ctx, markTimeout)
	defer stop()
	err := m.write(ctx, 1, func(ctx context.Context, _ int, w *increment.Writer) error {
		b.writer = w
		err := parallel.Ordered(ctx, len(pieces), lookUpsAtOnce,
			func(ctx context.Context, i int) (map[uint64][]backup.Change, error) {
				return m.lookUp(ctx, settling, pieces[i]), cmp.Or(m.pace(ctx, 0), ctx.Err())
			},
			func(i int, changes map[uint64][]backup.Change) error { return b.add(ctx, pieces[i].piece, changes) })
		if err == nil {
			err = b.fold(ctx)
		}
		if err != nil {
			return err
		}
		return w.EndSegment()
	})
	result.Unknown = slices.Sorted(slices.Values(append(result.Unknown, result.Damaged...)))
	result.Tables = slices.DeleteFunc(result.Tables, func(t *pb.CopiedTable) bool {
		_, found := slices.BinarySearch(result.Unknown, t.Piece)
		return found
	})
	return err
}

// lookUp returns a piece's changes by table, or nil if it cannot tell them. A comparison meets any lasting error again.
func (m *fileMaker) lookUp(ctx, settling context.Context, p keyedPiece) map[uint64][]backup.Change {
	view := p.pin.viewBy(settling)
	if view == nil {
		return nil
	}
	changes, left := map[uint64][]backup.Change{}, int64(backup.MaxSliceWeight)
	for _, t := range p.Tables {
		changes[t.Id] = nil
	}
	err := p.baseline.Changes(ctx, view, keys.Span{Start: p.Start, End: p.End}, func(table uint64, c backup.Change) error {
		if earlier, selected := changes[table]; selected {
			changes[table], left = append(earlier, c), left-c.Weight()
		}
		if left < 0 {
			return errTooMany
		}
		return errors.Join(backup.CheckPair(c.Key, c.Value), m.pace(ctx, 0))
	})
	if err != nil {
		return nil
	}
	return changes
}

// add stores a piece's changes, unless they are nil, and queues its folds.
func (b *batchWriter) add(ctx context.Context, p *piece, changes map[uint64][]backup.Change) error {
	if changes == nil {
		b.result.Unknown = append(b.result.Unknown, p.Number)
		return nil
	}
	source := sourceOf(ctx, p.pin.view, keys.Span{Start: p.Start, End: p.End})
	for _, t := range p.Tables {
		earlier, own := b.earlier[place{p.Number, t.Id}], changes[t.Id]
		if len(own)+len(earlier.slices) == 0 {
			continue
		}
		result := &pb.CopiedTable{Id: t.Id, Piece: p.Number}
		start, end := keys.Span{Start: p.Start, End: p.End}.Within(t.Id)
		if b.result.Tables = append(b.result.Tables, result); len(own) > 0 && backup.Fit(earlier.slices, start, end) {
			slice, err := b.writer.AddSlice(start, end, own)
			if err != nil {
				return err
			}
			result.Slices = []*pb.Slice{repository.SliceMessage(&slice)}
		}
		if len(earlier.slices) > 0 {
			b.folds = append(b.folds, fold{increment.Table{Source: source(t.Id), Earlier: earlier.files, Changes: own}, earlier.slices, start, end, result})
			for i := range own {
				b.weight += own[i].Weight()
			}
			for _, s := range earlier.slices {
				b.weight += s.Weight
			}
		}
	}
	if b.weight < foldedAtOnce {
		return nil
	}
	return b.fold(ctx)
}

// fold makes the folds that wait. A piece whose slices are damaged is left to be compared, which needs none of them.
func (b *batchWriter) fold(ctx context.Context) error {
	var extents []backup.Extent
	for _, f := range b.folds {
		for _, s := range f.slices {
			extents = append(extents, s.Extent)
		}
	}
	reader, err := b.writer.Reader.Prefetch(ctx, extents)
	if err != nil {
		return err
	}
	var work []increment.Table
	var results []*pb.CopiedTable
	for _, f := range b.folds {
		earlier, err := reader.ReadSlices(ctx, f.slices)
		if errors.Is(err, backup.ErrDamaged) {
			b.result.Damaged = append(b.result.Damaged, f.result.Piece)
			continue
		} else if err != nil {
			return err
		}
		f.Changes, f.Fold = backup.Net(append(backup.Between(earlier, f.start, f.end), f.Changes...)), true
		work, results = append(work, f.Table), append(results, f.result)
	}
	b.folds, b.weight = nil, 0
	if err := b.writer.Write(ctx, work); err != nil {
		return err
	}
	for i, result := range results {
		result.Folded = true
		describe(result, &work[i])
	}
	return nil
}
