package keys

import "bytes"

// A key group is all of a table's keys that begin with the same "{{NAME}}". They are adjacent in key order, and
// no split or restore puts a shard's edge among them, so one entry of one log can change several.

// maxGroup is the length of the longest "{{NAME}}". It bounds the search of a key, and a shard's edge at a group.
const maxGroup = 1024

var groupOpen, groupClose = []byte("{{"), []byte("}}")

// Group returns the "{{NAME}}" with which a table's key begins, or nil if it is in no group.
func Group(key []byte) []byte {
	if !bytes.HasPrefix(key, groupOpen) {
		return nil
	}
	end := bytes.Index(key[:min(len(key), maxGroup)], groupClose)
	if end < 0 {
		return nil
	}
	return key[:end+len(groupClose)]
}

// Together reports whether two of a table's keys are equal or in one group.
func Together(a, b []byte) bool {
	if group := Group(a); group != nil {
		return bytes.HasPrefix(b, group)
	}
	return bytes.Equal(a, b)
}

// A FileAligner helps a writer of backups to end its files between key groups, since a restore divides a table only at
// such a file's end. A group under a quarter of a file is then never divided, and a larger one ties only its own files together.
// The zero value is ready for a table's first key.
type FileAligner struct {
	group   []byte // of the last key
	divided bool   // the file began inside that group
}

// EndsBefore takes each key in order, with the bytes in the file so far and in a full one. It reports
// whether the file should end before the key. The writer also ends files that are full.
func (a *FileAligner) EndsBefore(key []byte, size, full int64) bool {
	group := Group(key)
	if len(a.group) > 0 && bytes.Equal(group, a.group) {
		a.divided = a.divided || size == 0
		return false
	}
	ends := size > 0 && (a.divided || group != nil && size >= full-full/4)
	a.group, a.divided = append(a.group[:0], group...), false
	return ends
}
