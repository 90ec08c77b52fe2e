package backup

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"unicode/utf8"
)

// A restore cannot begin until a million lines of its manifest have been read, and the JSON library takes two thirds of that time.
// Nearly all lines are plain: they are as this package writes them, with no escapes, changes or slices. A plainLine reads those
// and nothing else. Whatever it gives up on goes to the library, which also words every error.
type plainLine struct {
	rest   []byte
	failed bool
}

// readPlain sets l to what json.Unmarshal would, and reports whether the line is plain. If not, l is to be discarded.
func (l *fileLine) readPlain(line []byte) bool {
	p := plainLine{rest: line}
	l.Name = p.name(`{"name":"`)
	l.Size = int64(p.number(`,"size":`))
	p.hex(`,"sha256":"`, l.SHA256[:])
	first, last := p.quoted(`,"first_key_base64":"`), p.quoted(`,"last_key_base64":"`)
	l.Keys, l.Bytes, l.Checksum = p.totals()
	if p.next(`,"offset":`) {
		l.Offset = int64(p.number(``))
	}
	if p.next(`,"hashes":`) {
		l.Hashes = &extentLine{Name: p.name(`{"name":"`), Offset: int64(p.number(`,"offset":`)), Size: int64(p.number(`,"size":`))}
		p.hex(`,"sha256":"`, l.Hashes.SHA256[:])
		p.expect(`}`)
	}
	if p.next(`,"pairs_sha256":"`) {
		p.hex(``, l.Pairs[:])
	}
	room := make([]byte, base64.StdEncoding.DecodedLen(len(first)+len(last)))
	l.FirstKey = p.decodeKey(room, first)
	l.LastKey = p.decodeKey(room[len(l.FirstKey):], last)
	return p.end()
}

// readPlain is [fileLine.readPlain] for a table.
func (l *tableLine) readPlain(line []byte) bool {
	p := plainLine{rest: line}
	l.Name = p.name(`{"name":"`)
	l.Files, l.StoredBytes = int64(p.number(`,"files":`)), int64(p.number(`,"stored_bytes":`))
	l.Keys, l.Bytes, l.Checksum = p.totals()
	if p.next(`,"source_id":"`) {
		l.SourceID = p.number(``)
		p.expect(`"`)
	}
	if p.next(`,"changed_in":"`) {
		l.ChangedIn = p.name(``)
	}
	return p.end()
}

// next skips text if that comes next, and reports whether it did.
func (p *plainLine) next(text string) bool {
	found := len(p.rest) >= len(text) && string(p.rest[:len(text)]) == text
	if found {
		p.rest = p.rest[len(text):]
	}
	return found
}

func (p *plainLine) expect(text string) {
	found := p.next(text)
	p.check(found)
}

func (p *plainLine) check(ok bool) { p.failed = p.failed || !ok }

func (p *plainLine) end() bool {
	p.expect(`}`)
	p.next("\n")
	return !p.failed && len(p.rest) == 0
}

// quoted reads what lies between before and the next quotation mark. The caller refuses a backslash in it.
func (p *plainLine) quoted(before string) []byte {
	p.expect(before)
	n := bytes.IndexByte(p.rest, '"')
	if p.check(n >= 0); p.failed {
		return nil
	}
	text := p.rest[:n]
	p.rest = p.rest[n+1:]
	return text
}

func (p *plainLine) name(before string) string {
	text := p.quoted(before)
	for _, c := range text {
		if c < ' ' || c == '\\' {
			p.failed = true
		}
	}
	p.check(utf8.Valid(text))
	return string(text)
}

// number reads a whole number that is not negative, and too short to overflow.
func (p *plainLine) number(before string) (value uint64) {
	const mostDigits = 18
	p.expect(before)
	n := 0
	for ; n < len(p.rest) && p.rest[n]-'0' <= 9; n++ {
		value = 10*value + uint64(p.rest[n]-'0')
	}
	p.check(n == 1 || n > 1 && n <= mostDigits && p.rest[0] != '0')
	p.rest = p.rest[n:]
	return value
}

func (p *plainLine) hex(before string, to []byte) {
	p.check(decodeHex(to, p.quoted(before)) == nil)
}

func (p *plainLine) totals() (keys, size uint64, checksum hexChecksum) {
	var sum [8]byte
	keys, size = p.number(`,"keys":`), p.number(`,"bytes":`)
	p.hex(`,"checksum":"`, sum[:])
	return keys, size, hexChecksum(binary.BigEndian.Uint64(sum[:]))
}

// decodeKey decodes text into the start of room.
func (p *plainLine) decodeKey(room, text []byte) []byte {
	if p.check(len(text) > 0 && base64.StdEncoding.DecodedLen(len(text)) <= len(room)); p.failed {
		return nil
	}
	n, err := base64.StdEncoding.Decode(room, text)
	p.check(err == nil && base64.StdEncoding.EncodedLen(n) == len(text)) // Decode skips line breaks
	return room[:n:n]
}
