package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

// An Encoding is how the input's text was saved.
type Encoding struct{ utf16 bool }

// Decode returns the text of in, converted to UTF-8 if it begins with UTF-16's byte-order mark.
// Every part of the text must then pass [Encoding.Check]. Compressed input is a [*LineError].
func Decode(in io.Reader) (*bufio.Reader, Encoding, error) {
	text := bufio.NewReaderSize(in, 64<<10)
	mark, err := text.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, Encoding{}, err
	}
	switch string(mark) {
	case "\x1f\x8b", "\x28\xb5": // the first bytes of gzip and of Zstandard, with which no text begins
		return nil, Encoding{}, &LineError{1, errors.New("the input is compressed; pipe it through `gzip -dc` or `zstd -dc`, or give a file whose name ends in .gz or .zst")}
	case "\xff\xfe", "\xfe\xff":
		return bufio.NewReader(unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(text)), Encoding{utf16: true}, nil
	}
	return text, Encoding{}, nil
}

// Check refuses text that [Decode] may have altered: it puts U+FFFD in place of UTF-16 that it cannot read.
func (e Encoding) Check(text []byte) error {
	if e.utf16 && bytes.ContainsRune(text, utf8.RuneError) {
		return errors.New("the UTF-16 text is damaged or holds U+FFFD; save the file as UTF-8")
	}
	return nil
}
