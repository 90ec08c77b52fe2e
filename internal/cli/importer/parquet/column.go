package parquet

import (
	"errors"
	"fmt"
	"io"
)

// A cursor goes through one column of a row group. Each entry has two levels, which place it in its row, and a value
// unless it is null or stands for an empty list. Its methods panic with a [failure].
type cursor struct {
	pageReader
	entry, value int // the current ones' numbers in the page
}

// open starts on a column chunk. It keeps the memory of the last one.
func (c *cursor) open(leaf *node, chunk *chunkMetaData, in io.Reader) {
	c.leaf, c.chunk, c.unread = leaf, chunk, chunk.NumValues
	c.in = newInput(in, chunk.TotalCompressedSize)
	c.entry, c.entries, c.dictionary = 0, 0, values{}
}

// more reports whether the column has another entry.
func (c *cursor) more() bool { return c.entry < c.entries || c.nextPage() }

func (c *cursor) nextPage() bool {
	if c.unread == 0 {
		return false
	}
	if err := c.next(); err != nil {
		c.damaged(err)
	}
	c.entry, c.value = 0, 0
	return true
}

func (c *cursor) damaged(err error) {
	panic(failure{fmt.Errorf("the file is damaged, or written in a way that is not read: column %q: %w", c.leaf.path, err)})
}

// definition returns how many of the optional and repeated fields on the way to the current entry are there.
func (c *cursor) definition() byte {
	if !c.more() {
		c.damaged(errors.New("it ends before its row group does"))
	}
	if c.definitions == nil {
		return 0
	}
	return c.definitions[c.entry]
}

// repeats reports whether the current entry goes on with the list at a level.
func (c *cursor) repeats(level byte) bool { return c.more() && c.repetitions[c.entry] == level }

// peek returns the bytes of the current value, which must be there. They last until the cursor has moved and is used again.
func (c *cursor) peek() []byte {
	if c.definition() != c.leaf.definition {
		c.damaged(errors.New("its levels differ from those of the columns beside it"))
	}
	if len(c.indexes) > 0 {
		return c.values.at(int(c.indexes[c.value]), c.leaf.width)
	}
	return c.values.at(c.value, c.leaf.width)
}

// advance passes the current entry.
func (c *cursor) advance() {
	if c.definition() == c.leaf.definition {
		c.value++
	}
	c.entry++
}
