package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/engine"
	"github.com/longshore-db/longshore/internal/pb"
)

// namedFiles bounds how many files one reason for damage names.
const namedFiles = 8

var errLocalCopy = errors.New("a checked file has changed on the local disk; check the disk")

// mismatch lists the tables that read back wrong.
type mismatch []*pb.Damage

func (m mismatch) Error() string { return m[0].Reason }

// readBack sums the whole span through the engine, and compares each table with the backup's totals.
func (l *Loader) readBack(ctx context.Context, lease *engine.Lease, c *content) (sum backup.Totals, err error) {
	found := map[uint64]backup.Totals{}
	err = l.reading.do(ctx, func() error {
		tables, err := lease.Totals(ctx)
		for _, t := range tables {
			found[t.Table] = t.Totals
			sum.Add(t.Totals)
		}
		return err
	})
	if err != nil {
		return sum, fmt.Errorf("read back: %w", err)
	}
	var wrong mismatch
	for _, t := range c.tables {
		if found[t.id] != t.expected {
			wrong = append(wrong, &pb.Damage{Table: t.id, Reason: c.describeMismatch(t, found[t.id])})
		}
		delete(found, t.id)
	}
	for id, totals := range found {
		if totals.Keys > 0 {
			return sum, fmt.Errorf("read back %d keys of table %d, which is not in the shard", totals.Keys, id)
		}
	}
	if wrong != nil {
		return sum, wrong
	}
	return sum, nil
}

func (c *content) describeMismatch(t table, found backup.Totals) string {
	var names []string
	for _, e := range c.entries[t.first:t.end] {
		names = append(names, e.Name)
	}
	return fmt.Sprintf("reading back %s gives %d keys, %d bytes and checksum %016x, and the manifest says %d, %d and %016x",
		abridge(names, ", "), found.Keys, found.Bytes, found.Checksum, t.expected.Keys, t.expected.Bytes, t.expected.Checksum)
}

func abridge(items []string, separator string) string {
	if len(items) > namedFiles {
		items = append(items[:namedFiles:namedFiles], fmt.Sprintf("and %d more", len(items)-namedFiles))
	}
	return strings.Join(items, separator)
}

// findDamage returns all the damage of an ended download, if there is a reason to look for any. It
// judges only bytes whose hash is right, so it never blames the backup for the local disk.
func (l *Loader) findDamage(ctx context.Context, r *replica, d *download) (damage []*pb.Damage, err error) {
	var doubts int
	l.locked(func() { doubts = r.doubts })
	if doubts == 0 && !slices.ContainsFunc(d.files, func(f file) bool { return f.damage != "" }) {
		return nil, nil
	}
	err = l.reading.do(ctx, func() error {
		for _, t := range d.tables {
			reason, err := d.inspectTable(ctx, t)
			if err != nil {
				return err
			}
			if reason != "" {
				damage = append(damage, &pb.Damage{Table: t.id, Reason: reason})
			}
		}
		return nil
	})
	if err != nil {
		if ctx.Err() == nil {
			l.discard(r)
		}
		return nil, err
	}
	return damage, nil
}

// inspectTable says what is wrong with a table's files, if anything.
func (d *download) inspectTable(ctx context.Context, t table) (string, error) {
	var reasons []string
	var totals backup.Totals
	for i := t.first; i < t.end && ctx.Err() == nil; i++ {
		f := &d.files[i]
		if f.damage != "" {
			reasons = append(reasons, f.damage)
			continue
		}
		local := &localFile{SectionReader: io.NewSectionReader(d.pack.file, f.offset, f.Size)}
		invalid := scan(ctx, local, f.entry, &totals)
		sum, err := d.sum(f, nil, 0)
		if err = errors.Join(err, local.err); err != nil {
			return "", err
		}
		if !bytes.Equal(sum, f.Sha256) {
			return "", errLocalCopy
		}
		if invalid != nil {
			reasons = append(reasons, fmt.Sprintf("%s has the right hash but is not a valid data file: %v", f.Name, invalid))
		}
	}
	if reasons == nil && totals != t.expected {
		return d.describeMismatch(t, totals), ctx.Err()
	}
	return abridge(reasons, "; "), ctx.Err()
}

// scan adds a data file's pairs to totals, and checks its bounds.
func scan(ctx context.Context, local *localFile, e entry, totals *backup.Totals) (err error) {
	defer func() { // Pebble panics on a table with another program's key schema
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	written := backup.WriterOptions()
	reader, err := sstable.NewReader(ctx, local, sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(written.KeySchema)})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	if extra := reader.Attributes &^ (sstable.AttributePointKeys | sstable.AttributeTwoLevelIndex | sstable.AttributeValueBlocks); extra != 0 {
		return fmt.Errorf("it holds more than pairs: %v", extra)
	}
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	it, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	var first, last []byte
	for kv := it.First(); kv != nil; kv = it.Next() {
		value, _, err := kv.Value(nil)
		if err != nil {
			return errors.Join(err, it.Close())
		}
		if first == nil {
			first = bytes.Clone(kv.K.UserKey)
		}
		last = append(last[:0], kv.K.UserKey...)
		totals.AddPair(last, value)
	}
	if err := it.Close(); err != nil {
		return err
	}
	if !bytes.Equal(first, e.FirstKey) || !bytes.Equal(last, e.LastKey) {
		return fmt.Errorf("its keys run from %.64q to %.64q, and the manifest says %.64q to %.64q", first, last, e.FirstKey, e.LastKey)
	}
	return nil
}

// localFile is a file in a pack, as an objstorage.Readable that remembers the disk's errors.
type localFile struct {
	*io.SectionReader
	err error
}

func (f *localFile) ReadAt(_ context.Context, p []byte, offset int64) error {
	_, err := f.SectionReader.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.err = err
	}
	return err
}

func (*localFile) Close() error { return nil }

func (f *localFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}
