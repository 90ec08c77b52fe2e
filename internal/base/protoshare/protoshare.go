// Package protoshare decodes protocol buffers without copying their large fields. A client's write reaches a follower
// inside four messages, and the library would copy it out of each.
package protoshare

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// Smaller fields are copied, which is quicker, and keeps a few bytes from holding on to a large buffer.
	leastShared = 16 << 10
	// Messages that are nested more deeply are left to the library, which bounds the depth.
	deepest = 4
)

// Unmarshal is [proto.Unmarshal], but large bytes fields of m may be parts of data. Neither may be changed afterwards.
func Unmarshal(data []byte, m proto.Message) error {
	if len(data) < leastShared {
		return proto.Unmarshal(data, m)
	}
	proto.Reset(m)
	return merge(data, m.ProtoReflect(), deepest)
}

// merge takes large fields itself, and has the library decode the runs of others between them.
func merge(data []byte, m protoreflect.Message, depth int) error {
	library := proto.UnmarshalOptions{Merge: true}
	for run := 0; depth > 0 && len(data)-run >= leastShared; {
		number, encoding, size := protowire.ConsumeField(data[run:])
		if size < 0 {
			break
		}
		field := m.Descriptor().Fields().ByNumber(number)
		if size < leastShared || encoding != protowire.BytesType || !sharable(field) {
			run += size
			continue
		}
		if err := library.Unmarshal(data[:run], m.Interface()); err != nil {
			return err
		}
		_, _, tag := protowire.ConsumeTag(data[run:])
		content, _ := protowire.ConsumeBytes(data[run+tag:])
		if err := take(slices.Clip(content), m, field, depth); err != nil {
			return err
		}
		data, run = data[run+size:], 0
	}
	return library.Unmarshal(data, m.Interface())
}

func sharable(field protoreflect.FieldDescriptor) bool {
	return field != nil && !field.IsMap() && (field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.MessageKind)
}

func take(content []byte, m protoreflect.Message, field protoreflect.FieldDescriptor, depth int) error {
	switch isMessage := field.Kind() == protoreflect.MessageKind; {
	case isMessage && field.IsList():
		return merge(content, m.Mutable(field).List().AppendMutable().Message(), depth-1)
	case isMessage:
		return merge(content, m.Mutable(field).Message(), depth-1)
	case field.IsList():
		m.Mutable(field).List().Append(protoreflect.ValueOfBytes(content))
	default:
		m.Set(field, protoreflect.ValueOfBytes(content))
	}
	return nil
}
