package importer

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"strings"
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

func TestCompressedInputThatIsNotReadIsExplained(t *testing.T) {
	const hugeWindow = "\x28\xb5\x2f\xfd\x00\xa8\x09\x00\x00\n" // a frame with a window of 2 GiB
	for _, c := range []struct{ name, input, want string }{
		{"a.zst", hugeWindow, "--long=31"},
		{"-", hugeWindow, "is compressed"},
		{"-", "\x1f\x8b\x08\x00", "is compressed"},
	} {
		in, err := Decompress(strings.NewReader(c.input), c.name)
		if err == nil {
			_, err = Import(t.Context(), stream(in), new(memory), Options{})
			in.Close()
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q as %s gave %v", c.input, c.name, err)
		}
	}
}

func TestABlankInputCountsAsEmpty(t *testing.T) {
	for _, text := range []string{"", "\n", "\xef\xbb\xbf", "\xef\xbb\xbf\r\n", "\xff\xfe\r\x00\n\x00"} {
		if err := (Input{Name: "-", Reader: strings.NewReader(text)}).Read(func(io.Reader) error { return nil }); !errors.Is(err, errEmpty) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
