package pb

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// setAll gives every field of m, and of the messages in it, the next value from count. It changes those messages in place.
func setAll(m protoreflect.Message, count *uint64, truth func() bool) {
	scalar := func(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
		*count++
		switch n := *count; zero.Interface().(type) {
		case bool:
			return protoreflect.ValueOf(truth())
		case protoreflect.EnumNumber:
			return protoreflect.ValueOf(protoreflect.EnumNumber(n))
		case int32:
			return protoreflect.ValueOf(int32(n))
		case int64:
			return protoreflect.ValueOf(int64(n))
		case uint32:
			return protoreflect.ValueOf(uint32(n))
		case uint64:
			return protoreflect.ValueOf(n)
		case string:
			return protoreflect.ValueOf(string(rune('a' + n%26)))
		case []byte:
			return protoreflect.ValueOf([]byte{byte(n)})
		}
		panic("no value for " + field.FullName())
	}
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.IsMap(): // only in messages that are copied by proto.CloneOf
		case field.IsList():
			for list, j := m.Mutable(field).List(), 0; j <= usualReplicas; j++ {
				if j == list.Len() {
					list.Append(list.NewElement())
				}
				if field.Message() != nil {
					setAll(list.Get(j).Message(), count, truth)
				} else {
					list.Set(j, scalar(field, list.Get(j)))
				}
			}
		case field.Message() != nil:
			setAll(m.Mutable(field).Message(), count, truth)
		default:
			m.Set(field, scalar(field, m.Get(field)))
		}
	}
}

// If this fails after a change to a .proto file, add the new field to Shard.Clone or TableRecord.Clone.
func TestACloneHasEveryFieldAndSharesNoMessage(t *testing.T) {
	checkClone(t, &Shard{}, (*Shard).Clone)
	checkClone(t, &TableRecord{}, (*TableRecord).Clone)
}

func checkClone[M proto.Message](t *testing.T, blank M, clone func(M) M) {
	for period := range uint64(8) { // so that no two flags are always alike
		var count uint64
		truth := func() bool { return count%(period+1) == 0 }
		s := proto.CloneOf(blank)
		setAll(s.ProtoReflect(), &count, truth)
		want, c := proto.CloneOf(s), clone(s)
		if !proto.Equal(c, want) {
			t.Fatalf("the clone is %v, want %v", c, want)
		}
		if setAll(c.ProtoReflect(), &count, truth); !proto.Equal(s, want) {
			t.Fatal("changing the clone has changed the original")
		}
	}
}
