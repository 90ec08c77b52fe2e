package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// A rowReader makes pairs of rows. It reads a bad row to its end, so that all columns stay in step.
type rowReader struct {
	*File
	request *records.Request
	cursors []cursor // by column; only those of File.leaves are open
	row     int64    // the current one's number in the file, from 1
	bad     error    // the first thing that is wrong with it

	key, text, buffer []byte
	names             [][]byte // of the entries of the maps that are being written
}

func (r *rowReader) readGroup(group *rowGroup, held *block) error {
	r.open(group, held)
	var onlyKeys []*node
	for _, leaf := range r.leaves {
		if !r.whole && !slices.Contains(r.value.leaves, leaf) {
			onlyKeys = append(onlyKeys, leaf)
		}
	}
	for range group.NumRows {
		r.row, r.bad = r.row+1, nil
		r.readKey()
		r.readValue()
		r.skip(onlyKeys)
		if err := r.deliver(); err != nil {
			return err
		}
	}
	for _, leaf := range r.leaves {
		if r.cursors[leaf.column].more() {
			return fmt.Errorf("the file is damaged: column %q is longer than its row group", leaf.path)
		}
	}
	return nil
}

// open starts fetching the columns that are not held yet. Each gets a part of the window by its size, so all last about as many rows.
func (r *rowReader) open(group *rowGroup, held *block) {
	var total int64
	for _, leaf := range r.leaves {
		total += group.Columns[leaf.column].MetaData.TotalCompressedSize
	}
	turns := make(chan struct{}, readsAtOnce)
	for _, leaf := range r.leaves {
		chunk := &group.Columns[leaf.column].MetaData
		start, end := extent(chunk)
		in := &readAhead{source: held.source, end: end, size: max((end-start)/(total/readWindow+1)+1, leastBlock), turns: turns}
		if in.rest = held.slice(start, end); in.rest == nil {
			in.fetchNext(start)
		}
		r.cursors[leaf.column].open(leaf, chunk, in)
	}
}

func (r *rowReader) deliver() error {
	if r.bad == nil {
		r.bad = r.request.Check(r.key, r.buffer)
	}
	if r.bad == nil {
		return r.request.Each(records.Pair{Line: r.row, Key: r.key, Value: r.buffer})
	}
	err := r.bad
	if r.request.SetAside != nil {
		err = r.request.SetAside(r.row, r.buffer, err)
	}
	if err != nil {
		return fmt.Errorf("row %d: %w", r.row, err)
	}
	return nil
}

func (r *rowReader) reject(n *node, err error) {
	if err != nil && r.bad == nil {
		r.bad = fmt.Errorf("column %q: %w", n.path, err)
	}
}

// readKey moves no cursor.
func (r *rowReader) readKey() {
	r.key = r.key[:0]
	for i, n := range r.keys {
		if r.isNull(n) {
			r.bad = r.request.NullKey(i)
			return
		}
		if r.text = r.peekText(r.text[:0], n); r.bad != nil {
			return
		}
		if r.key, r.bad = r.request.AppendKey(r.key, i, r.forms[i], r.text); r.bad != nil {
			return
		}
	}
}

func (r *rowReader) readValue() {
	if n := r.value; (n.kind == leafNode || n.kind == partitionNode) && !r.isNull(n) {
		r.buffer = r.peekText(r.buffer[:0], n)
		r.skip(n.leaves)
	} else {
		r.buffer = r.appendJSON(r.buffer[:0], n)
	}
}

func (r *rowReader) isNull(n *node) bool {
	if n.kind == partitionNode {
		return n.partition.Null
	}
	return r.cursors[n.leaves[0].column].definition() < n.definition
}

// peekText appends the text of a leaf or partition that is not null.
func (r *rowReader) peekText(dst []byte, n *node) []byte {
	if n.kind == partitionNode {
		return append(dst, n.partition.Value...)
	}
	dst, err := n.scalar.text(dst, r.cursors[n.column].peek())
	r.reject(n, err)
	return dst
}

// skip passes one entry of each leaf.
func (r *rowReader) skip(leaves []*node) {
	for _, leaf := range leaves {
		r.cursors[leaf.column].advance()
	}
}

// appendJSON appends the node's next value, and passes it.
func (r *rowReader) appendJSON(dst []byte, n *node) []byte {
	if r.isNull(n) {
		r.skip(n.leaves)
		return append(dst, "null"...)
	}
	switch n.kind {
	case leafNode:
		c := &r.cursors[n.column]
		dst, err := n.scalar.json(dst, c.peek())
		c.entry, c.value = c.entry+1, c.value+1
		r.reject(n, err)
		return dst
	case structNode:
		dst = append(dst, '{')
		for i, child := range n.children {
			dst = append(r.appendJSON(append(dst, n.labels[i]...), child), ',')
		}
		dst[len(dst)-1] = '}'
		return dst
	case listNode:
		return append(r.appendEntries(append(dst, '['), n), ']')
	case mapNode:
		outer := len(r.names)
		dst = append(r.appendEntries(append(dst, '{'), n), '}')
		r.checkNames(n, r.names[outer:])
		r.names = r.names[:outer]
		return dst
	default:
		return jsonl.AppendString(dst, []byte(n.partition.Value))
	}
}

var errTooLarge = errors.New("the value passes the limit of 16 MiB")

// appendEntries appends what stands between the brackets of a list or map.
func (r *rowReader) appendEntries(dst []byte, n *node) []byte {
	first := &r.cursors[n.leaves[0].column]
	if first.definition() == n.definition {
		r.skip(n.leaves)
		return dst
	}
	for start, names := len(dst), len(r.names); ; dst = append(dst, ',') {
		if len(dst) > backup.MaxValue { // a few bytes of levels can stand for any number of entries
			r.reject(n, errTooLarge)
			dst, r.names = dst[:start], r.names[:names]
		}
		if n.kind == mapNode {
			dst = r.appendName(dst, n)
		}
		if dst = r.appendJSON(dst, n.children[len(n.children)-1]); !first.repeats(n.repetition) {
			return dst
		}
	}
}

// appendName appends a map's next key as a name. A key that JSON does not write as a string is put into one.
func (r *rowReader) appendName(dst []byte, n *node) []byte {
	start := len(dst)
	if dst = r.appendJSON(dst, n.children[0]); len(dst) == start || dst[start] != '"' {
		r.text = append(r.text[:0], dst[start:]...)
		dst = jsonl.AppendString(dst[:start], r.text)
	}
	r.names = append(r.names, dst[start:])
	return append(dst, ':')
}

// checkNames rejects a map that repeats a key, since readers of JSON would keep only one of the entries.
func (r *rowReader) checkNames(n *node, names [][]byte) {
	slices.SortFunc(names, bytes.Compare)
	for i := 1; i < len(names); i++ {
		if bytes.Equal(names[i-1], names[i]) {
			r.reject(n, fmt.Errorf("the map has the key %.40s twice", names[i]))
		}
	}
}
