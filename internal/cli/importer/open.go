package importer

import (
	"bufio"
	"cmp"
	"compress/gzip" // klauspost's takes a cut in a later part's header for the end
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

// An Input is a file or a stream to import.
type Input struct {
	// Name stands for it in errors, and its extensions tell the compression and hint at the format.
	Name string
	// Reader holds the contents. If it is nil, Name is the path of a file that does.
	Reader io.Reader

	// [List] sets these.
	file       file   // nil for a stream
	size       int64  // of file; negative if the store does not say
	place      string // its absolute path or URL
	etag       string // changes whenever it is written to
	version    string // as etag, but the same for each machine's copy
	partitions []records.Partition
	finished   bool // a marker in its folder shows that the job which wrote it succeeded

	share   parquet.Share // if several parts read it
	ending  parquet.Ending
	hasRows bool // it has turned out to be Parquet, which has no lines
	skipped bool // it has turned out to be an empty part
}

// A shell may make a byte-order mark and a line end of no output, in UTF-8 or UTF-16.
const (
	blankBytes   = "\xef\xbb\xbf\xff\xfe\r\n\x00"
	longestBlank = 8
)

// errEmpty refuses an input with no other bytes. It is what a failed or killed export, copy or download leaves.
var errEmpty = errors.New("the input has no records, nor any other text, so whatever wrote it may have failed; if it is meant to be empty, leave it out")

// Read calls use with the decompressed contents, and names the input in any error.
func (in Input) Read(use func(io.Reader) error) error {
	return in.read(context.Background(), func(text *bufio.Reader) error { return use(text) })
}

func (in Input) read(ctx context.Context, use func(*bufio.Reader) error) error {
	if in.Reader == nil {
		if in.file == nil {
			in.file = localFile(in.Name)
		}
		body, err := in.file.open(ctx)
		if err != nil {
			return err
		}
		defer body.Close()
		in.Reader = body
	}
	checkUnchanged := watchFile(in.Reader)
	source, name, err := in.withoutContentEncoding()
	if err != nil {
		return fmt.Errorf("%s: %w", in.Name, err)
	}
	text, err := Decompress(source, name)
	if err != nil {
		return err
	}
	defer text.Close()
	buffered := bufio.NewReader(text)
	head, err := buffered.Peek(longestBlank)
	if ended := errors.Is(err, io.EOF); ended && !slices.ContainsFunc(head, func(b byte) bool { return strings.IndexByte(blankBytes, b) < 0 }) {
		err = errEmpty
	} else if err == nil || ended {
		err = use(buffered)
	}
	if err = cmp.Or(checkUnchanged(), err); err != nil {
		return fmt.Errorf("%s: %w", in.Name, err)
	}
	return nil
}

const gzipMagic = "\x1f\x8b"

// withoutContentEncoding returns the input's bytes, and a name that tells their compression. An uploader may compress
// an object and say so only in its Content-Encoding. A file that was named .gz then has one layer of gzip, or two.
func (in Input) withoutContentEncoding() (_ io.Reader, name string, _ error) {
	source, name := in.Reader, in.Name
	if _, stored := in.file.(object); !stored {
		return source, name, nil
	}
	for range 2 {
		buffered := bufio.NewReader(source)
		head, err := buffered.Peek(len(gzipMagic))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, "", err
		}
		if string(head) != gzipMagic {
			return buffered, name, nil
		}
		if source, err = gzip.NewReader(buffered); err != nil {
			return nil, "", err
		}
		name = strings.TrimSuffix(strings.ToLower(name), ".gz")
	}
	return source, name, nil
}

func (in Input) namedParquet() bool { return strings.EqualFold(filepath.Ext(in.Name), ".parquet") }

// extension returns the name's extension, before that of any compression and in lower case.
func (in Input) extension() string {
	name := strings.ToLower(in.Name)
	for _, compression := range []string{".gz", ".zst", ".zstd"} {
		name = strings.TrimSuffix(name, compression)
	}
	return filepath.Ext(name)
}

// Decompress returns the contents of a file whose name ends in .gz, .zst or
// .zstd, and any other file as it is. Closing the result leaves file open.
func Decompress(file io.Reader, name string) (io.ReadCloser, error) {
	switch strings.ToLower(filepath.Ext(name)) {
	case ".gz":
		r, err := gzip.NewReader(file)
		if err != nil {
			return nil, fmt.Errorf("%s is named as gzip but cannot be read as such: %w", name, err)
		}
		return r, nil
	case ".zst", ".zstd":
		r, err := zstd.NewReader(file)
		if err != nil {
			return nil, err
		}
		return zstdReader{r.IOReadCloser()}, nil
	}
	return io.NopCloser(file), nil
}

// zstdReader explains the decoder's limit on memory.
type zstdReader struct{ io.ReadCloser }

func (r zstdReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if errors.Is(err, zstd.ErrWindowSizeExceeded) {
		err = fmt.Errorf("%w: Zstandard windows of up to 512 MiB are read; use `zstd -dc --long=31 FILE | longshore import - ...`", err)
	}
	return n, err
}
