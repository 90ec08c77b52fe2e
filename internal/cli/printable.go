package cli

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// printable escapes what a terminal would act on and not show: control characters, changes of
// direction, and bytes that are not UTF-8.
func printable(text string) string {
	return string(appendPrintable(nil, []byte(text)))
}

func appendPrintable(out, text []byte) []byte {
	for len(text) > 0 {
		size := plainPrefix(text)
		if out, text = append(out, text[:size]...), text[size:]; len(text) == 0 {
			break
		}
		r, size := utf8.DecodeRune(text)
		switch {
		case size == 1:
			out = append(out, byteEscapes[text[0]]...)
		case unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			out = append(out, escape(text[:size])...)
		default:
			out = append(out, text[:size]...)
		}
		text = text[size:]
	}
	return out
}

func escape(text []byte) string {
	quoted := strconv.QuoteToASCII(string(text))
	return quoted[1 : len(quoted)-1]
}

var byteEscapes = func() (escapes [256]string) {
	for b := range escapes {
		escapes[b] = escape([]byte{byte(b)})
	}
	return escapes
}()

// plainPrefix returns how many of the first bytes are printable ASCII. It tests eight at a time.
func plainPrefix(text []byte) (n int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(text); n += 8 {
		// This sets the high bit of each byte below a space or above a tilde. A carry can mark others, but only later ones.
		word := binary.LittleEndian.Uint64(text[n:])
		if marked := ((word - ' '*ones) | (word + ones)) & highBits; marked != 0 {
			return n + bits.TrailingZeros64(marked)/8
		}
	}
	for n < len(text) && ' ' <= text[n] && text[n] <= '~' {
		n++
	}
	return n
}
