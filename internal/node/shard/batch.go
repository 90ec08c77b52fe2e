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
	// Fence says that the shard refuses the table's lower versions from this batch on. So a patch that arrives late cannot undo
	// the next patch or a client's write, which both have higher versions, and nobody has to visit the shard to prevent that.
	Fence bool
	// Patch says that the writes bring a hidden or closed table to a recovery point, and are no client's.
	Patch bool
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
	return Batch{Writes: last, Version: version}
}

// AdmitBatch is Admit for all the keys of a batch.
func (s *State) AdmitBatch(b Batch) error {
	if err := s.Admit(b.Writes[0].Key, b.Version); err != nil || len(b.Writes) == 1 {
		return err
	}
	return s.Admit(b.Writes[len(b.Writes)-1].Key, b.Version)
}

// Outranks reports whether a batch has a higher version than its table's fence.
func (s *State) Outranks(b Batch) bool { return b.Version > s.fences.at(b.Table()) }

// After returns the state that follows a batch which s admits. That is s itself, unless the batch raises a fence.
func (s *State) After(b Batch) *State {
	if !b.Fence || !s.Outranks(b) {
		return s
	}
	next := *s
	if next.fences = s.fences.raiseOne(b.Table(), b.Version); b.Patch {
		next.patched = max(s.patched, b.Version)
	}
	return &next
}

// Table returns the id of the batch's table.
func (b Batch) Table() uint64 {
	table, _ := keys.Decode(b.Writes[0].Key)
	return table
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
	if w := b.Writes[0]; len(b.Writes) == 1 && !b.Fence && !b.Patch {
		return &pb.ShardCommand{Command: &pb.ShardCommand_Write{Write: b.message(w)}}
	}
	return &pb.ShardCommand{Command: &pb.ShardCommand_Batch{Batch: b.Pack()}}
}

// IsBulk reports whether a command is a large batch of many writes. Pairs of one table have much in common, even where each value is compressed.
func IsBulk(command *pb.ShardCommand) bool {
	const leastWrites, leastBytes = 32, 16 << 10
	batch := command.GetBatch()
	return len(batch.GetLengths()) >= 2*leastWrites && len(batch.GetData()) >= leastBytes
}

// Pack returns b as one message.
func (b Batch) Pack() *pb.ShardBatch {
	packed := &pb.ShardBatch{Version: b.Version, Fence: b.Fence, Patch: b.Patch, Data: make([]byte, 0, b.Size()), Lengths: make([]uint32, 2*len(b.Writes))}
	for i, w := range b.Writes {
		packed.Data, packed.Lengths[2*i] = append(packed.Data, w.Key...), uint32(len(w.Key))
		if !w.Delete {
			packed.Data, packed.Lengths[2*i+1] = append(packed.Data, w.Value...), uint32(len(w.Value))+1
		}
	}
	return packed
}

func (b Batch) message(w keys.Write) *pb.ShardWrite {
	return &pb.ShardWrite{Key: w.Key, Value: w.Value, Delete: w.Delete, Version: b.Version}
}

// BatchOf returns the writes of a command from DecodeCommand, which share its memory, or false if it has none.
func BatchOf(command *pb.ShardCommand) (Batch, bool) {
	switch c := command.GetCommand().(type) {
	case *pb.ShardCommand_Write:
		return Batch{Writes: []keys.Write{{Key: c.Write.Key, Value: c.Write.Value, Delete: c.Write.Delete}}, Version: c.Write.Version}, true
	case *pb.ShardCommand_Batch:
		return unpackBatch(c.Batch), true
	}
	return Batch{}, false
}

// Unpack undoes [Batch.Pack]. The writes share the message's memory.
func Unpack(packed *pb.ShardBatch) (Batch, error) {
	if err := checkBatch(packed); err != nil {
		return Batch{}, err
	}
	return unpackBatch(packed), nil
}

func unpackBatch(packed *pb.ShardBatch) Batch {
	data, lengths := packed.Data, packed.Lengths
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
	return Batch{writes, packed.Version, packed.Fence, packed.Patch}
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
