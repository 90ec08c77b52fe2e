package replication

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/base/squeeze"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// storedLog is one replica's log in a database of its own.
type storedLog struct {
	*raftLog
	t    *testing.T
	want map[uint64][]byte
}

func newStoredLog(t *testing.T) *storedLog {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	must(err)
	t.Cleanup(func() { must(db.Close()) })
	l := newLog(pebbleDisk{db: db}, new(budget), name{1, 1})
	l.found(new(wire.Roster), nil)
	commit(l.disk, pebble.NoSync, l.putRecord)
	return &storedLog{l, t, map[uint64][]byte{}}
}

// add stores entries of the given sizes from an index on, in a folder of some format.
func (s *storedLog) add(format uint32, index uint64, sizes ...int) {
	var entries []*raftpb.Entry
	for _, size := range sizes {
		s.want[index] = make([]byte, size)
		_, _ = rand.Read(s.want[index]) // it never fails
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(uint64(2)), Data: s.want[index]})
		index++
	}
	config := &Config{Format: func() uint32 { return format }}
	commit(s.disk, pebble.NoSync, func(b *pebble.Batch) { s.append(b, entries, config.piecesOf) })
}

func (s *storedLog) reload() {
	logs, err := readLogs(s.disk, s.cache)
	must(err)
	s.raftLog = logs[0]
}

// check reloads the log, which must be whole.
func (s *storedLog) check() {
	s.t.Helper()
	last, size := s.last(), s.bytes
	if s.reload(); s.record.Broken != "" || s.last() != last || s.bytes != size {
		s.t.Fatalf("a log of %d bytes to %v came back with %d to %v: %s", size, last, s.bytes, s.last(), s.record.Broken)
	}
	for i := s.record.BaseIndex + 1; i <= last.index; i++ {
		if e := s.readEntry(i); !bytes.Equal(e.Data, s.want[i]) || e.GetTerm() != 2 {
			s.t.Errorf("entry %d has changed", i)
		}
	}
}

// largestValue returns the size of the largest stored piece, or 0 if there is none.
func (s *storedLog) largestValue() (size int) {
	must(s.disk.scan(s.key(kindEntry), s.key(kindEntry+1), func(_, value []byte) error {
		size = max(size, len(value))
		return nil
	}))
	return size
}

func TestLargeEntriesAreStoredInPiecesOnceTheFormatAllows(t *testing.T) {
	s := newStoredLog(t)
	s.add(piecesFormat-1, 2, 3*pieceBytes)
	if size := s.largestValue(); size != entryHeader+3*pieceBytes {
		t.Errorf("a folder that an earlier release may open has a piece of %d bytes", size)
	}
	s.add(piecesFormat, 3, 0, pieceBytes, pieceBytes+1, MaxCommand, 1)
	s.check()
	s.add(piecesFormat, 2, 2*pieceBytes, 1, 3*pieceBytes+7, 5*pieceBytes) // replaces them all
	if s.check(); s.largestValue() > entryHeader+pieceBytes {
		t.Errorf("a piece has %d bytes", s.largestValue())
	}
	commit(s.disk, pebble.NoSync, func(b *pebble.Batch) { s.truncate(b, s.last().index) })
	if s.largestValue() != 0 {
		t.Error("a truncated log has left a piece behind")
	}
}

func TestAMissingPieceBreaksItsLog(t *testing.T) {
	const pieces = 3
	for lost := range byte(2 * pieces) {
		s := newStoredLog(t)
		s.add(piecesFormat, 2, pieces*pieceBytes, pieces*pieceBytes)
		commit(s.disk, pebble.NoSync, func(b *pebble.Batch) { must(b.Delete(s.pieceKey(2+uint64(lost/pieces), lost%pieces, pieces), nil)) })
		if s.reload(); s.record.Broken == "" {
			t.Errorf("the log passes for whole without piece %d", lost)
		}
	}
}

func TestACompressedEntryCountsInFullBeforeAndAfterARestart(t *testing.T) {
	for _, noise := range []int{0, 2 * pieceBytes} {
		s, full := newStoredLog(t), make([]byte, 8*pieceBytes)
		_, _ = rand.Read(full[:noise]) // it never fails
		index := origin.index + 1
		s.want[index] = squeeze.Compress(full)
		entry := &raftpb.Entry{Index: new(index), Term: new(uint64(2)), Data: s.want[index]}
		config := &Config{Format: func() uint32 { return piecesFormat }}
		commit(s.disk, pebble.NoSync, func(b *pebble.Batch) { s.append(b, []*raftpb.Entry{entry}, config.piecesOf) })
		if s.check(); len(entry.Data) > len(full)/2 || s.bytes != int64(entryHeader+len(full)) {
			t.Errorf("%d bytes, stored as %d, count as %d", len(full), len(entry.Data), s.bytes)
		}
	}
}
