package replication

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// This file stores log entries. A large one is stored in pieces, because a flush of the database holds four copies of
// its largest value, and a compaction one more for each file that it reads. The first piece begins with the header.

// pieceBytes is the most data in a piece. A byte can count the pieces of MaxCommand.
const pieceBytes = 256 << 10

// piecesFormat is the first format of the data folder that may hold pieces.
const piecesFormat = 4

// piecesOf returns how many pieces to store an entry in.
func (c *Config) piecesOf(e *raftpb.Entry) byte {
	if len(e.Data) <= pieceBytes || c.Format == nil || c.Format() < piecesFormat {
		return 1
	}
	return byte((len(e.Data) + pieceBytes - 1) / pieceBytes)
}

// pieceKey ends in the piece's number and the count of pieces, unless there is only one.
func (n name) pieceKey(index uint64, piece, pieces byte) []byte {
	if pieces == 1 {
		return n.entryKey(index)
	}
	return append(n.entryKey(index), piece, pieces)
}

// reserve makes room for entries in a batch, which would otherwise grow by doubling.
func reserve(b *pebble.Batch, entries []*raftpb.Entry) {
	size := itemOverhead // for the hard state
	for _, e := range entries {
		size += len(e.Data) + (1+len(e.Data)/pieceBytes)*itemOverhead
	}
	if size > pieceBytes {
		must(b.SetRepr(slices.Grow(b.Repr(), size)))
	}
}

func (l *raftLog) putEntry(b *pebble.Batch, e *raftpb.Entry, pieces byte) {
	header := append(bigEndian.AppendUint64(make([]byte, 0, entryHeader), e.GetTerm()), byte(e.GetType()))
	data := e.Data
	for piece := range pieces {
		key, size := l.pieceKey(e.GetIndex(), piece, pieces), len(data)/int(pieces-piece)
		op := b.SetDeferred(len(key), len(header)+size)
		copy(op.Key, key)
		copy(op.Value[copy(op.Value, header):], data)
		must(op.Finish())
		header, data = nil, data[size:]
	}
}

// blank reports whether the slot says all that there is to its entry, as with the one that each new leader appends.
func (s *slot) blank() bool { return s.size == entryHeader && !s.config }

func (l *raftLog) readEntry(index uint64) *raftpb.Entry {
	s := l.slot(index)
	if s.blank() {
		return &raftpb.Entry{Index: new(index), Term: new(s.term), Type: raftpb.EntryNormal.Enum()}
	}
	stored := make([]byte, 0, s.size)
	for piece := range s.pieces {
		if err := l.disk.read(l.pieceKey(index, piece, s.pieces), func(value []byte) { stored = append(stored, value...) }); err != nil {
			must(fmt.Errorf("read log entry %d: %w", index, err))
		}
	}
	return decodeEntry(index, stored)
}

func decodeEntry(index uint64, stored []byte) *raftpb.Entry {
	return &raftpb.Entry{
		Index: new(index), Term: new(bigEndian.Uint64(stored)), Type: raftpb.EntryType(stored[8]).Enum(), Data: stored[entryHeader:],
	}
}

// readRun returns the entries from lo, and before hi, for as long as they are stored whole and not cached. It reads them in
// one scan: the database has almost no cache, so a read for each would decompress the same blocks again and again.
func (l *raftLog) readRun(lo, hi uint64) (entries []*raftpb.Entry) {
	end := lo
	for end < hi && l.slot(end).cached == nil && l.slot(end).pieces == 1 {
		end++
	}
	if first := l.record.BaseIndex + 1; !slices.ContainsFunc(l.slots[lo-first:end-first], func(s slot) bool { return !s.blank() }) {
		return nil
	}
	l.reading.acquire()
	err := l.disk.scan(l.entryKey(lo), l.entryKey(end), func(key, value []byte) error {
		// The caller reads a missing entry by itself, and fails there.
		if index := lo + uint64(len(entries)); bytes.Equal(key, l.entryKey(index)) {
			entries = append(entries, decodeEntry(index, slices.Clone(value)))
		}
		return nil
	})
	if err != nil {
		must(fmt.Errorf("read log entries from %d: %w", lo, err))
	}
	return entries
}

// loadPiece adds a stored piece to the slots, and reports whether it is the next one. key begins at the index.
func (l *raftLog) loadPiece(key, value []byte) bool {
	piece, pieces := byte(0), byte(1)
	if len(key) == 8+2 && key[9] > 1 {
		piece, pieces = key[8], key[9]
	} else if len(key) != 8 {
		return false
	}
	index := bigEndian.Uint64(key)
	if l.unloaded == 0 && piece == 0 && len(value) >= entryHeader && index == l.last().index+1 {
		l.slots = append(l.slots, slot{term: bigEndian.Uint64(value), config: value[8] != byte(raftpb.EntryNormal), pieces: pieces})
		l.unloaded = pieces
	}
	if l.unloaded == 0 || index != l.last().index || pieces != l.slot(index).pieces || piece != pieces-l.unloaded {
		return false
	}
	l.unloaded--
	size := int64(len(value))
	if piece == 0 {
		size = entryHeader + weigh(value[entryHeader:])
	}
	l.slot(index).size += int32(size)
	l.bytes += size
	return true
}
