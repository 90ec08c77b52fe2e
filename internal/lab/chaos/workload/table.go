package workload

import (
	"bytes"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

// A table is one table of a generated backup, under its restored name.
type table struct {
	name     string
	data     *gen.Dataset // nil if no key that is used is in a backup
	index    int
	totals   backup.Totals
	readOnly bool
	greeted  atomic.Bool
	reported atomic.Bool // some client has seen it ready
}

func (t *table) size() int64 {
	if t.data == nil {
		return 0
	}
	return t.data.Keys(t.index)
}

// key returns the backup's key at position i, wrapping around.
func (t *table) key(i int64) string {
	if t.size() == 0 {
		return fmt.Sprint("key-", i%8)
	}
	key, _ := t.data.Pair(t.index, i%t.size())
	return string(key)
}

// position returns how many of the backup's keys come before key.
func (t *table) position(key string) int64 {
	return int64(sort.Search(int(t.size()), func(i int) bool { return t.key(int64(i)) >= key }))
}

// original returns the backup's value for a key, or nil. Generated values are never empty.
func (t *table) original(key string) []byte {
	if i := t.position(key); i < t.size() && t.key(i) == key {
		_, value := t.data.Pair(t.index, i)
		return value
	}
	return nil
}

// label names a value, or nil for none, where the backup has original.
func label(value, original []byte) string {
	switch {
	case (value == nil) == (original == nil) && bytes.Equal(value, original):
		return history.Original
	case value == nil:
		return history.Absent
	}
	name, _, _ := bytes.Cut(value[:min(len(value), 12)], []byte(";"))
	return fmt.Sprintf("%s#%x", bytes.ToValidUTF8(name, nil), xxh3.Hash(value))
}

// A differ takes the pairs of a scan, and notes where they are not the backup's.
type differ struct {
	table      *table
	start, end string
	next, stop int64 // positions in the backup
	last       string
	diff       map[string]string
}

func (t *table) differ(start, end string) *differ {
	d := &differ{table: t, start: start, end: end, next: t.position(start), stop: t.size(), diff: map[string]string{}}
	if end != "" {
		d.stop = t.position(end)
	}
	return d
}

func (d *differ) add(keyBytes, value []byte) {
	key := string(keyBytes)
	if key <= d.last || key < d.start || d.end != "" && key >= d.end {
		d.diff[key] = "out of order"
		return
	}
	d.last = key
	var original []byte
	for ; d.next < d.stop && original == nil; d.next++ {
		k, v := d.table.data.Pair(d.table.index, d.next)
		if string(k) > key {
			break
		} else if string(k) == key {
			original = v
		} else {
			d.diff[string(k)] = history.Absent
		}
	}
	if l := label(present(value), original); l != history.Original {
		d.diff[key] = l
	}
}

// finish returns the differences, once the scan has ended without an error.
func (d *differ) finish() map[string]string {
	for ; d.next < d.stop; d.next++ {
		d.diff[d.table.key(d.next)] = history.Absent
	}
	return d.diff
}

// present keeps an empty value from passing for none.
func present(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
