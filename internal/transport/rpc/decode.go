package rpc

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/protoshare"
	"github.com/longshore-db/longshore/internal/base/slab"
)

// decodeRequest is proto.Unmarshal, but the request may keep parts of data.
func decodeRequest(data []byte, request proto.Message) error {
	many, ok := request.(*api.WriteManyRequest)
	if !ok {
		return protoshare.Unmarshal(data, request)
	}
	writes, others, usual := splitWrites(data)
	if !usual {
		return proto.Unmarshal(data, request)
	}
	err := proto.Unmarshal(others, many)
	many.Writes = writes
	return err
}

// The fields of api.WriteManyRequest and api.Write.
const (
	writesField = 2

	keyField, valueField, deleteField = 1, 2, 3
)

// splitWrites decodes the writes of an api.WriteManyRequest, and returns its other fields as they are. The library would allocate three
// times for each write. Whatever is unusual, such as a field of a later release, is left to it.
func splitWrites(data []byte) (writes []*api.Write, others []byte, usual bool) {
	var messages slab.Values[api.Write]
	for len(data) > 0 {
		number, encoding, tag := protowire.ConsumeTag(data)
		if tag < 0 {
			return nil, nil, false
		}
		size := protowire.ConsumeFieldValue(number, encoding, data[tag:])
		if size < 0 {
			return nil, nil, false
		}
		if number != writesField || encoding != protowire.BytesType {
			others, data = append(others, data[:tag+size]...), data[tag+size:]
			continue
		}
		w := messages.New()
		if content, _ := protowire.ConsumeBytes(data[tag:]); !decodeWrite(content, w) {
			return nil, nil, false
		}
		writes, data = append(writes, w), data[tag+size:]
	}
	return writes, others, true
}

func decodeWrite(data []byte, w *api.Write) (usual bool) {
	for len(data) > 0 {
		size := -1
		switch uint64(data[0]) {
		case protowire.EncodeTag(keyField, protowire.BytesType):
			w.Key, size = protowire.ConsumeBytes(data[1:])
		case protowire.EncodeTag(valueField, protowire.BytesType):
			w.Value, size = protowire.ConsumeBytes(data[1:])
		case protowire.EncodeTag(deleteField, protowire.VarintType):
			var flag uint64
			flag, size = protowire.ConsumeVarint(data[1:])
			w.Delete = flag != 0
		}
		if size < 0 {
			return false
		}
		data = data[1+size:]
	}
	w.Key, w.Value = slices.Clip(w.Key), slices.Clip(w.Value)
	return true
}
