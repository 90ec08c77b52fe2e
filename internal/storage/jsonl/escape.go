package jsonl

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// escapes holds JSON's escape for each byte of text that needs one.
var escapes = func() (escapes [256]string) {
	for b := range byte(utf8.RuneSelf) {
		if quoted, _ := jsontext.AppendQuote(nil, []byte{b}); len(quoted) > len(`"b"`) {
			escapes[b] = string(quoted[1 : len(quoted)-1])
		}
	}
	return escapes
}()

// markEscapes sets the high bit of the first of eight bytes that needs an escape, and of none before it.
func markEscapes(word uint64) uint64 {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	// Each subtraction sets the high bit of the bytes that it looks for. A borrow can mark others, but only later ones.
	marked := (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)
	return marked &^ word & highBits
}

// nextEscape returns the index of the first byte that needs an escape, or len(text).
func nextEscape(text []byte) (i int) {
	for ; i+8 <= len(text); i += 8 {
		if marked := markEscapes(binary.LittleEndian.Uint64(text[i:])); marked != 0 {
			return i + bits.TrailingZeros64(marked)/8
		}
	}
	for i < len(text) && escapes[text[i]] == "" {
		i++
	}
	return i
}

// appendEscaped appends what stands between the quotes of a JSON string. text must be valid UTF-8.
func appendEscaped(dst, text []byte) []byte {
	for i := nextEscape(text); i < len(text); i = nextEscape(text) {
		dst, text = append(append(dst, text[:i]...), escapes[text[i]]...), text[i+1:]
	}
	return append(dst, text...)
}

// AppendString appends text as a JSON string. text must be valid UTF-8.
func AppendString(dst, text []byte) []byte {
	return append(appendEscaped(append(dst, '"'), text), '"')
}

// EscapeBytes returns how much longer JSON's escapes make data. What is not text is printed in base64, and has none.
func EscapeBytes(data []byte) (n int) {
	if !utf8.Valid(data) {
		return 0
	}
	for i := nextEscape(data); i < len(data); i = nextEscape(data) {
		n, data = n+len(escapes[data[i]])-1, data[i+1:]
	}
	return n
}
