package records

import "bytes"

// These functions take JSON that has been validated, and so need only find its strings and brackets.

// stringEnd returns the length of the string with which text begins.
func stringEnd(text []byte) int {
	for end := 1; ; {
		end += bytes.IndexByte(text[end:], '"') + 1
		start := end - 1 // of the backslashes before that quote
		for text[start-1] == '\\' {
			start--
		}
		if (end-1-start)%2 == 0 {
			return end
		}
	}
}

// appendCompact appends JSON as it is written, but for white space outside its strings.
func appendCompact(dst, text []byte) []byte {
	var copied int
	for i := 0; i < len(text); {
		switch b := text[i]; {
		case b == '"':
			i += stringEnd(text[i:])
		case b <= ' ':
			dst, i = append(dst, text[copied:i]...), i+1
			copied = i
		default:
			i++
		}
	}
	return append(dst, text[copied:]...)
}

// valueEnd returns the length of the value with which the rest of a compact object begins.
func valueEnd(text []byte) int {
	for i, depth := 0, 0; ; i++ {
		switch text[i] {
		case '"':
			i += stringEnd(text[i:]) - 1
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return i
			}
		case ',':
			if depth == 0 {
				return i
			}
		}
	}
}
