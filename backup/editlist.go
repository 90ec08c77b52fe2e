package backup

import (
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
)

// A page is stored anew once its edits pass 1/editShare of its entries.
const editShare = 8

// A Spool is a temporary file.
type Spool interface {
	io.ReaderAt
	io.WriterAt
}

// lineSpool keeps the text of entries on disk.
type lineSpool struct {
	file    Spool
	written int64
	pending []byte // follows what is written
}

// A line is one entry of a list that is being edited.
type line struct {
	table  *Table // that the entry describes or belongs to
	offset int64  // in the spool
	size   uint32
	sum    uint32
	stored int32 // its place in its leaf's stored page, or -1
	ends   bool  // a page may end after it
}

func (s *lineSpool) add(table *Table, text, identity []byte) (line, error) {
	l := line{table, s.written + int64(len(s.pending)), uint32(len(text)), uint32(xxh3.Hash(text)), -1, endsSharedPage(identity)}
	if s.pending = append(s.pending, text...); len(s.pending) < 1<<20 {
		return l, nil
	}
	_, err := s.file.WriteAt(s.pending, s.written)
	s.written, s.pending = s.written+int64(len(s.pending)), s.pending[:0]
	return l, err
}

func (s *lineSpool) text(l line) ([]byte, error) {
	text := make([]byte, l.size)
	if l.offset >= s.written {
		copy(text, s.pending[l.offset-s.written:])
	} else if _, err := s.file.ReadAt(text, l.offset); err != nil {
		return nil, err
	}
	if uint32(xxh3.Hash(text)) != l.sum {
		return nil, errors.New("a temporary file has changed since it was written")
	}
	return text, nil
}

// A leaf is the present entries of one page.
type leaf struct {
	// stored is the page without its edits, or nil if the entries must be stored anew.
	stored *page
	lines  []line
	edited bool
	// paid counts the edits that points have stored for it.
	paid int
}

// editList is a manifest's list of tables or of files, in order. No leaf is empty between two changes.
type editList struct {
	leaves []*leaf
}

// A cursor is a place in a list. It can insert and remove lines there.
type cursor struct {
	*editList
	leaf, index int
	emptied     bool
}

// seek returns a cursor at the first line for which from is true. It must be true for all that follow.
func (l *editList) seek(from func(line) bool) *cursor {
	c := &cursor{editList: l}
	c.leaf = sort.Search(len(l.leaves), func(i int) bool { return from(l.leaves[i].lines[len(l.leaves[i].lines)-1]) })
	if c.leaf < len(l.leaves) {
		lines := l.leaves[c.leaf].lines
		c.index = sort.Search(len(lines), func(i int) bool { return from(lines[i]) })
	} else if c.leaf > 0 {
		c.leaf, c.index = c.leaf-1, len(l.leaves[c.leaf-1].lines)
	}
	return c
}

// line returns the line at the cursor, or nil at the end of the list.
func (c *cursor) line() *line {
	for ; c.leaf < len(c.leaves); c.leaf, c.index = c.leaf+1, 0 {
		if lines := c.leaves[c.leaf].lines; c.index < len(lines) {
			return &lines[c.index]
		} else if c.leaf == len(c.leaves)-1 {
			break
		}
	}
	return nil
}

// insert puts l before the cursor.
func (c *cursor) insert(l line) {
	if len(c.leaves) == 0 {
		c.leaves = []*leaf{{}}
	}
	f := c.leaves[c.leaf]
	f.lines, f.edited = slices.Insert(f.lines, c.index, l), true
	c.index++
}

// remove takes out the line at the cursor. Call close afterwards.
func (c *cursor) remove() {
	c.line()
	f := c.leaves[c.leaf]
	f.lines, f.edited = slices.Delete(f.lines, c.index, c.index+1), true
	c.emptied = c.emptied || len(f.lines) == 0
}

func (c *cursor) close() {
	if c.emptied {
		c.leaves = slices.DeleteFunc(c.leaves, func(f *leaf) bool { return len(f.lines) == 0 })
	}
}

// eachEdit calls do with the stored page's lines to remove, and the lines to insert before others, in order.
func (f *leaf) eachEdit(do func(at int, inserted *line)) {
	next := 0
	removeUpTo := func(end int) {
		for ; next < end; next++ {
			do(next, nil)
		}
	}
	for i := range f.lines {
		if l := &f.lines[i]; l.stored < 0 {
			do(next, l)
		} else {
			removeUpTo(int(l.stored))
			next++
		}
	}
	removeUpTo(int(f.stored.Entries))
}

// keepsPage reports whether the next point is to name the leaf's stored page, and takes the size of its edits from room.
// Each point stores all its edits again, so a page is stored anew once they have cost about as much as that does.
// Its digest varies the moment, or all the pages of a manifest would reach it together.
func (f *leaf) keepsPage(room *int) bool {
	if f.stored == nil || !f.edited {
		return f.stored != nil
	}
	count, size := 0, 0
	f.eachEdit(func(_ int, inserted *line) {
		if count, size = count+1, size+1; inserted != nil {
			size += int(inserted.size)
		}
	})
	if f.paid += count; count*editShare > len(f.lines) || f.paid > len(f.lines)*(128+int(f.stored.SHA256[0]))/256 || size > *room {
		return false
	}
	*room -= size
	return true
}

// store uploads the list's new pages and its edits, and returns the pages that hold those.
func (l *editList) store(spool *lineSpool, uploads *pageUploads, prefix string) ([]*page, error) {
	pages, edits := &pageWriter{prefix: prefix, shared: true}, &pageWriter{prefix: prefix + "-edits", shared: true}
	var leaves []*leaf
	var open []line // of the page being filled
	endPage := func() error {
		if len(open) == 0 {
			return nil
		}
		err := pages.flush(uploads)
		leaves, open = append(leaves, &leaf{stored: pages.pages[len(pages.pages)-1], lines: slices.Clone(open)}), open[:0]
		return err
	}
	room := maxEditBytes
	for _, f := range l.leaves {
		// A new page goes on to an entry that ends pages, so they do not grow ever smaller.
		if len(open) == 0 && f.keepsPage(&room) {
			if err := f.writeEdits(spool, uploads, edits, len(leaves)); err != nil {
				return nil, err
			}
			leaves = append(leaves, f)
			continue
		}
		for _, next := range f.lines {
			text, err := spool.text(next)
			if err != nil {
				return nil, err
			}
			pages.addText(text)
			next.stored = int32(len(open))
			if open = append(open, next); next.ends || pages.atLimit() {
				if err := endPage(); err != nil {
					return nil, err
				}
			}
		}
	}
	err := errors.Join(endPage(), edits.flush(uploads))
	l.leaves = leaves
	return edits.pages, err
}

// writeEdits adds the edits of the leaf at a position to w, and notes whether there are any.
func (f *leaf) writeEdits(spool *lineSpool, uploads *pageUploads, w *pageWriter, position int) (err error) {
	if !f.edited {
		return nil
	}
	f.edited = false
	f.eachEdit(func(at int, inserted *line) {
		e := edit{Page: position, Line: at}
		if f.edited = true; inserted != nil && err == nil {
			e.Entry, err = spool.text(*inserted)
		}
		if err == nil {
			err = w.add(&e)
		}
		if err == nil && w.atLimit() {
			err = w.flush(uploads)
		}
	})
	return err
}

// reference returns what a root says of the leaf.
func (f *leaf) reference() page {
	p := page{Name: f.stored.Name, Size: f.stored.Size, SHA256: f.stored.SHA256, Entries: int64(len(f.lines))}
	if f.edited {
		p.StoredEntries = f.stored.Entries
	}
	return p
}

// load divides the lines of a stored list among its pages.
func (l *editList) load(pages []*page) func(line) {
	return func(next line) {
		if n := len(l.leaves); n == 0 || int64(len(l.leaves[n-1].lines)) == pages[n-1].Entries {
			l.leaves = append(l.leaves, &leaf{lines: make([]line, 0, pages[n].Entries)})
			if pages[n].StoredEntries == 0 { // otherwise it is not known which lines are the stored ones
				l.leaves[n].stored = pages[n]
			}
		}
		f := l.leaves[len(l.leaves)-1]
		next.stored = int32(len(f.lines))
		f.lines = append(f.lines, next)
	}
}

func textOf(entry any) []byte { return must(json.Marshal(entry)) }
