package parquet

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

const (
	maxFooter = 256 << 20
	// maxNesting is far more than the format's structs have, and far less than fills a stack.
	maxNesting = 32
)

// A footer has the parts of a file's footer that are used. The library's type demands a value in each entry of metadata, which the format does not.
type footer struct {
	Schema    []format.SchemaElement `thrift:"2,required"`
	NumRows   int64                  `thrift:"3,required"`
	RowGroups []rowGroup             `thrift:"4,required"`
	Metadata  []metadataEntry        `thrift:"5,optional"`
}

type metadataEntry struct {
	Key   string `thrift:"1,required"`
	Value string `thrift:"2,optional"`
}

type rowGroup struct {
	Columns []columnChunk `thrift:"1,required"`
	NumRows int64         `thrift:"3,required"`
}

type columnChunk struct {
	FilePath       string                      `thrift:"1,optional"`
	MetaData       chunkMetaData               `thrift:"3,optional"`
	CryptoMetadata format.ColumnCryptoMetaData `thrift:"8,optional"`
}

type chunkMetaData struct {
	Type                  format.Type                `thrift:"1,required"`
	Path                  []string                   `thrift:"3,optional"`
	Codec                 format.CompressionCodec    `thrift:"4,required"`
	NumValues             int64                      `thrift:"5,required"`
	TotalUncompressedSize int64                      `thrift:"6,required"`
	TotalCompressedSize   int64                      `thrift:"7,required"`
	DataPageOffset        int64                      `thrift:"9,required"`
	DictionaryPageOffset  int64                      `thrift:"11,optional"`
	EncodingStats         []format.PageEncodingStats `thrift:"13,optional"`
	Sizes                 format.SizeStatistics      `thrift:"16,optional"`
}

// fits reports whether what a chunk says of its column agrees with the schema. The footer has no checksum, so nothing else shows damage to that.
func (c *chunkMetaData) fits(leaf *node) bool {
	counts := func(histogram []int64, highest byte) bool {
		return len(histogram) == 0 || len(histogram) == int(highest)+1
	}
	named := len(c.Path) == 0 || c.Path[0] == "" || strings.HasPrefix(leaf.path+".", c.Path[0]+".")
	return named && c.Type == leaf.physical && counts(c.Sizes.DefinitionLevelHistogram, leaf.definition) && counts(c.Sizes.RepetitionLevelHistogram, leaf.repetition)
}

func (f *File) readFooter(size int64) error {
	end := size - 8
	start := end - int64(binary.LittleEndian.Uint32(f.tail.slice(end, size)))
	if start < 4 {
		return errors.New("the file is damaged: it is shorter than its footer")
	}
	if end-start > maxFooter {
		return errors.New("the file's footer passes the limit of 256 MiB, or is damaged; write several files, or larger row groups")
	}
	held, err := f.tail.with(start, end)
	if err != nil {
		return err
	}
	// The decoder allocates a list by its stated length. A first pass, which keeps nothing, shows that each has that many items.
	for _, into := range []any{new(struct{}), &f.footer} {
		if err := newInput(bytes.NewReader(held.slice(start, end)), end-start).decode(into); err != nil {
			return fmt.Errorf("the file's footer is damaged: %w", err)
		}
	}
	return f.footer.countRows()
}

// countRows checks the counts of rows against each other, and sets NumRows, which some writers leave at 0.
func (f *footer) countRows() error {
	var rows int64
	for _, group := range f.RowGroups {
		if rows += group.NumRows; group.NumRows < 0 || rows < 0 {
			return fmt.Errorf("the file is damaged: a row group counts %d rows", group.NumRows)
		}
		for _, chunk := range group.Columns {
			if group.NumRows == 0 && chunk.MetaData.NumValues != 0 {
				return errors.New("the file is damaged: a row group has values and no rows")
			}
		}
	}
	if f.NumRows != rows && f.NumRows != 0 {
		return fmt.Errorf("the file is damaged: it counts %d rows, and its row groups have %d", f.NumRows, rows)
	}
	f.NumRows = rows
	return nil
}

// An input is a run of bytes whose length is known.
type input struct {
	*bufio.Reader
	rest *io.LimitedReader // behind the buffer
}

func newInput(in io.Reader, size int64) input {
	rest := &io.LimitedReader{R: in, N: size}
	return input{bufio.NewReader(rest), rest}
}

// left returns how many bytes have not been read.
func (in input) left() int64 { return in.rest.N + int64(in.Buffered()) }

// decode reads a Thrift struct.
func (in input) decode(into any) error {
	return thrift.NewDecoder(&boundedReader{thriftReader: new(thrift.CompactProtocol).NewReader(in.Reader), in: in}).Decode(into)
}

// thriftReader lets a struct embed the interface and keep its method Reader.
type thriftReader = thrift.Reader

// A boundedReader refuses lengths that the bytes left cannot hold, and nesting that Parquet does not have.
type boundedReader struct {
	thriftReader
	in   input
	open []int32 // for each level of nesting, the structs that have yet to end
}

var (
	errPastEnd = errors.New("a length passes the end")
	errNesting = errors.New("its fields are nested as Parquet's never are")
)

func (r *boundedReader) ReadBytes() ([]byte, error) {
	n, err := r.ReadLength()
	if err != nil {
		return nil, err
	}
	if int64(n) > r.in.left() {
		return nil, errPastEnd
	}
	data := make([]byte, n)
	_, err = io.ReadFull(r.in, data)
	return data, err
}

func (r *boundedReader) ReadField() (thrift.Field, error) {
	field, err := r.thriftReader.ReadField()
	switch last := len(r.open) - 1; {
	case err != nil:
	case field.Type == thrift.MAP || field.Type == thrift.SET:
		err = errNesting
	case field.Type == thrift.STRUCT:
		err = r.enter(1)
	case field.Type == thrift.STOP && last >= 0:
		if r.open[last]--; r.open[last] == 0 {
			r.open = r.open[:last]
		}
	}
	return field, err
}

func (r *boundedReader) ReadList() (thrift.List, error) {
	const leastStruct = 3 // bytes: each in a list has a field, and an end
	list, err := r.thriftReader.ReadList()
	switch size := int64(list.Size); {
	case err != nil || size == 0:
	case list.Type == thrift.LIST || list.Type == thrift.MAP || list.Type == thrift.SET:
		err = errNesting
	case size > r.in.left() || list.Type == thrift.STRUCT && size*leastStruct > r.in.left():
		err = errPastEnd
	case list.Type == thrift.STRUCT:
		err = r.enter(list.Size)
	}
	return list, err
}

func (r *boundedReader) enter(structs int32) error {
	if r.open = append(r.open, structs); len(r.open) > maxNesting {
		return errNesting
	}
	return nil
}
