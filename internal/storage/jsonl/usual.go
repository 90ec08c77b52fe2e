package jsonl

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// unescapes gives the byte that a letter after a backslash stands for, or 0.
var unescapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// readUsual reads a pair as most programs write one, several times faster than the decoder: the table, key and value
// in that order, with no \u escapes. It reports false for any other line, good or bad, and leaves that to the decoder.
func (p *parser) readUsual(line []byte) bool {
	rest := line
	take := func(text string) (found bool) {
		if len(rest) > 0 && rest[0] == ' ' {
			rest = rest[1:]
		}
		if found = len(rest) >= len(text) && string(rest[:len(text)]) == text; found {
			rest = rest[len(text):]
		}
		return found
	}
	takeString := func(f *field) bool {
		if take(`"`) {
			f.data, rest = appendUnescaped(f.data[:0], rest)
			return rest != nil
		}
		return false
	}
	return take(`{"table":`) && takeString(&p.table) &&
		take(`,`) && take(`"key":`) && takeString(&p.key) &&
		take(`,`) && take(`"value":`) && takeString(&p.value) &&
		bytes.Equal(rest, []byte("}")) && utf8.Valid(line)
}

// appendUnescaped appends the text of a string, up to its closing quote, and returns what follows that.
// The rest is nil if the string is malformed or has a \u escape.
func appendUnescaped(dst, src []byte) (_, rest []byte) {
	n := len(dst)
	dst = slices.Grow(dst, len(src))[:n+len(src)]
	for i := 0; i < len(src); {
		if i+8 <= len(src) { // copy eight bytes, and keep those before the first special one
			word := binary.LittleEndian.Uint64(src[i:])
			binary.LittleEndian.PutUint64(dst[n:], word)
			marked := markEscapes(word)
			if marked == 0 {
				i, n = i+8, n+8
				continue
			}
			plain := bits.TrailingZeros64(marked) / 8
			i, n = i+plain, n+plain
		}
		switch b := src[i]; {
		case b == '"':
			return dst[:n], src[i+1:]
		case b == '\\' && i+1 < len(src) && unescapes[src[i+1]] != 0:
			dst[n], i, n = unescapes[src[i+1]], i+2, n+1
		case b == '\\' || b < ' ':
			return dst, nil
		default:
			dst[n], i, n = b, i+1, n+1
		}
	}
	return dst, nil
}
