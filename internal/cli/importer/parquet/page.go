package parquet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/plain"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"
)

// values holds the decoded values of a page.
type values struct {
	count   int
	data    []byte
	offsets []uint32 // of values of variable width
	stride  int      // between others, which may be more than their width

	buffer []byte // data, unless it could stay where it was
	wide   []int64
}

// A page is a run of a column's entries.
type page struct {
	entries                  int
	definitions, repetitions []byte
	values                   *values // its own, or the dictionary's
	indexes                  []int32 // into the dictionary; empty if it has its own values
}

// A pageReader reads the pages of a column chunk, reusing its memory from one to the next.
type pageReader struct {
	leaf   *node
	chunk  *chunkMetaData
	in     input
	unread int64 // entries
	page

	own, dictionary values
	stored, text    []byte // the page before and after it is decompressed
}

// next reads the next page that has entries. Some must be left.
func (r *pageReader) next() error {
	for r.entries = 0; r.entries == 0; {
		var header format.PageHeader
		if err := r.in.decode(&header); err != nil {
			return err
		}
		if header.CompressedPageSize < 0 || int64(header.CompressedPageSize) > r.in.left() {
			return errPastEnd
		}
		if max(header.CompressedPageSize, header.UncompressedPageSize) > maxPage {
			return errPageTooLarge
		}
		r.stored = resize(r.stored, int(header.CompressedPageSize))
		if _, err := io.ReadFull(r.in, r.stored); err != nil {
			return err
		}
		if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(r.stored) {
			return errors.New("a page does not match its checksum")
		}
		var err error
		switch size := int(header.UncompressedPageSize); {
		case header.Type == format.DictionaryPage && header.DictionaryPageHeader.Valid:
			err = r.decodeDictionary(size, int(header.DictionaryPageHeader.V.NumValues))
		case header.Type == format.DataPage && header.DataPageHeader.Valid:
			err = r.decodeV1(size, &header.DataPageHeader.V)
		case header.Type == format.DataPageV2 && header.DataPageHeaderV2.Valid:
			err = r.decodeV2(size, &header.DataPageHeaderV2.V)
		default:
			err = fmt.Errorf("a page has the type %v", header.Type)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func resize(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }

func (r *pageReader) decompress(stored []byte, size int) (_ []byte, err error) {
	if size == 0 {
		return nil, nil
	}
	// A size must be one that the bytes can stand for. The footer must vouch for it too, unless it is a usual one.
	const usualRatio = 64
	c, bytes := codecs[r.chunk.Codec], int64(len(stored))
	if size < 0 || int64(size) > min(c.ratio*bytes, max(usualRatio*bytes, r.chunk.TotalUncompressedSize)) {
		return nil, errOtherSize
	}
	if r.text, err = c.decode(resize(r.text, size), stored); err == nil && len(r.text) != size {
		err = fmt.Errorf("a page has %d of its %d bytes", len(r.text), size)
	}
	return r.text, err
}

func (r *pageReader) decodeDictionary(size, count int) error {
	text, err := r.decompress(r.stored, size)
	if err != nil {
		return err
	}
	r.text = nil // the dictionary may keep it
	return r.dictionary.decode(r.leaf, format.Plain, text, count)
}

func (r *pageReader) decodeV1(size int, header *format.DataPageHeader) error {
	text, err := r.decompress(r.stored, size)
	if err != nil || header.NumValues == 0 {
		return err
	}
	var levels [2][]byte
	for i, highest := range [...]byte{r.leaf.repetition, r.leaf.definition} {
		if highest == 0 {
			continue
		}
		if e := [...]format.Encoding{header.RepetitionLevelEncoding, header.DefinitionLevelEncoding}[i]; e != format.RLE {
			return fmt.Errorf("the levels have the encoding %v", e)
		}
		if levels[i], text, err = cutSized(text); err != nil {
			return err
		}
	}
	return r.decodeData(int(header.NumValues), levels[0], levels[1], header.Encoding, text)
}

func (r *pageReader) decodeV2(size int, header *format.DataPageHeaderV2) (err error) {
	middle := int(header.RepetitionLevelsByteLength)
	end := middle + int(header.DefinitionLevelsByteLength)
	if middle < 0 || end < middle || end > len(r.stored) {
		return errPastEnd
	}
	text := r.stored[end:]
	if !header.IsCompressed.Valid || header.IsCompressed.V {
		text, err = r.decompress(text, size-end)
	}
	if err != nil || header.NumValues == 0 {
		return err
	}
	return r.decodeData(int(header.NumValues), r.stored[:middle], r.stored[middle:end], header.Encoding, text)
}

func (r *pageReader) decodeData(entries int, repetitions, definitions []byte, e format.Encoding, text []byte) (err error) {
	if r.entries, r.unread = entries, r.unread-int64(entries); entries < 0 || r.unread < 0 {
		return errors.New("the pages have more entries than the footer counts")
	}
	if entries > maxEntries {
		return errPageTooLarge
	}
	if r.repetitions, err = decodeLevels(r.repetitions, repetitions, r.leaf.repetition, entries); err != nil {
		return err
	}
	if r.definitions, err = decodeLevels(r.definitions, definitions, r.leaf.definition, entries); err != nil {
		return err
	}
	count := entries
	for _, level := range r.definitions {
		if level != r.leaf.definition {
			count--
		}
	}
	switch r.indexes = r.indexes[:0]; {
	case count == 0:
		return nil
	case e != format.PlainDictionary && e != format.RLEDictionary: //nolint:staticcheck // Spark writes it
		r.values = &r.own
		return r.own.decode(r.leaf, e, text, count)
	}
	r.values = &r.dictionary
	return r.decodeIndexes(text, count)
}

func (r *pageReader) decodeIndexes(text []byte, count int) error {
	switch {
	case len(text) == 0:
		return errTooFew
	case text[0] == 0: // the indexes have no bits
		r.indexes = append(r.indexes, make([]int32, count)...)
	default:
		runs, err := runsOf(text[1:], int(text[0]), count)
		if err != nil {
			return err
		}
		if r.indexes, err = new(rle.DictionaryEncoding).DecodeInt32(r.indexes, text[:1+len(runs)]); err != nil {
			return err
		}
	}
	for _, index := range r.indexes[:count] {
		if index < 0 || int(index) >= r.dictionary.count {
			return errors.New("an index is outside the dictionary")
		}
	}
	return nil
}

func decodeLevels(dst, src []byte, highest byte, entries int) ([]byte, error) {
	if highest == 0 {
		return nil, nil
	}
	src, err := runsOf(src, bits.Len8(highest), entries)
	if err != nil {
		return nil, err
	}
	levels, err := (&rle.Encoding{BitWidth: bits.Len8(highest)}).DecodeLevels(dst[:0], src)
	switch {
	case err != nil:
		return nil, err
	case len(levels) < entries:
		return nil, errTooFew
	case slices.Max(levels[:entries]) > highest:
		return nil, errors.New("a level is out of range")
	}
	return levels[:entries], nil
}

var byteArrayEncodings = map[format.Encoding]encoding.Encoding{
	format.Plain: new(plain.Encoding), format.DeltaLengthByteArray: new(delta.LengthByteArrayEncoding), format.DeltaByteArray: new(delta.ByteArrayEncoding),
}

// decode reads count values of a leaf. The result may point into text.
func (v *values) decode(leaf *node, e format.Encoding, text []byte, count int) (err error) {
	if text, err = checkValues(leaf.width, e, text, count); err != nil {
		return err
	}
	v.count, v.stride = count, leaf.width
	switch fixed := leaf.width > 0; {
	case leaf.width == variableWidth && byteArrayEncodings[e] != nil:
		v.buffer, v.offsets, err = byteArrayEncodings[e].DecodeByteArray(v.buffer[:0], text, v.offsets[:0])
		v.data = v.buffer
	case e == format.Plain:
		v.data = text
	case e == format.RLE && leaf.width == bitWidth:
		v.buffer, err = (&rle.Encoding{BitWidth: 1}).DecodeBoolean(v.buffer[:0], text)
		v.data = v.buffer
	case e == format.DeltaBinaryPacked && (leaf.width == 4 || leaf.width == 8):
		// DuckDB gives 32-bit columns differences of 33 bits. The low half of a 64-bit sum is right either way.
		v.wide, err = new(delta.BinaryPackedEncoding).DecodeInt64(v.wide[:0], text)
		v.buffer, _ = binary.Append(v.buffer[:0], binary.LittleEndian, v.wide) // cannot fail for this type
		v.data, v.stride = v.buffer, 8
	case e == format.ByteStreamSplit && fixed:
		v.buffer, err = new(bytestreamsplit.Encoding).DecodeFixedLenByteArray(v.buffer[:0], text, leaf.width)
		v.data = v.buffer
	case e == format.DeltaByteArray && fixed:
		v.buffer, err = new(delta.ByteArrayEncoding).DecodeFixedLenByteArray(v.buffer[:0], text, leaf.width)
		v.data = v.buffer
	default:
		return fmt.Errorf("the values have the encoding %v", e)
	}
	v.data = slices.Clip(v.data)
	have := len(v.offsets) - 1
	if leaf.width == bitWidth {
		have = 8 * len(v.data)
	} else if leaf.width != variableWidth {
		have = len(v.data) / v.stride
	}
	if err == nil && max(have, 0) < count {
		err = errTooFew
	}
	return err
}

// checkValues checks the counts and lengths in a page's values, and returns the bytes to decode.
func checkValues(width int, e format.Encoding, text []byte, count int) (_ []byte, err error) {
	switch {
	case e == format.Plain && width == variableWidth:
		err = checkPlainStrings(text)
	case e == format.RLE:
		runs, _, err := cutSized(text)
		if err == nil {
			runs, err = runsOf(runs, 1, count)
		}
		return append(binary.LittleEndian.AppendUint32(nil, uint32(len(runs))), runs...), err
	case e == format.DeltaBinaryPacked:
		_, err = afterDeltas(text, count)
	case e == format.DeltaLengthByteArray || e == format.DeltaByteArray:
		err = checkDeltaStrings(text, count, e == format.DeltaByteArray)
	}
	return text, err
}

var booleans = []byte{0, 1}

// at returns the bytes of value i.
func (v *values) at(i, width int) []byte {
	switch width {
	case variableWidth:
		return v.data[v.offsets[i]:v.offsets[i+1]]
	case bitWidth:
		return booleans[v.data[i/8]>>(i%8)&1:][:1]
	default:
		return v.data[i*v.stride:][:width]
	}
}
