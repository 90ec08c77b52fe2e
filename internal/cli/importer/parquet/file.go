// Package parquet turns the rows of Parquet files into keys and values.
//
// The library parquet-go parses the footer and the pages' headers, and decodes levels and values. This package goes through
// the pages (page.go), interprets the schema (schema.go), puts rows together (rows.go), and writes each type (types.go).
// What it cannot write exactly is refused, and every count and size is checked before memory is taken for it (footer.go, bounds.go).
package parquet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

const (
	// MagicSize is how much of a file [HasMagic] needs.
	MagicSize = len(magic)
	// magic takes in the first byte of a page's header or of the footer, since text may begin with PAR1 too.
	magic = "PAR1\x15"
	// tailSize is read first. It holds most footers, and all of a small file.
	tailSize = 256 << 10
)

// HasMagic reports whether a file that begins so is Parquet.
func HasMagic(head []byte) bool { return bytes.HasPrefix(head, []byte(magic)) }

// A File is an open Parquet file, and the way from its rows to pairs.
type File struct {
	tail   *block
	footer footer
	value  *node
	keys   []*node
	forms  []records.Form
	leaves []*node // of the value and the keys, in the file's order
	whole  bool    // the value is the whole row
}

// Open reads a file's footer, and finds the columns. source must be safe for concurrent use.
func Open(source io.ReaderAt, size int64, columns records.Columns, partitions []records.Partition) (_ *File, err error) {
	defer catch(&err)
	tail, err := fetch(source, max(size-tailSize, 0), size)
	if err != nil {
		return nil, err
	}
	if bytes.HasSuffix(tail.data, []byte("PARE")) {
		return nil, errors.New("the Parquet file is encrypted; write it again without that")
	}
	if !bytes.HasSuffix(tail.data, []byte("PAR1")) || size < 12 {
		return nil, errors.New("the file does not end as Parquet does: it is cut short, or still being written, or not Parquet")
	}
	f := &File{tail: tail, whole: columns.Value == ""}
	if err := f.readFooter(size); err != nil {
		return nil, err
	}
	if f.footer.NumRows == 0 { // a writer may not have known the types of an empty part
		return f, nil
	}
	root, own := parseSchema(&f.footer, partitions)
	if err := columns.CheckUnambiguous(root.names, own); err != nil {
		return nil, err
	}
	if err := f.choose(root, columns); err != nil {
		return nil, err
	}
	return f, f.checkChunks(len(root.leaves), size)
}

// An Ending is the digest of a file's last bytes. The zero value is for a file that was read all at once.
type Ending struct {
	start  int64
	digest [sha256.Size]byte
}

// Ending returns the file's as it was opened.
func (f *File) Ending() Ending { return Ending{f.tail.start, sha256.Sum256(f.tail.data)} }

// Check fails if a file no longer ends so. Reads of one that has been replaced could have mixed the two.
func (e Ending) Check(source io.ReaderAt) error {
	if e.start == 0 {
		return nil
	}
	tail, err := fetch(source, e.start, e.start+tailSize)
	if err == nil && sha256.Sum256(tail.data) != e.digest {
		err = errors.New("the file changed during the import; import it once nothing writes to it")
	}
	return err
}

// choose finds the nodes of the key and the value.
func (f *File) choose(root *node, columns records.Columns) error {
	missing := func(name string) error {
		return fmt.Errorf("there is no column %q; the columns begin %.40q", name, root.names[:min(len(root.names), 20)])
	}
	for _, given := range columns.Key {
		key, form, found := records.FindKey(given, root.find)
		if !found {
			return missing(given)
		}
		if key.kind != leafNode && key.kind != partitionNode || key.scalar.form == "" {
			return cmp.Or(key.check(), fmt.Errorf("the key, %q, is not a single number, time or text; name a field of a struct as column.field", given))
		}
		f.keys, f.forms = append(f.keys, key), append(f.forms, cmp.Or(form, key.scalar.form))
	}
	found := true
	if f.value = root; !f.whole {
		f.value, found = root.find(columns.Value)
	}
	if !found {
		return missing(columns.Value)
	}
	for _, n := range append([]*node{f.value}, f.keys...) {
		if err := n.check(); err != nil {
			return err
		}
		f.leaves = append(f.leaves, n.leaves...)
	}
	slices.SortFunc(f.leaves, func(a, b *node) int { return a.column - b.column })
	f.leaves = slices.Compact(f.leaves)
	return nil
}

// checkChunks refuses the column chunks that are needed and cannot be read.
func (f *File) checkChunks(columns int, size int64) error {
	for _, group := range f.footer.RowGroups {
		if len(group.Columns) != columns {
			return errors.New("the file is damaged: a row group has other columns than the schema")
		}
		for _, leaf := range f.leaves {
			chunk := &group.Columns[leaf.column]
			switch start, end := extent(&chunk.MetaData); {
			case chunk.FilePath != "":
				return errors.New("the file only describes other files; import those")
			case chunk.CryptoMetadata.Value != nil:
				return fmt.Errorf("column %q is encrypted; write the file again without that", leaf.path)
			case codecs[chunk.MetaData.Codec] == nil:
				return fmt.Errorf("the codec %v is not read; write the file with snappy, zstd, gzip, brotli or lz4", chunk.MetaData.Codec)
			case !chunk.MetaData.fits(leaf):
				return fmt.Errorf("the file is damaged: column %q has another name or type in a row group than in the schema", leaf.path)
			case start < 0 || end < start || end > size || chunk.MetaData.NumValues < group.NumRows:
				return fmt.Errorf("the file is damaged: column %q lies outside it, or lacks values", leaf.path)
			}
		}
	}
	return nil
}

// A Section is a run of row groups. Sections can be read at the same time.
type Section struct {
	file   *File
	groups []*rowGroup
	// Memory is about how much reading it holds.
	Memory     int64
	rowsBefore int64
	start, end int64 // the bytes that hold the columns which it needs
}

// A Share is one of several equal runs of a file's row groups. Number counts from 0, and the zero value is the whole file.
type Share struct{ Number, Of int }

// Sections divides the rows of a share. Row groups have a section in common while one read can fetch them all.
func (f *File) Sections(share Share) (sections []Section) {
	var rows int64
	for i := range f.footer.RowGroups {
		group := &f.footer.RowGroups[i]
		before := rows
		if rows += group.NumRows; rows == before || i*share.Of/len(f.footer.RowGroups) != share.Number {
			continue
		}
		s := Section{file: f, groups: []*rowGroup{group}, rowsBefore: before, start: f.tail.start + int64(len(f.tail.data))}
		for _, leaf := range f.leaves {
			chunk := &group.Columns[leaf.column].MetaData
			start, end := extent(chunk)
			s.start, s.end, s.Memory = min(s.start, start), max(s.end, end), s.Memory+pageMemory(chunk)
		}
		s.Memory += min(max(s.end-s.start, sharedRead), 2*readWindow)
		if n := len(sections) - 1; n >= 0 && s.start >= sections[n].end && s.end-sections[n].start <= sharedRead {
			sections[n].groups, sections[n].end = append(sections[n].groups, group), s.end
			sections[n].Memory = max(sections[n].Memory, s.Memory)
		} else {
			sections = append(sections, s)
		}
	}
	return sections
}

// pageMemory estimates what one of a chunk's pages takes as it is stored, decompressed and decoded. A writer that
// does not count its pages may make one of the whole chunk, as DuckDB does.
func pageMemory(chunk *chunkMetaData) int64 {
	var pages int64
	for _, stats := range chunk.EncodingStats {
		pages += int64(stats.Count)
	}
	return (chunk.TotalCompressedSize + 2*min(max(chunk.TotalUncompressedSize, 0), 1<<40)) / max(pages, 1)
}

// Read reads the section's rows. The request must have the columns that the file was opened with.
func (s Section) Read(request *records.Request) (err error) {
	defer catch(&err)
	if err := request.Forms(s.file.forms); err != nil {
		return err
	}
	held := s.file.tail
	if s.end > s.start && s.end-s.start <= readWindow {
		if held, err = held.with(s.start, s.end); err != nil {
			return err
		}
	}
	r := &rowReader{File: s.file, request: request, row: s.rowsBefore, cursors: make([]cursor, len(s.groups[0].Columns))}
	for _, group := range s.groups {
		if err := r.readGroup(group, held); err != nil {
			return err
		}
	}
	return nil
}

// A failure is a panic that carries an error out of the recursion over a schema or a row.
type failure struct{ err error }

// catch turns a panic into an error. Any but a failure means that a check of a damaged file is missing.
func catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case failure:
		*err = cause.err
	default:
		*err = fmt.Errorf("the file is damaged, or its reader has a bug: panic: %v", cause)
	}
}
