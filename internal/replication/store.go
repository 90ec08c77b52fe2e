package replication

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// A key is 'r', the group, the replica and a kind. An entry's goes on with its index: see pieceKey.
const (
	keyPrefix = 'r'
	kindAt    = 1 + 8 + 8

	kindRecord = 'a' // a wire.Record
	kindHard   = 'b' // term, vote and commit, and then perhaps a holder's id and index
	kindEntry  = 'e' // term, type and data

	entryHeader = 8 + 1
)

var bigEndian = binary.BigEndian

// A name identifies a replica.
type name struct{ group, replica uint64 }

func (n name) key(kind byte) []byte {
	key := append(make([]byte, 0, kindAt+1+8), keyPrefix)
	return append(bigEndian.AppendUint64(bigEndian.AppendUint64(key, n.group), n.replica), kind)
}

func (n name) entryKey(index uint64) []byte { return bigEndian.AppendUint64(n.key(kindEntry), index) }

type hardState struct{ term, vote, commit uint64 }

// A fault is a panic that breaks one replica and spares the process.
type fault struct{ error }

func must(err error) {
	if err != nil {
		panic(fault{err})
	}
}

// catch runs f and returns the fault that it raised, if any.
func catch(f func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case fault:
			err = p.error
		default:
			panic(p)
		}
	}()
	f()
	return nil
}

func encode(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// readLogs reads every stored replica. Damage breaks only the replica that has it.
func readLogs(d disk, cache *budget) ([]*raftLog, error) {
	return readLogsIn(d, cache, []byte{keyPrefix}, []byte{keyPrefix + 1})
}

func readLogsIn(d disk, cache *budget, lower, upper []byte) ([]*raftLog, error) {
	var logs []*raftLog
	var l *raftLog
	err := d.scan(lower, upper, func(key, value []byte) error {
		if len(key) <= kindAt {
			return fmt.Errorf("key %q is not one of replication's", key)
		}
		if n := (name{bigEndian.Uint64(key[1:]), bigEndian.Uint64(key[9:])}); l == nil || l.name != n {
			l = newLog(d, cache, n)
			logs = append(logs, l)
		}
		if err := l.load(key[kindAt], key[kindAt+1:], value); err != nil {
			l.record.Broken = "its stored log is damaged: " + err.Error()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, l := range logs {
		if l.unloaded > 0 || l.hard.commit > l.last().index || l.record.Applied > l.hard.commit {
			l.record.Broken = "its stored log ends early"
		}
	}
	return logs, nil
}

func (l *raftLog) load(kind byte, rest, value []byte) error {
	switch {
	case kind == kindRecord:
		return proto.Unmarshal(value, l.record)
	case kind == kindHard && (len(value) == 24 || len(value) == 40):
		l.hard = hardState{bigEndian.Uint64(value), bigEndian.Uint64(value[8:]), bigEndian.Uint64(value[16:])}
		if len(value) == 40 {
			l.ahead = holder{id: bigEndian.Uint64(value[24:]), index: bigEndian.Uint64(value[32:])}
		}
	case kind == kindEntry && l.loadPiece(rest, value):
	default:
		return fmt.Errorf("unexpected item %c%x", kind, rest)
	}
	return nil
}

// putHard goes with every write, so the stored commit index covers whatever else is stored.
func (l *raftLog) putHard(b *pebble.Batch) {
	value := make([]byte, 0, 40)
	for _, n := range [...]uint64{l.hard.term, l.hard.vote, l.hard.commit} {
		value = bigEndian.AppendUint64(value, n)
	}
	if l.ahead.index > 0 {
		value = bigEndian.AppendUint64(bigEndian.AppendUint64(value, l.ahead.id), l.ahead.index)
	}
	must(b.Set(l.key(kindHard), value, nil))
}

func (l *raftLog) putRecord(b *pebble.Batch) {
	must(b.Set(l.key(kindRecord), encode(l.record), nil))
	l.putHard(b)
}

// erase deletes every key of the replica, whatever state it is in. Range deletions
// are avoided throughout, as thousands of them slow every read of the memtable.
func (l *raftLog) erase(b *pebble.Batch) {
	must(l.disk.scan(l.key(0), l.key(0xff), func(key, _ []byte) error { return b.Delete(key, nil) }))
}

// commit writes what fill puts in a batch. Pebble shares one sync among all the
// batches that wait at a time, which is how groups share syncs.
func commit(d disk, options *pebble.WriteOptions, fill func(*pebble.Batch)) {
	b := d.newBatch()
	defer b.Close()
	fill(b)
	must(d.commit(b, options))
}
