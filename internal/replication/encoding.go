package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file encodes envelopes for a link without copying large entries, which a leader would otherwise hold
// twice more for each follower. Fields may come in any order, so each message's large field is written last.

const (
	raftField    = 5 // of wire.Envelope
	entriesField = 7 // of raftpb.Message
	dataField    = 4 // of raftpb.Entry
)

// parts are bytes in several slices, some of which belong to the log and must not be changed.
type parts [][]byte

func (p parts) size() (size int) {
	for _, part := range p {
		size += len(part)
	}
	return size
}

// cut returns the first size bytes, which it copies only if they are in several slices, and the rest. It changes p.
func (p parts) cut(size int) (first []byte, rest parts) {
	for len(first) < size {
		taken := p[0][:min(size-len(first), len(p[0]))]
		if len(taken) == size {
			first = taken
		} else {
			first = append(slices.Grow(first, size-len(first)), taken...)
		}
		if p[0] = p[0][len(taken):]; len(p[0]) == 0 {
			p[0], p = nil, p[1:]
		}
	}
	return first, p
}

// encodeEntries returns what to append to an encoded raftpb.Message for it to have entries.
func encodeEntries(entries []*raftpb.Entry) (encoded parts) {
	var part []byte
	for _, e := range entries {
		part = appendFieldStart(part, entriesField, proto.Size(e))
		if len(e.Data) < frameBytes {
			part = appendEncoded(part, e)
			continue
		}
		part = appendEncoded(part, &raftpb.Entry{Term: e.Term, Index: e.Index, Type: e.Type})
		encoded, part = append(encoded, appendFieldStart(part, dataField, len(e.Data)), e.Data), nil
	}
	if part != nil {
		encoded = append(encoded, part)
	}
	return encoded
}

// encodeEnvelope returns what goes on a link before so many bytes from encodeEntries, which complete e.Raft.
func encodeEnvelope(e *wire.Envelope, entryBytes int) []byte {
	const lengths = 16 // the room for those of the envelope and of its message
	message := e.Raft
	e.Raft = nil
	defer func() { e.Raft = message }()
	size, messageSize := proto.Size(e), len(message)+entryBytes
	data := make([]byte, 0, lengths+size+len(message))
	if messageSize == 0 {
		return appendEncoded(protowire.AppendVarint(data, uint64(size)), e)
	}
	size += protowire.SizeTag(raftField) + protowire.SizeBytes(messageSize)
	data = appendEncoded(protowire.AppendVarint(data, uint64(size)), e)
	return append(appendFieldStart(data, raftField, messageSize), message...)
}

func appendFieldStart(data []byte, field protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.BytesType), uint64(size))
}

func appendEncoded(data []byte, m proto.Message) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend(data, m)
	must(err)
	return data
}
