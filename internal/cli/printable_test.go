package cli

import (
	"bytes"
	"slices"
	"testing"
)

func TestAPlainPrefixEndsAtTheFirstOtherByte(t *testing.T) {
	for pair := range 1 << 16 {
		text := append(bytes.Repeat([]byte("a"), pair%19), byte(pair), byte(pair>>8), 'a', 'a', 'a', 'a', 0)
		if got, want := plainPrefix(text), slices.IndexFunc(text, func(b byte) bool { return b < ' ' || b > '~' }); got != want {
			t.Fatalf("%q has a prefix of %d, want %d", text, got, want)
		}
	}
}
