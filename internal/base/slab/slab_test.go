package slab

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestSlicesShareNoBytes(t *testing.T) {
	for _, memory := range []Bytes{{}, Of(1000)} {
		random := rand.New(rand.NewPCG(1, 2))
		var made, want [][]byte
		for i := range 2000 {
			half := bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(15)))
			made, want = append(made, memory.Concat(half, half)), append(want, bytes.Repeat(half, 2))
		}
		for _, slice := range made {
			_ = append(slice, "more"...)
		}
		for i := range made {
			if !bytes.Equal(made[i], want[i]) {
				t.Fatalf("slice %d has changed", i)
			}
		}
	}
}

func TestManySmallThingsTakeFewAllocations(t *testing.T) {
	const count = 10_000
	made := make([]*[]byte, count)
	allocations := testing.AllocsPerRun(1, func() {
		var memory Bytes
		var values Values[[]byte]
		for i := range made {
			made[i] = values.New()
			*made[i] = memory.Concat([]byte{byte(i), byte(i >> 8)})
		}
	})
	for i, value := range made {
		if !bytes.Equal(*value, []byte{byte(i), byte(i >> 8)}) {
			t.Fatalf("value %d is %v", i, *value)
		}
	}
	if allocations > count/100 {
		t.Errorf("%v allocations", allocations)
	}
}
