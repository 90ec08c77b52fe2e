package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A reader's memory is bounded by two windows ahead of the page being consumed.
// The wide one holds compressed pages, and keeps one slow response from stalling
// the rest. The narrow one holds entries, which are several times larger.
const (
	fetchAhead      = 256
	fetchAheadBytes = 64 << 20
	parseAhead      = 16
)

// A pageDecoder keeps a decoder with its buffer. A shared decoder would hold on to one buffer for each core.
type pageDecoder struct {
	zstd   *zstd.Decoder
	err    error
	buffer [maxPageSize]byte // its capacity is the limit that the decoder enforces
}

var pageDecoders = sync.Pool{New: func() any {
	d := new(pageDecoder)
	d.zstd, d.err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	return d
}}

// readPages fetches and parses pages in parallel, and passes their entries to
// use in order, on the caller's goroutine.
func readPages[E any](ctx context.Context, b *Backup, pages []*page, parse func([]byte, *E) error, use func(page int, entries []E) error) error {
	window := int64(fetchAhead)
	mayParse := make([]chan struct{}, len(pages))
	for i, p := range pages {
		window = min(window, limits.Buffer(fetchAheadBytes)/p.Size)
		if mayParse[i] = make(chan struct{}); i < parseAhead {
			close(mayParse[i])
		}
	}
	return parallel.Ordered(ctx, len(pages), int(window), func(ctx context.Context, i int) ([]E, error) {
		stored, err := b.fetchPage(ctx, pages[i])
		if err != nil {
			return nil, err
		}
		var edits []edit
		if p := pages[i]; p.edits != nil {
			if edits, err = p.edits.of(ctx, b, p.position); err != nil {
				return nil, err
			}
		}
		select {
		case <-mayParse[i]:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		entries, err := parsePage(stored, pages[i], edits, parse)
		if err != nil {
			return nil, invalid("page %s: %w", pages[i].Name, err)
		}
		return entries, nil
	}, func(i int, entries []E) error {
		if i+parseAhead < len(pages) {
			close(mayParse[i+parseAhead])
		}
		return use(i, entries)
	})
}

// An earlyPage is one that [Backup.ReadAhead] fetches.
type earlyPage struct {
	fetched chan struct{}
	stored  atomic.Pointer[[]byte] // nil once it has been used
	err     error
}

// ReadAhead starts to fetch the first pages that list files, and returns a Backup that uses them. It saves a round trip for
// a caller that is about to read all tables and then their files. That must call stop afterwards.
func (b *Backup) ReadAhead(ctx context.Context) (_ *Backup, stop func()) {
	var fetching parallel.Tasks
	ctx, cancel := context.WithCancel(ctx)
	ahead, room := *b, limits.Buffer(fetchAheadBytes)
	ahead.early = map[*page]*earlyPage{}
	for _, p := range pointers(b.root.FilePages[:min(len(b.root.FilePages), fetchAhead)]) {
		if room -= p.Size; room < 0 {
			break
		}
		early := &earlyPage{fetched: make(chan struct{})}
		ahead.early[p] = early
		fetching.Go(func() {
			defer close(early.fetched)
			stored, err := b.fetchPage(ctx, p)
			early.err = err
			early.stored.Store(&stored)
		})
	}
	return &ahead, func() {
		cancel()
		fetching.Wait()
	}
}

func (b *Backup) fetchPage(ctx context.Context, p *page) ([]byte, error) {
	if early := b.early[p]; early != nil {
		select {
		case <-early.fetched:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if stored := early.stored.Swap(nil); stored != nil {
			return *stored, early.err
		}
	}
	stored, err := b.readFirstSound(ctx, p.extent())
	if _, wrong := errors.AsType[mismatch](err); wrong {
		return nil, invalid("page %s: %w; copy it again from a sound copy of the backup", p.Name, err)
	} else if err != nil {
		return nil, fmt.Errorf("read manifest page %s: %w", p.Name, err)
	}
	return stored, nil
}

// WithPagesFrom returns a Backup that reads each page of its manifest from the first of some copies that has it whole.
// wrong hears, perhaps concurrently, of each page that is missing or altered in a copy which serves the root.
func (b *Backup) WithPagesFrom(copies []Source, wrong func(from int, page Extent)) *Backup {
	with := *b
	with.copies, with.wrongPage = copies, wrong
	return &with
}

// Mirrors returns all but the first of the copies that [Backup.WithPagesFrom] was given.
func (b *Backup) Mirrors() []Source { return b.copies[min(1, len(b.copies)):] }

// readFirstSound reads a page. If no copy has it, the error is the first one's.
func (b *Backup) readFirstSound(ctx context.Context, page Extent) (_ []byte, failure error) {
	if len(b.copies) == 0 {
		return b.Data().readVerified(ctx, page)
	}
	for i, src := range b.copies {
		only := *b
		only.src = src
		stored, err := only.Data().readVerified(ctx, page)
		if err == nil || ctx.Err() != nil {
			return stored, err
		} else if _, wrong := WrongExtent(err); wrong {
			b.wrongPage(i, page)
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// parsePage decodes exactly the page's count of lines. parse must not keep its line.
func parsePage[E any](stored []byte, p *page, edits []edit, parse func([]byte, *E) error) ([]E, error) {
	decoder := pageDecoders.Get().(*pageDecoder)
	if decoder.err != nil {
		return nil, decoder.err
	}
	defer pageDecoders.Put(decoder)
	text, err := decoder.zstd.DecodeAll(stored, decoder.buffer[:0])
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return nil, fmt.Errorf("it decompresses to more than the limit of %d bytes", maxPageSize)
	} else if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	if p.StoredEntries != 0 {
		if text, err = applyEdits(text, p.StoredEntries, edits); err != nil {
			return nil, err
		}
	}
	count := p.Entries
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
