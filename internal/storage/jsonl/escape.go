package jsonl

import (
	"encoding/binary"
	"math/bits"
	"slices"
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

const ones, highBits = 0x0101010101010101, 0x8080808080808080

// markEscapes sets the high bit of the first of eight bytes that needs an escape, and of none before it.
func markEscapes(word uint64) uint64 {
	// Each subtraction sets the high bit of the bytes that it looks for. A borrow can mark others, but only later ones.
	// Changing one bit swaps the quote with the space, which puts it next to the control characters.
	marked := ((word ^ ('"'^' ')*ones) - (' '+1)*ones) | ((word ^ '\\'*ones) - ones)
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

// appendText appends what stands between the quotes of a JSON string, and reports whether data is UTF-8. If not, the result is of no use.
func appendText(dst, data []byte) (_ []byte, isText bool) { return appendEscaped(dst, data, highBits) }

// appendEscaped copies and examines ASCII in one pass, eight bytes at a time, and may write to dst's spare capacity.
// unchecked is highBits until the rest of data is known to be UTF-8, and then 0.
func appendEscaped(dst, data []byte, unchecked uint64) (_ []byte, isText bool) {
	for len(data) > 0 {
		if cap(dst)-len(dst) < len(data) {
			if unchecked != 0 && !utf8.Valid(data) {
				return dst, false
			}
			dst, unchecked = slices.Grow(dst, len(data)), 0
		}
		n := copyPlain(dst[len(dst):][:len(data)], data, unchecked)
		if dst, data = dst[:len(dst)+n], data[n:]; len(data) == 0 {
			break
		}
		if data[0] < utf8.RuneSelf {
			dst, data = append(dst, escapes[data[0]]...), data[1:]
		} else if unchecked = 0; !utf8.Valid(data) {
			return dst, false
		}
	}
	return dst, true
}

// copyPlain copies src up to the first byte that needs an escape or has a bit of stop, and returns that byte's index. It may copy a few more.
func copyPlain(dst, src []byte, stop uint64) int {
	last := len(src) - 8
	if last < 0 {
		for i, b := range src {
			if dst[i] = b; escapes[b] != "" || b&byte(stop) != 0 {
				return i
			}
		}
		return len(src)
	}
	dst = dst[:len(src)]
	for i := 0; i < last; i += 8 {
		word := binary.LittleEndian.Uint64(src[i : i+8 : len(src)])
		binary.LittleEndian.PutUint64(dst[i:i+8:len(src)], word)
		if marked := markEscapes(word) | word&stop; marked != 0 {
			return i + bits.TrailingZeros64(marked)/8
		}
	}
	word := binary.LittleEndian.Uint64(src[last:]) // which may overlap the one before
	binary.LittleEndian.PutUint64(dst[last:], word)
	return last + bits.TrailingZeros64(markEscapes(word)|word&stop)/8
}

// AppendString appends text as a JSON string. text must be valid UTF-8.
func AppendString(dst, text []byte) []byte {
	dst, _ = appendEscaped(append(dst, '"'), text, 0)
	return append(dst, '"')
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
