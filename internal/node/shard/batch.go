package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// A Batch is the writes of one log entry. There is at least one, all are to one table, and their keys strictly rise.
type Batch struct {
	Writes []keys.Write
	// Version is that of the table when its name was looked up.
	Version uint64
}

// NewBatch returns the batch that does what writes would do in turn. It reorders and keeps the slice.
func NewBatch(writes []keys.Write, version uint64) Batch {
	byKey := func(a, b keys.Write) int { return bytes.Compare(a.Key, b.Key) }
	if !slices.IsSortedFunc(writes, byKey) {
		slices.SortStableFunc(writes, byKey)
	}
	last := writes[:0]
	for i, w := range writes {
		if i+1 == len(writes) || !bytes.Equal(w.Key, writes[i+1].Key) {
			last = append(last, w)
		}
	}
	return Batch{last, version}
}

// AdmitBatch is Admit for all the keys of a batch.
func (s *State) AdmitBatch(b Batch) error {
	if err := s.Admit(b.Writes[0].Key, b.Version); err != nil || len(b.Writes) == 1 {
		return err
	}
	return s.Admit(b.Writes[len(b.Writes)-1].Key, b.Version)
}

// Size returns the bytes of the keys and values.
func (b Batch) Size() (size int) {
	for _, w := range b.Writes {
		size += len(w.Key) + len(w.Value)
	}
	return size
}

// Command returns the log's form of b.
func (b Batch) Command() *pb.ShardCommand {
	if w := b.Writes[0]; len(b.Writes) == 1 {
		return &pb.ShardCommand{Command: &pb.ShardCommand_Write{Write: b.message(w)}}
	}
	packed := &pb.ShardBatch{Version: b.Version, Data: make([]byte, 0, b.Size()), Lengths: make([]uint32, 2*len(b.Writes))}
	for i, w := range b.Writes {
		packed.Data, packed.Lengths[2*i] = append(packed.Data, w.Key...), uint32(len(w.Key))
		if !w.Delete {
			packed.Data, packed.Lengths[2*i+1] = append(packed.Data, w.Value...), uint32(len(w.Value))+1
		}
	}
	return &pb.ShardCommand{Command: &pb.ShardCommand_Batch{Batch: packed}}
}

func (b Batch) message(w keys.Write) *pb.ShardWrite {
	return &pb.ShardWrite{Key: w.Key, Value: w.Value, Delete: w.Delete, Version: b.Version}
}

// BatchOf returns the writes of a command from DecodeCommand, which share its memory, or false if it has none.
func BatchOf(command *pb.ShardCommand) (Batch, bool) {
	switch c := command.GetCommand().(type) {
	case *pb.ShardCommand_Write:
		return Batch{[]keys.Write{{Key: c.Write.Key, Value: c.Write.Value, Delete: c.Write.Delete}}, c.Write.Version}, true
	case *pb.ShardCommand_Batch:
		data, lengths := c.Batch.Data, c.Batch.Lengths
		take := func(n uint32) (taken []byte) {
			taken, data = data[:n:n], data[n:]
			return taken
		}
		writes := make([]keys.Write, len(lengths)/2)
		for i := range writes {
			w := &writes[i]
			if w.Key, w.Delete = take(lengths[2*i]), lengths[2*i+1] == 0; !w.Delete {
				w.Value = take(lengths[2*i+1] - 1)
			}
		}
		return Batch{writes, c.Batch.Version}, true
	}
	return Batch{}, false
}

var errMalformedBatch = errors.New("a batch's lengths do not fit its data")

func checkBatch(packed *pb.ShardBatch) error {
	size := 0
	for pair := range slices.Chunk(packed.Lengths, 2) {
		if len(pair) < 2 || pair[0] < keys.PrefixLen {
			return errMalformedBatch
		}
		size += int(pair[0]) + int(max(pair[1], 1)-1)
	}
	if size == 0 || size != len(packed.Data) {
		return errMalformedBatch
	}
	return nil
}
