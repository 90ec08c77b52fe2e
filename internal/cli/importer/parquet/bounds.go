package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/parquet-go/parquet-go/encoding/delta"
)

// The library's decoders allocate whatever their input states, and a few bytes can state billions of values.
// Nothing recovers from a failed allocation, so this file checks those counts against the page's before they run.

const (
	// maxPage bounds a page's bytes as it is stored, decompressed and decoded.
	maxPage = 1 << 30
	// maxEntries bounds its entries.
	maxEntries = 1 << 27
	// padding is how many values a writer may add to fill a page's last run or block.
	padding = 1 << 16
)

var (
	errTooFew       = errors.New("a page has fewer values than its header counts")
	errTooMany      = errors.New("a page has more values than its header counts")
	errPageTooLarge = errors.New("a page passes the limit of 1 GiB or 134,217,728 values; write the file with smaller pages or row groups")
)

// runsOf returns the runs in src, of values that are width bits wide. They must hold about count values.
func runsOf(src []byte, width, count int) ([]byte, error) {
	var end int
	for count > 0 {
		header, n := binary.Uvarint(src[min(end, len(src)):])
		if n <= 0 {
			return nil, errTooFew
		}
		length := int(min(header>>1, 2*maxEntries))
		if end += n; header&1 == 1 { // groups of eight values
			end, length = end+length*width, 8*length
		} else if length > 0 {
			end += (width + 7) / 8
		}
		if count -= length; count < -padding {
			return nil, errTooMany
		}
	}
	if end > len(src) {
		return nil, errTooFew
	}
	if len(bytes.TrimLeft(src[end:], "\x00")) > 0 { // some writers add zeros to a page
		return nil, errTooMany
	}
	return src[:end], nil
}

// afterDeltas returns what follows the integers, encoded as differences, that lead src. It fails if there are more than about count.
func afterDeltas(src []byte, count int) ([]byte, error) {
	short := false
	number := func() uint64 {
		value, n := binary.Uvarint(src)
		short, src = short || n <= 0, src[max(n, 0):]
		return value
	}
	blockSize, miniBlocks, total, _ := number(), number(), number(), number() // the last is the first integer
	switch {
	case short || miniBlocks == 0 || miniBlocks > blockSize || blockSize > padding:
		return nil, errors.New("a page's differences have a bad header")
	case total > uint64(count+padding):
		return nil, errTooMany
	}
	perMiniBlock := int(blockSize / miniBlocks)
	for left := int(total) - 1; left > 0; {
		if number(); short || len(src) < int(miniBlocks) { // the block's least difference
			return nil, errTooFew
		}
		widths := src[:miniBlocks]
		for src = src[miniBlocks:]; left > 0 && len(widths) > 0; widths = widths[1:] {
			if widths[0] > 64 {
				return nil, errors.New("a page's differences are too wide")
			}
			src = src[min(perMiniBlock*int(widths[0])/8, len(src)):]
			left -= perMiniBlock
		}
	}
	return src, nil
}

// checkLengths checks the lengths that lead src, and returns their sum and what follows them.
func checkLengths(src []byte, count int) (sum int64, rest []byte, err error) {
	if rest, err = afterDeltas(src, count); err != nil {
		return 0, nil, err
	}
	lengths, err := new(delta.BinaryPackedEncoding).DecodeInt64(nil, src)
	for _, length := range lengths {
		if int32(length) < 0 {
			return 0, nil, errors.New("a value has a negative length")
		}
		sum += int64(int32(length))
	}
	return sum, rest, err
}

// checkDeltaStrings checks about count strings that have their lengths first. With prefixed, the lengths of what each shares with the one before come before those.
func checkDeltaStrings(src []byte, count int, prefixed bool) (err error) {
	var shared int64
	if prefixed {
		if shared, src, err = checkLengths(src, count); err != nil {
			return err
		}
	}
	own, rest, err := checkLengths(src, count)
	switch {
	case err != nil:
		return err
	case own > int64(len(rest)):
		return errTooFew
	case shared+own > maxPage:
		return errPageTooLarge
	}
	return nil
}

// checkPlainStrings checks that src is whole strings, each after its length.
func checkPlainStrings(src []byte) error {
	for len(src) > 0 {
		_, rest, err := cutSized(src)
		if err != nil {
			return err
		}
		src = rest
	}
	return nil
}

// cutSized returns the bytes that the length at the start of src counts, and what follows them.
func cutSized(src []byte) (sized, rest []byte, _ error) {
	if len(src) < 4 || int64(binary.LittleEndian.Uint32(src)) > int64(len(src)-4) {
		return nil, nil, errPastEnd
	}
	end := 4 + int(binary.LittleEndian.Uint32(src))
	return src[4:end], src[end:], nil
}
