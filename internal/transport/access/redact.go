package access

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Redact returns the reply to a call that needed a right, as the holder may see it. Keys and values travel only
// in fields of the type bytes, so one who may observe the cluster and not read its tables gets none of those.
func (g *Grant) Redact(right Right, reply any) any {
	message, ok := reply.(proto.Message)
	if !ok || right != Observe || g.Require(Read, "") == nil {
		return reply
	}
	message = proto.Clone(message)
	_ = protorange.Range(message.ProtoReflect(), func(at protopath.Values) error {
		if field := at.Index(-1).Step.FieldDescriptor(); field != nil && field.Kind() == protoreflect.BytesKind {
			at.Index(-2).Value.Message().Clear(field)
		}
		return nil
	})
	return message
}
