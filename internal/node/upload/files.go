package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// undoTimeout bounds the time that a failed copy spends deleting its files.
const undoTimeout = 2 * time.Second

var errUnreadable = errors.New("the replica's pairs cannot be read")

// A fileMaker turns one piece's pairs into stored files.
type fileMaker struct {
	order  *pb.CopyOrder
	store  objstore.PatientStore
	pace   func(ctx context.Context, n int) error // returns once n more bytes may be written
	window *window

	ctx     context.Context // ends with the first failure
	uploads *errgroup.Group
	made    int64
	file    *backup.FileWriter // nil between files
	buffer  []byte             // filled by a goroutine of the file's, until that is finished
}

// writeFiles stores a piece, and returns the entries of its tables that have pairs. It fails with the code
// OutOfRange at a pair that no backup can hold.
func (m *fileMaker) writeFiles(ctx context.Context, from *engine.View, p *pb.Piece) (tables []*pb.CopiedTable, err error) {
	m.uploads, m.ctx = errgroup.WithContext(ctx)
	m.uploads.Go(func() error {
		for _, t := range p.Tables {
			table := &pb.CopiedTable{Id: t.Id}
			if err := m.writeTable(from, keys.TableSpan(t.Id).Intersect(keys.Span{Start: p.Start, End: p.End}), table); err != nil {
				return err
			}
			if table.Totals.Keys > 0 {
				tables = append(tables, table)
			}
		}
		return nil
	})
	if err = m.uploads.Wait(); err != nil {
		m.undo()
	}
	return tables, err
}

func (m *fileMaker) writeTable(from *engine.View, span keys.Span, table *pb.CopiedTable) error {
	var source backup.Totals
	var failed error
	err := from.Each(m.ctx, span, func(key, value []byte) error {
		_, key = keys.Decode(key)
		if err := backup.CheckPair(key, value); err != nil { // an earlier release restored it
			failed = status.Errorf(codes.OutOfRange, "the pair with the key %.64q cannot be backed up: %v", key, err)
			return failed
		}
		source.AddPair(key, value)
		if m.file == nil {
			m.file = backup.NewFileWriter(m)
		}
		if failed = m.file.Add(key, value); failed == nil && m.file.Size() >= m.order.FileSize {
			failed = m.endFile(table)
		}
		return failed
	})
	if err != nil && failed == nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	table.Totals = pb.TotalsOf(source)
	if failed != nil || m.file == nil {
		return failed
	}
	return m.endFile(table)
}

// Write takes the next block of the file being made. Pacing here, and not in
// the upload, paces the disk and the CPU too.
func (m *fileMaker) Write(block []byte) (int, error) {
	if full := int(m.order.FileSize); len(m.buffer)+len(block) > cap(m.buffer) && len(m.buffer) > full/16 {
		// The file will probably be a full one, and growing to that in steps would copy it five times.
		m.buffer = slices.Grow(m.buffer, max(full+full/16-len(m.buffer), 0))
	}
	m.buffer = append(m.buffer, block...)
	return len(block), m.pace(m.ctx, len(block))
}

func (m *fileMaker) endFile(table *pb.CopiedTable) error {
	f, err := m.file.Finish(backup.DataName(m.order.Id, m.made))
	data := m.buffer
	m.file, m.buffer = nil, nil
	if err != nil {
		return err
	}
	if err := m.window.enter(m.ctx, f.Size); err != nil {
		return err
	}
	m.made++
	m.uploads.Go(func() error {
		began := time.Now()
		defer func() { m.window.leave(f.Size, time.Since(began)) }()
		return m.store.Put(m.ctx, f.Name, bytes.NewReader(data))
	})
	table.Files = append(table.Files, &pb.CopiedFile{
		File:   &pb.File{Name: f.Name, Size: f.Size, Sha256: f.SHA256[:], FirstKey: f.FirstKey, LastKey: f.LastKey},
		Totals: pb.TotalsOf(f.Totals),
	})
	return nil
}

// undo deletes a failed copy's files, which no manifest can name. The coordinator
// would too, but a node that was paused or cut off may write after it has looked.
func (m *fileMaker) undo() {
	if m.file != nil {
		m.file.Abort()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(m.ctx), undoTimeout)
	defer cancel()
	var names []string
	for n := m.made - 1; n >= 0; n-- {
		names = append(names, backup.DataName(m.order.Id, n))
	}
	_ = m.store.DeleteAll(ctx, names) // the coordinator deletes what is left
}
