package importer

import (
	"compress/gzip" // klauspost's takes a cut in a later part's header for the end
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
)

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
