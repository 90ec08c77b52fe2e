package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/internal/parallel"
)

// readAhead is how many pages are in flight or waiting to be consumed. It hides
// the store's latency and bounds a reader's memory.
const readAhead = 64

var pageDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
})

// pageBuffers holds space for one decompressed page. Its capacity is the limit
// that the decoder enforces.
var pageBuffers = sync.Pool{New: func() any { return new([maxPageSize]byte) }}

// readPages fetches and parses pages in parallel, and passes their entries to
// use in order, on the caller's goroutine.
func readPages[E any](ctx context.Context, src Source, pages []*page, parse func([]byte, *E) error, use func(page int, entries []E) error) error {
	// Many pages wait for the network, but only a few hold a decompressed buffer.
	parsers := make(chan struct{}, min(runtime.GOMAXPROCS(0), 16))
	return parallel.Ordered(ctx, len(pages), readAhead, func(ctx context.Context, i int) ([]E, error) {
		stored, err := fetchPage(ctx, src, pages[i])
		if err != nil {
			return nil, err
		}
		parsers <- struct{}{}
		defer func() { <-parsers }()
		entries, err := parsePage(stored, pages[i].Entries, parse)
		if err != nil {
			return nil, invalid("page %s: %w", pages[i].Name, err)
		}
		return entries, nil
	}, use)
}

func fetchPage(ctx context.Context, src Source, p *page) ([]byte, error) {
	stored, err := readObject(ctx, src, p.Name, p.Size, p.Size)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, invalid("page %s is missing; copy the whole backup again", p.Name)
	case err != nil:
		return nil, fmt.Errorf("read manifest page %s: %w", p.Name, err)
	case int64(len(stored)) != p.Size || sha256.Sum256(stored) != p.SHA256:
		return nil, invalid("page %s does not have the size and SHA-256 that %s gives; copy it again", p.Name, RootName)
	}
	return stored, nil
}

// readObject returns at most limit+1 bytes, so that the caller can tell an
// object that is too long.
func readObject(ctx context.Context, src Source, name string, expected, limit int64) ([]byte, error) {
	body, err := src.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, expected+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(body, limit+1))
	return buffer.Bytes(), err
}

// parsePage decodes exactly count lines. parse must not keep its line.
func parsePage[E any](stored []byte, count int64, parse func([]byte, *E) error) ([]E, error) {
	decoder, err := pageDecoder()
	if err != nil {
		return nil, err
	}
	buffer := pageBuffers.Get().(*[maxPageSize]byte)
	defer pageBuffers.Put(buffer)
	text, err := decoder.DecodeAll(stored, buffer[:0])
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return nil, fmt.Errorf("it decompresses to more than the limit of %d bytes", maxPageSize)
	} else if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	entries := make([]E, count)
	n := 0
	for line := range bytes.Lines(text) {
		if n == len(entries) {
			return nil, fmt.Errorf("it has more than the %d entries that %s gives", count, RootName)
		}
		if err := parse(line, &entries[n]); err != nil {
			return nil, fmt.Errorf("line %d: %w", n+1, err)
		}
		n++
	}
	if n != len(entries) {
		return nil, fmt.Errorf("it has %d entries, but %s gives %d", n, RootName, count)
	}
	return entries, nil
}
