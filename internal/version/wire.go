package version

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// findLater goes through a message by reflection, which takes longer than decoding it. So each entry's bytes are
// scanned first. Nearly all plainly have nothing that the version lacks, and findLater judges only the others.

// A wireRule says which fields an encoded message may have at some version. It is indexed by their numbers.
type wireRule []fieldRule

type fieldRule struct {
	types   uint8     // a bit for each wire type that it may have
	message *wireRule // of its value, if that is a message
	values  uint64    // if it is an enum, a bit for each of the first values that is allowed; otherwise zero
}

type ruleKey struct {
	message protoreflect.MessageDescriptor
	version uint32
}

var wireRules sync.Map // of *wireRule, by ruleKey

// plainlyKnown reports whether an encoded message is sure to have only what a cluster version has.
func plainlyKnown(encoded []byte, message protoreflect.MessageDescriptor, version uint32) bool {
	key := ruleKey{message, version}
	rule, ok := wireRules.Load(key)
	if !ok {
		rule, _ = wireRules.LoadOrStore(key, ruleFor(message, version, map[protoreflect.MessageDescriptor]*wireRule{}))
	}
	return rule.(*wireRule).allows(encoded)
}

func ruleFor(message protoreflect.MessageDescriptor, version uint32, made map[protoreflect.MessageDescriptor]*wireRule) *wireRule {
	const mostFields = 1024
	if made[message] != nil {
		return made[message]
	}
	rule := new(wireRule)
	made[message] = rule
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		number, f := int(field.Number()), fieldRule{types: 1 << wireType(field.Kind())}
		if number >= mostFields || isLater(field, version) {
			continue
		}
		switch enum := field.Enum(); {
		case field.Message() != nil:
			f.message = ruleFor(field.Message(), version, made)
		case enum != nil:
			if f.values = valuesAt(enum, version); f.values == 0 {
				continue
			}
		case field.IsList():
			f.types |= 1 << protowire.BytesType // packed
		}
		*rule = append(*rule, make(wireRule, max(0, number+1-len(*rule)))...)
		(*rule)[number] = f
	}
	return rule
}

func valuesAt(enum protoreflect.EnumDescriptor, version uint32) (values uint64) {
	for number := range protoreflect.EnumNumber(64) {
		if value := enum.Values().ByNumber(number); value != nil && !isLater(value, version) {
			values |= 1 << number
		}
	}
	return values
}

func wireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

func (r wireRule) allows(encoded []byte) bool {
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeTag(encoded)
		if size < 0 || int(number) >= len(r) || r[number].types&(1<<kind) == 0 {
			return false
		}
		encoded = encoded[size:]
		ok := true
		switch f := &r[number]; {
		case f.message != nil:
			var inner []byte
			inner, size = protowire.ConsumeBytes(encoded)
			ok = f.message.allows(inner)
		case f.values != 0:
			var value uint64
			value, size = protowire.ConsumeVarint(encoded)
			ok = f.values>>value&1 != 0
		default:
			size = protowire.ConsumeFieldValue(number, kind, encoded)
		}
		if !ok || size < 0 {
			return false
		}
		encoded = encoded[size:]
	}
	return true
}
