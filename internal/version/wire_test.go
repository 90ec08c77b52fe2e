package version

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/longshore-db/longshore/internal/pb"
)

// fill sets a few of a message's fields at random. Some of its enums get a value that does not exist.
func fill(m protoreflect.Message, random *rand.Rand, depth int) {
	value := func(field protoreflect.FieldDescriptor, blank protoreflect.Value) protoreflect.Value {
		switch field.Kind() {
		case protoreflect.MessageKind:
			fill(blank.Message(), random, depth+1)
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(protoreflect.EnumNumber(random.IntN(field.Enum().Values().Len() + 1)))
		case protoreflect.BoolKind:
			return protoreflect.ValueOfBool(true)
		case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
			return protoreflect.ValueOfUint64(random.Uint64())
		case protoreflect.Int64Kind:
			return protoreflect.ValueOfInt64(random.Int64())
		case protoreflect.StringKind:
			return protoreflect.ValueOfString("text")
		}
		return blank
	}
	fields := m.Descriptor().Fields()
	for range min(fields.Len(), 3, 6-depth) {
		switch field := fields.Get(random.IntN(fields.Len())); {
		case field.IsMap():
			all := m.Mutable(field).Map()
			all.Set(field.MapKey().Default().MapKey(), value(field.MapValue(), all.NewValue()))
		case field.IsList():
			all := m.Mutable(field).List()
			all.Append(value(field, all.NewElement()))
		default:
			m.Set(field, value(field, m.NewField(field)))
		}
	}
}

func TestTheScanOfAnEntryPassesNothingLater(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var known, passed, later int
	for try := range 40_000 {
		m := []proto.Message{&pb.Command{}, &pb.ShardCommand{}}[try%2]
		fill(m.ProtoReflect(), random, 0)
		entry, err := proto.Marshal(m)
		if err == nil && len(entry) > 0 && try%3 == 0 {
			entry[random.IntN(len(entry))] ^= 1 << random.IntN(8)
			err = proto.Unmarshal(entry, m)
		}
		for version := Oldest; err == nil && version <= Newest; version++ {
			switch what, plain := findLater(m.ProtoReflect(), version), plainlyKnown(entry, m.ProtoReflect().Descriptor(), version); {
			case plain && what != "":
				t.Fatalf("version %d passed %v, but lacks its %s", version, m, what)
			case plain:
				known, passed = known+1, passed+1
			case what == "":
				known++
			default:
				later++
			}
		}
	}
	if later < known/20 || passed < known*95/100 {
		t.Errorf("the scan passed %d of %d known entries, and %d had something later", passed, known, later)
	}
}
