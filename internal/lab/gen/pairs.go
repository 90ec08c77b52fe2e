package gen

import (
	"encoding/binary"
	"encoding/hex"
	"iter"
)

// Every table has the same keys, and values of its own, so data that lands in
// the wrong table cannot pass for right.
const (
	keySize       = len("key-") + 12
	minValue      = 100
	maxValue      = 300
	meanPairBytes = keySize + (minValue+maxValue)/2
)

// A value reads like a record: fields of 16 random characters between labels.
// That makes a large file half the size of its keys and values. The labels come
// often because snappy stops looking for matches in long random stretches.
var labels = [...]string{
	"; consignment tracking number: ",
	"; warehouse of first departure: ",
	"; customs declaration entry: ",
	"; ocean carrier's booking code: ",
}

func pairRange(tableSeed uint64, start, end int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		key, value := make([]byte, 0, keySize), make([]byte, 0, 2*maxValue)
		for i := start; i < end; i++ {
			if !yield(appendKey(key, i), appendValue(value, tableSeed, i)) {
				return
			}
		}
	}
}

func appendKey(dst []byte, i int64) []byte {
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], uint64(i))
	return hex.AppendEncode(append(dst, "key-"...), number[2:])
}

func appendValue(dst []byte, tableSeed uint64, i int64) []byte {
	const printable = 0x3f3f3f3f3f3f3f3f // as a mask and then an offset: "?" to "~"
	state := mix(tableSeed + uint64(i))
	size := minValue + int(state%(maxValue-minValue+1))
	end := len(dst) + size
	for n := uint64(0); len(dst) < end; n++ {
		dst = binary.LittleEndian.AppendUint64(dst, mix(state+2*n)&printable+printable)
		dst = binary.LittleEndian.AppendUint64(dst, mix(state+2*n+1)&printable+printable)
		dst = append(dst, labels[n%uint64(len(labels))]...)
	}
	return dst[:end]
}

// mix is one step of SplitMix64. It lets any pair be made without those before it.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
