package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Pages start small and grow with the manifest. A small backup then has enough
// of them to download in parallel, and a huge one still has a small root.
const (
	firstPageEntries = 256
	fullPageEntries  = 4096
	pageGrowth       = 32 // a page holds this fraction of the entries before it
	fullPageSize     = maxPageSize / 2
	// A recovery point's pages end after about one in sharedPageEntries, chosen by their content. So a
	// change moves no boundary but the nearest, and the other pages can be the parent's.
	sharedPageEntries = 1024
	parallelUploads   = 16
)

var pageEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10))
})

// A pageWriter cuts one list of entries into pages.
type pageWriter struct {
	prefix  string
	shared  bool         // later points may use the pages
	text    bytes.Buffer // the page being filled
	entries int64        // in text
	flushed int64        // entries in earlier pages
	pages   []*page      // complete only once the uploads have ended
}

func (w *pageWriter) add(line any) error {
	if err := json.MarshalWrite(&w.text, line); err != nil {
		return err
	}
	w.entries++
	return w.text.WriteByte('\n')
}

func (w *pageWriter) addText(line []byte) {
	w.entries++
	w.text.Write(line)
	w.text.WriteByte('\n')
}

func endsSharedPage(identity []byte) bool { return xxh3.Hash(identity)%sharedPageEntries == 0 }

func (w *pageWriter) atLimit() bool {
	return w.entries >= fullPageEntries || w.text.Len() >= fullPageSize
}

// full reports whether the page ends with the entry just added. identity is a part of that which seldom changes.
func (w *pageWriter) full(identity []byte) bool {
	if w.shared {
		return endsSharedPage(identity) || w.atLimit()
	}
	return w.entries >= min(max(w.flushed/pageGrowth, firstPageEntries), fullPageEntries) || w.text.Len() >= fullPageSize
}

// flush starts storing the page being filled, if it has any entries.
func (w *pageWriter) flush(uploads *pageUploads) error {
	if w.entries == 0 {
		return nil
	}
	p := &page{Name: fmt.Sprintf("%s-%06d.jsonl.zst", w.prefix, len(w.pages)), Entries: w.entries}
	text := bytes.Clone(w.text.Bytes())
	w.pages = append(w.pages, p)
	w.flushed += w.entries
	w.entries = 0
	w.text.Reset()
	return uploads.start(p, text)
}

// pageUploads compresses and stores a bounded number of pages in the background.
type pageUploads struct {
	sink   Sink
	key    ObjectKey
	parent map[hexDigest]string // the names of pages that are stored already
	group  *parallel.Group
	ctx    context.Context // ends with the first failure
	cancel context.CancelFunc
}

func newPageUploads(ctx context.Context, sink Sink, o Options) *pageUploads {
	u := &pageUploads{sink: sink, key: o.Key.ObjectKey(), parent: map[hexDigest]string{}}
	if o.Parent != nil {
		for _, p := range o.Parent.root.pages() {
			u.parent[p.SHA256] = p.Name
		}
	}
	ctx, u.cancel = context.WithCancel(ctx)
	u.group, u.ctx = parallel.WithContext(ctx)
	u.group.SetLimit(parallelUploads)
	return u
}

// start stores text as p and fills in p's size and digest. It returns the
// failure of any earlier upload.
func (u *pageUploads) start(p *page, text []byte) error {
	u.group.Go(func() error {
		encoder, err := pageEncoder()
		if err != nil {
			return err
		}
		stored := encoder.EncodeAll(text, nil)
		p.Size, p.SHA256 = int64(len(stored)), sha256.Sum256(stored)
		if name, found := u.parent[p.SHA256]; found {
			p.Name = name
			return nil
		}
		u.key.Apply(p.Name, 0, stored)
		if err := u.sink.Put(u.ctx, p.Name, bytes.NewReader(stored)); err != nil {
			return fmt.Errorf("write manifest page %s: %w", p.Name, err)
		}
		return nil
	})
	return context.Cause(u.ctx)
}

func (u *pageUploads) wait() error { return u.group.Wait() }

func (u *pageUploads) stop() {
	u.cancel()
	_ = u.group.Wait() // the outcome no longer matters
}
