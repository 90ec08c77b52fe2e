package load

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

// content is what a shard holds at one epoch. It never changes.
type content struct {
	epoch   uint64
	tables  []table // in id order
	entries []entry // the data files in key order, then their change lists, and then the slices
	lists   int     // how many of the entries are change lists
	slices  []entry // in the order of pb.TableFiles
	key     backup.ObjectKey
	size    int64
	bounds  int64 // the bytes of the entries' first and last keys
	digest  []byte
}

type table struct {
	id uint64
	// expected includes sliced, which is the sum of its slices. That counts their changes outside the shard too.
	expected, sliced backup.Totals
	first, end       int // its entries
}

type entry struct {
	*pb.File
	table uint64
	// For a change list: the position of its data file among the entries, and its own among that file's lists, from 1.
	owner, list int
	slice       *pb.Slice // if it is one
}

func (c *content) add(part *pb.ManifestPart) error {
	c.key = part.Key
	for _, t := range part.Tables {
		if n := len(c.tables); n == 0 || c.tables[n-1].id < t.Id {
			c.tables = append(c.tables, table{id: t.Id, first: len(c.entries)})
		}
		last := &c.tables[len(c.tables)-1]
		if last.id != t.Id {
			return fmt.Errorf("table %d is listed after table %d", t.Id, last.id)
		}
		if e := t.Expected; e != nil {
			last.expected = e.Plain()
		}
		for _, f := range t.Files {
			if f.Size <= 0 || len(f.Sha256) != sha256.Size {
				return fmt.Errorf("the entry of %s has no size or no hash", f.Name)
			}
			c.entries = append(c.entries, entry{File: f, table: t.Id})
			c.size += f.Size
			c.bounds += int64(len(f.FirstKey) + len(f.LastKey))
		}
		for _, s := range t.Slices {
			if s.File.GetSize() <= 0 || len(s.File.Sha256) != sha256.Size {
				return fmt.Errorf("a slice in %s has no size or no hash", s.File.GetName())
			}
			c.slices = append(c.slices, entry{File: s.File, table: t.Id, slice: s})
			c.size += s.File.Size
			last.sliced.Add(s.Delta.Plain())
		}
		last.end = len(c.entries)
	}
	return nil
}

// complete follows the last add, and returns c.
func (c *content) complete() *content {
	c.addLists()
	c.entries = append(c.entries, c.slices...)
	for i := range c.tables {
		c.tables[i].expected.Add(c.tables[i].sliced)
	}
	c.digest = c.sum()
	return c
}

// sum identifies what attaching the content makes visible.
func (c *content) sum() []byte {
	h := sha256.New()
	var b []byte
	for _, e := range c.entries {
		b = append(binary.BigEndian.AppendUint64(b[:0], e.table), e.Sha256...)
		for _, bound := range [][]byte{e.FirstKey, e.LastKey} {
			b = append(binary.AppendUvarint(b, uint64(len(bound))), bound...)
		}
		h.Write(b)
	}
	return h.Sum(nil)
}
