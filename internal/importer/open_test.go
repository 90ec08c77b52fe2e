package importer

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// Files that were joined with cat have several parts, and only a cut between two can go unnoticed.
func TestACutInsideACompressedFileIsAnError(t *testing.T) {
	for name, compress := range map[string]func(io.Writer) io.WriteCloser{
		"a.gz":  func(w io.Writer) io.WriteCloser { z := gzip.NewWriter(w); z.Name = "a.jsonl"; return z },
		"a.zst": func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
	} {
		var part bytes.Buffer
		w := compress(&part)
		if _, err := io.WriteString(w, "a line\n"); err != nil || w.Close() != nil {
			t.Fatal(err)
		}
		file := bytes.Repeat(part.Bytes(), 2)
		for cut := 1; cut <= len(file); cut++ {
			r, err := Decompress(bytes.NewReader(file[:cut]), name)
			if err == nil {
				_, err = io.ReadAll(r)
				r.Close()
			}
			if whole := cut%part.Len() == 0; whole != (err == nil) {
				t.Errorf("%d of the %d bytes of %s gave %v", cut, len(file), name, err)
			}
		}
	}
}
