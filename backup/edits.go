package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxEditBytes bounds the entries in the edits of one list, which a reader keeps in memory.
const maxEditBytes = 128 << 20

// An edit removes a line from a stored page or, if it has an entry, inserts that before the line.
type edit struct {
	Page  int            `json:"page"`
	Line  int            `json:"line"`
	Entry jsontext.Value `json:"entry,omitzero"`
}

func parseEdit(line []byte, e *edit) error {
	return json.Unmarshal(line, e, json.RejectUnknownMembers(true))
}

// parseInsertedFile parses an edit to a file page. It leaves f empty for a removal.
func parseInsertedFile(line []byte, f *File) error {
	var e edit
	if err := parseEdit(line, &e); err != nil || e.Entry == nil {
		return err
	}
	return parseFile(e.Entry, f)
}

// listEdits holds the edits to a point's table pages, or those to its file pages. They are read on first use.
type listEdits struct {
	pages  []*page // that hold them
	edited map[int]bool

	reading chan struct{} // holds a token while byPage is used
	byPage  map[int][]edit
}

// linkEdits checks the references to a list's edit pages, and tells its edited pages where those are.
func (r *root) linkEdits(list []*page, editPages []page, names map[string]bool) error {
	edits := &listEdits{edited: map[int]bool{}, reading: make(chan struct{}, 1)}
	for i := range editPages {
		p := &editPages[i]
		if err := p.check(names, true); err != nil {
			return err
		}
		if p.StoredEntries != 0 {
			return fmt.Errorf("page %s holds edits, so it cannot have any", p.Name)
		}
		edits.pages = append(edits.pages, p)
	}
	for i, p := range list {
		if p.StoredEntries != 0 {
			p.edits, p.position, edits.edited[i] = edits, i, true
		}
	}
	switch {
	case len(editPages) > 0 && r.Point == nil:
		return errors.New("only a recovery point may have edits")
	case (len(editPages) > 0) != (len(edits.edited) > 0):
		return errors.New("it has edits without an edited page, or an edited page without edits")
	}
	return nil
}

// of returns the edits of the page at a position.
func (l *listEdits) of(ctx context.Context, b *Backup, position int) ([]edit, error) {
	l.reading <- struct{}{}
	defer func() { <-l.reading }()
	if l.byPage != nil {
		return l.byPage[position], nil
	}
	byPage, size := map[int][]edit{}, 0
	var room allowance
	err := readPages(ctx, b, l.pages, parseEdit, func(i int, edits []edit) error {
		for _, e := range edits {
			if size += len(e.Entry) + 1; size > maxEditBytes {
				return invalid("page %s: the edits pass their limit of %d bytes", l.pages[i].Name, maxEditBytes)
			}
			if !l.edited[e.Page] {
				return invalid("page %s edits page %d, which %s does not give as edited", l.pages[i].Name, e.Page, RootName)
			}
			byPage[e.Page] = append(byPage[e.Page], e)
		}
		return room.spend(l.pages[i], keptOfEdit*int64(len(edits)))
	})
	if err != nil {
		return nil, err
	}
	l.byPage = byPage
	return byPage[position], nil
}

// applyEdits returns the text of a page of so many lines, as edits change it.
func applyEdits(text []byte, count int64, edits []edit) (edited []byte, _ error) {
	lines := slices.Collect(bytes.Lines(text))
	if int64(len(lines)) != count {
		return nil, fmt.Errorf("it has %d stored entries, but %s gives %d", len(lines), RootName, count)
	}
	next := 0 // the first line that is neither copied nor removed
	copyUpTo := func(end int) {
		for ; next < end; next++ {
			edited = append(append(edited, bytes.TrimSuffix(lines[next], []byte("\n"))...), '\n')
		}
	}
	for _, e := range edits {
		if e.Line < next || e.Line > len(lines) || e.Line == len(lines) && e.Entry == nil {
			return nil, fmt.Errorf("its edit of line %d is out of order or range", e.Line)
		}
		if copyUpTo(e.Line); e.Entry == nil {
			next++
		} else {
			edited = append(append(edited, e.Entry...), '\n')
		}
	}
	copyUpTo(len(lines))
	return edited, nil
}
