package squeeze

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestAnEntryComesBackAndItsStartTellsItsSize(t *testing.T) {
	for _, test := range []struct {
		size, noise int
		shrinks     bool
	}{{0, 0, false}, {200, 0, true}, {1 << 20, 1 << 19, true}, {1 << 20, 7 << 17, false}, {largest, 0, true}, {largest + 1, 0, false}} {
		entry := make([]byte, test.size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(entry[:test.noise]) // never fails
		short := Compress(entry)
		back, err := Expand(short)
		if err != nil || !bytes.Equal(back, entry) || len(short) < len(entry) != test.shrinks {
			t.Errorf("%+v became %d bytes, and then %d: %v", test, len(short), len(back), err)
		}
		if saved := Saved(short[:min(len(short), 16)]); saved != len(entry)-len(short) {
			t.Errorf("%+v became %d bytes, which is said to save %d", test, len(short), saved)
		}
	}
}

func TestAMalformedEntryIsRefused(t *testing.T) {
	whole := Compress(bytes.Repeat([]byte("pair"), 100))
	bad := [][]byte{append(slices.Clone(whole), 0), protowire.AppendBytes(slices.Clone(tag), s2.Encode(nil, make([]byte, largest+1)))}
	for end := len(tag); end < len(whole); end++ {
		bad = append(bad, whole[:end])
	}
	for _, entry := range bad {
		if _, err := Expand(entry); err == nil || Saved(entry) < 0 || Saved(entry) > largest {
			t.Errorf("%.20x is said to save %d bytes: %v", entry, Saved(entry), err)
		}
	}
}
