// Package idmap maps ids that are mostly consecutive to pointers. A hash map of a million ids misses the processor's
// cache twice for each look-up. Here neighbouring ids share a page, neighbouring pages a book, and only the few books are hashed.
package idmap

const (
	pageIDs   = 256
	bookPages = 1024
	bookIDs   = bookPages * pageIDs
)

type page[T any] struct {
	values [pageIDs]*T
	count  int
}

type book[T any] struct {
	pages [bookPages]*page[T]
	count int // of values
}

// A Map is empty at first. Only Get and Len may be called concurrently.
type Map[T any] struct {
	books map[uint64]*book[T]
	count int
}

// Len returns the number of ids that have a value.
func (m *Map[T]) Len() int { return m.count }

// Get returns an id's value, or nil.
func (m *Map[T]) Get(id uint64) *T {
	if b := m.books[id/bookIDs]; b != nil {
		if p := b.pages[id/pageIDs%bookPages]; p != nil {
			return p.values[id%pageIDs]
		}
	}
	return nil
}

// Set gives an id a value, or with nil takes its value away.
func (m *Map[T]) Set(id uint64, value *T) {
	b := m.books[id/bookIDs]
	if b == nil {
		if m.books == nil {
			m.books = map[uint64]*book[T]{}
		}
		b = &book[T]{}
		m.books[id/bookIDs] = b
	}
	p := b.pages[id/pageIDs%bookPages]
	if p == nil {
		p = &page[T]{}
		b.pages[id/pageIDs%bookPages] = p
	}
	gained := 0
	if value != nil {
		gained++
	}
	if p.values[id%pageIDs] != nil {
		gained--
	}
	p.values[id%pageIDs], p.count, b.count, m.count = value, p.count+gained, b.count+gained, m.count+gained
	if p.count == 0 {
		b.pages[id/pageIDs%bookPages] = nil
	}
	if b.count == 0 {
		delete(m.books, id/bookIDs)
	}
}
