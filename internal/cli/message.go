package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/longshore-db/longshore/api"
)

// object is a JSON object that keeps its members in order.
type object []member

type member struct {
	name  string
	value any
}

func (o object) MarshalJSON() ([]byte, error) {
	out := bytes.NewBufferString("{")
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	for i, m := range o {
		if i > 0 {
			out.WriteByte(',')
		}
		fmt.Fprintf(out, "%q:", m.name)
		if err := encoder.Encode(m.value); err != nil {
			return nil, err
		}
	}
	return append(out.Bytes(), '}'), nil
}

// objectOf returns every field of a message under its name in the protocol. Unlike protojson, it
// keeps counts as numbers. A fixed64 is a checksum, which a double would round, and becomes hex.
func objectOf(message proto.Message) object {
	m := message.ProtoReflect()
	fields := m.Descriptor().Fields()
	o := make(object, fields.Len())
	for i := range o {
		field := fields.Get(i)
		o[i].name = string(field.Name())
		if !field.IsList() {
			o[i].value = jsonValue(field, m.Get(field))
			continue
		}
		list := m.Get(field).List()
		values := make([]any, list.Len())
		for j := range values {
			values[j] = jsonValue(field, list.Get(j))
		}
		o[i].value = values
	}
	return o
}

func jsonValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		if !value.Message().IsValid() {
			return nil
		}
		return objectOf(value.Message().Interface())
	case protoreflect.EnumKind:
		if field.Enum() == api.Preference(0).Descriptor() {
			return preferenceNames[api.Preference(value.Enum())]
		}
	case protoreflect.Fixed64Kind:
		return fmt.Sprintf("%016x", value.Uint())
	case protoreflect.DoubleKind:
		if math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0) {
			return nil
		}
	}
	return value.Interface()
}
