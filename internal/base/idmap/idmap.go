// Package idmap maps ids that are mostly consecutive to pointers. A hash map of a million ids misses the processor's
// cache twice for each look-up. Here neighbouring ids share a page, and only the few pages are hashed.
package idmap

const pageIDs = 256

type page[T any] struct {
	values [pageIDs]*T
	count  int
}

// A Map is empty at first. Only Get and Len may be called concurrently.
type Map[T any] struct {
	pages map[uint64]*page[T]
	count int
}

// Len returns the number of ids that have a value.
func (m *Map[T]) Len() int { return m.count }

// Get returns an id's value, or nil.
func (m *Map[T]) Get(id uint64) *T {
	if p := m.pages[id/pageIDs]; p != nil {
		return p.values[id%pageIDs]
	}
	return nil
}

// Set gives an id a value, or with nil takes its value away.
func (m *Map[T]) Set(id uint64, value *T) {
	p := m.pages[id/pageIDs]
	if p == nil {
		if m.pages == nil {
			m.pages = map[uint64]*page[T]{}
		}
		p = &page[T]{}
		m.pages[id/pageIDs] = p
	}
	gained := 0
	if value != nil {
		gained++
	}
	if p.values[id%pageIDs] != nil {
		gained--
	}
	p.values[id%pageIDs], p.count, m.count = value, p.count+gained, m.count+gained
	if p.count == 0 {
		delete(m.pages, id/pageIDs)
	}
}
