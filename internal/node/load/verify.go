package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

const (
	// namedFiles bounds how many files one reason for damage names.
	namedFiles = 8
	// sectionSize is about the fewest stored bytes that are worth reading back on a core of their own.
	sectionSize = 8 << 20
)

var errLocalCopy = errors.New("a checked file has changed on the local disk; check the disk")

// mismatch lists the tables that read back wrong.
type mismatch []*pb.Damage

func (m mismatch) Error() string { return m[0].Reason }

// readsBackByFile reports whether a read-back checks each file's totals too. No shard is sealed without
// one, so every replica may then keep those totals for later backups.
func (c *content) readsBackByFile(o order) bool {
	return c.lists+len(c.slices) == 0 && len(c.entries) > 0 && c.entries[0].Totals != nil && !o.rewrites(c)
}

// readBack sums the whole span through the engine, and compares each table with the backup's totals.
// outside is from [Loader.applyChanges].
func (l *Loader) readBack(ctx context.Context, lease *engine.Lease, c *content, outside backup.Totals, byFile bool) (sum backup.Totals, err error) {
	l.locked(func() { l.unread += c.size })
	defer l.locked(func() { l.unread -= c.size; l.poke() })
	if c.size >= l.longReadBack {
		l.locked(func() { l.behind.long++ })
		defer l.locked(func() { l.behind.long--; l.poke() })
	}
	ranges, err := l.sumSections(ctx, lease, c, byFile)
	if err != nil {
		return sum, fmt.Errorf("read back: %w", err)
	}
	found := map[uint64]backup.Totals{}
	for _, t := range slices.Concat(ranges...) {
		sum.Add(t.Totals)
		t.Add(found[t.Table])
		found[t.Table] = t.Totals
	}
	var wrong mismatch
	for _, t := range c.tables {
		if t.expected.Subtract(outside); found[t.id] != t.expected {
			wrong = append(wrong, &pb.Damage{Table: t.id, Reason: c.describeMismatch(t, found[t.id])})
		} else if byFile {
			wrong = append(wrong, c.firstWrongFile(t, ranges)...)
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

// firstWrongFile compares a table's entries with what was read back for each of the shard's files.
func (c *content) firstWrongFile(t table, files [][]engine.TableTotals) mismatch {
	for i := t.first; i < t.end; i++ {
		var found backup.Totals
		for _, part := range files[i] {
			found.Add(part.Totals)
		}
		if alone := (table{expected: c.entries[i].Totals.Plain(), first: i, end: i + 1}); found != alone.expected {
			return mismatch{{Table: t.id, Reason: c.describeMismatch(alone, found)}}
		}
	}
	return nil
}

// sumSections sums the lease on as many cores as are free, and returns the totals of each of the sections' ranges.
func (l *Loader) sumSections(ctx context.Context, lease *engine.Lease, c *content, byFile bool) ([][]engine.TableTotals, error) {
	view, err := lease.ReadBack(c.size)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	sections := c.sections(view.Span(), byFile)
	l.Log.Debug("reading a shard back", "bytes", c.size, "sections", len(sections), "long", c.size >= l.longReadBack)
	sums := make([][][]engine.TableTotals, len(sections))
	group, ctx := errgroup.WithContext(ctx)
	for i, section := range sections {
		sums[i] = make([][]engine.TableTotals, len(section))
		group.Go(func() error {
			return l.reading.do(ctx, func() (err error) {
				for n := 0; n < len(section) && err == nil; n++ {
					if sums[i][n], err = view.Totals(ctx, section[n]); err == nil {
						l.partsReadBack.Add(1)
					}
				}
				return err
			})
		})
	}
	err = group.Wait()
	return slices.Concat(sums...), err
}

// sections cuts span at the start of a file after each sectionSize. A section is one range, or with byFile a range
// for each file. They leave no key of span out, so a pair that belongs to no file is read too.
func (c *content) sections(span keys.Span, byFile bool) (sections [][]keys.Span) {
	var ranges []keys.Span
	var size int64
	for i, e := range c.dataFiles() {
		if size >= sectionSize || byFile && i > 0 {
			start := keys.Encode(e.table, e.FirstKey)
			ranges = append(ranges, keys.Span{Start: span.Start, End: start})
			span.Start = start
		}
		if size >= sectionSize {
			sections, ranges, size = append(sections, ranges), nil, 0
		}
		size += e.Size
	}
	return append(sections, append(ranges, span))
}

func (c *content) describeMismatch(t table, found backup.Totals) string {
	var names []string
	for _, e := range c.entries[t.first:t.end] {
		names = append(names, e.Name)
	}
	if t.sliced != (backup.Totals{}) {
		names = append([]string{"the table's slices"}, names...)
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
// judges only bytes whose hash is right, so it never blames the backup for the local disk. It also sets d.foreign.
func (l *Loader) findDamage(ctx context.Context, r *replica, o order, d *download) (damage []*pb.Damage, err error) {
	var failedChecks int
	l.locked(func() { failedChecks = r.failedChecks })
	suspects := d.tables
	if !slices.ContainsFunc(d.files, func(f file) bool { return f.damage != "" }) {
		var foreign []table
		if !o.rewrites(d.content) { // which leaves nothing of a file but its pairs, in order
			foreign = slices.DeleteFunc(slices.Clone(suspects), func(t table) bool { return d.plain(ctx, t) })
		}
		if d.foreign = len(foreign) > 0; failedChecks == 0 {
			suspects = foreign
		}
	}
	if len(suspects) == 0 {
		return nil, nil
	}
	err = l.reading.do(ctx, func() error {
		for _, t := range suspects {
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

// plain reports whether a table's files can be attached unread: Pebble wrote them, with one record for
// each pair. Any others could read back right, and yet hide keys from a look-up, or make Pebble panic in
// a later compaction. Pebble checks nothing in a file that it attaches.
func (d *download) plain(ctx context.Context, t table) bool {
	var sum uint64
	for i := t.first; i < t.end; i++ {
		records, ok := backup.CountRecords(ctx, d.local(&d.files[i]), d.files[i].Size)
		if !ok {
			return false
		}
		sum += records
	}
	return sum == d.baseTotals(t).Keys
}

// inspectTable says what is wrong with those of a table's files that are checked or damaged, if anything.
func (d *download) inspectTable(ctx context.Context, t table) (string, error) {
	reasons := d.listDamage(t)
	t.expected, t.sliced = d.baseTotals(t), backup.Totals{}
	var totals backup.Totals
	whole := true
	for i := t.first; i < t.end && ctx.Err() == nil; i++ {
		f := &d.files[i]
		if f.damage != "" {
			reasons = append(reasons, f.damage)
		}
		if !f.checked {
			whole = false
			continue
		}
		local := d.local(f)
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
	if whole && reasons == nil && totals != t.expected {
		return d.describeMismatch(t, totals), ctx.Err()
	}
	return abridge(reasons, "; "), ctx.Err()
}

// scan adds a data file's pairs to totals, and checks its format and bounds.
func scan(ctx context.Context, local *localFile, e entry, totals *backup.Totals) error {
	found, err := backup.ScanFile(ctx, local, e.Size, nil)
	if err != nil {
		return err
	}
	totals.Add(found.Totals)
	if !bytes.Equal(found.FirstKey, e.FirstKey) || !bytes.Equal(found.LastKey, e.LastKey) {
		return errors.New("its keys run from or to another key than the manifest gives")
	}
	return nil
}

// localFile is a file in a pack that remembers the disk's errors.
type localFile struct {
	*io.SectionReader
	err error
}

func (d *download) local(f *file) *localFile {
	return &localFile{SectionReader: io.NewSectionReader(d.pack.file, f.offset, f.Size)}
}

func (f *localFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.SectionReader.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.err = err
	}
	return n, err
}
