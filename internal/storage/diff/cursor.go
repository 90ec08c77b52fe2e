package diff

import (
	"errors"
	"iter"

	"github.com/longshore-db/longshore/internal/storage/increment"
)

// A cursor steps through a range of a source.
type cursor struct {
	// key and value are the pair that load has found. They last until the next is loaded.
	key, value []byte
	err        error

	loaded bool
	next   func() ([]byte, []byte, bool)
	stop   func()
}

var errStopped = errors.New("no more pairs are wanted")

func newCursor(source increment.Source, start, end []byte) *cursor {
	c := new(cursor)
	c.next, c.stop = iter.Pull2(func(yield func(key, value []byte) bool) {
		c.err = source.Each(start, end, func(key, value []byte) error {
			if !yield(key, value) {
				return errStopped
			}
			return nil
		})
	})
	return c
}

// load finds the first pair that has not been passed. It reports false at the end, and after an error.
func (c *cursor) load() bool {
	if !c.loaded {
		c.key, c.value, c.loaded = c.next()
	}
	return c.loaded
}

func (c *cursor) pass() { c.loaded = false }
