package backup

import "context"

// An Inheritance is the files and slices of a table, with which another can begin. It is valid only for the [Editor] that made it.
type Inheritance struct {
	files  []line
	slices []Slice
}

// Bequeath returns a table's present files and slices, or nil if there is no such table.
func (e *Editor) Bequeath(name string) *Inheritance {
	t, _ := e.table(name)
	if t == nil {
		return nil
	}
	h := &Inheritance{slices: e.Slices(name, nil, nil)}
	for c, _ := e.seekFile(name, nil); c.line() != nil && c.line().table == t; c.index++ { // with no key, the seek reads nothing
		h.files = append(h.files, *c.line())
	}
	return h
}

// Import is [Editor.Bequeath] for some tables of another point with the same [Backup.Origin]. That point must not
// be pruned before the next is stored.
func (e *Editor) Import(ctx context.Context, b *Backup, tables []Table) ([]*Inheritance, error) {
	index, err := b.Slices(ctx, tables)
	if err != nil {
		return nil, err
	}
	e.imported = true
	all := make([]*Inheritance, len(tables))
	for i := range tables {
		all[i] = &Inheritance{slices: index.In(tables[i].Name, nil, nil)}
	}
	return all, b.walkFiles(ctx, tables, parseForEditing, func(table int, f File) error {
		l, err := e.spool.add(nil, f.text, f.SHA256[:])
		all[table].files = append(all[table].files, l)
		return err
	})
}

// Inherit is [Editor.AddTable] for a table that begins with some files and slices. h may be nil.
func (e *Editor) Inherit(name string, sourceID uint64, h *Inheritance) error {
	if err := e.AddTable(name, sourceID); err != nil || h == nil {
		return err
	}
	t, _ := e.table(name)
	c, _ := e.seekFile(name, nil)
	for _, l := range h.files {
		f, err := e.file(l)
		if err != nil {
			return err
		}
		l.table, l.stored = t, -1
		c.insert(l)
		e.countFile(t, &f, 1)
	}
	for _, s := range h.slices {
		if err := e.addSlice(t, addedSlice{listedSlice: listedSlice{name, s}, inherited: true}); err != nil {
			return err
		}
	}
	return nil
}

// Reassign gives a table another id, and leaves its pairs alone. It reports whether there is such a table.
func (e *Editor) Reassign(name string, sourceID uint64) bool {
	t, _ := e.table(name)
	if t != nil {
		t.SourceID, e.touched[t] = sourceID, true
		e.changed[t] = t.ChangedIn != "" // the two together stand for the table's pairs
	}
	return t != nil
}
