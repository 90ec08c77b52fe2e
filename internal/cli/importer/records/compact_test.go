package records

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"testing"
)

func TestObjectsAreCompactedAndSplitAsEncodingJSONDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	word := func() (s string) {
		for range random.IntN(4) {
			s += string("\\\" ,:{}[]a\n"[random.IntN(11)])
		}
		return s
	}
	var object func(depth int) map[string]any
	object = func(depth int) map[string]any {
		fields := map[string]any{}
		for range random.IntN(depth + 1) {
			fields[word()] = []any{word(), 1.5, nil, []any{word(), object(depth - 1)}, object(depth - 1)}[random.IntN(5)]
		}
		return fields
	}
	for range 1000 {
		value := object(3)
		text, _ := json.MarshalIndent(value, "\r", "\t")
		want, _ := json.Marshal(value)
		if got := appendCompact(nil, text); !bytes.Equal(got, want) {
			t.Fatalf("%s became %s", want, got)
		}
		fields := new(objectParser).split(want)
		for name, inner := range value {
			if part, _ := json.Marshal(inner); len(fields) != len(value) || !bytes.Equal(valueIn(fields, name), part) {
				t.Fatalf("%s has the fields %v", want, fields)
			}
		}
	}
}
