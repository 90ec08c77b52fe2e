// Package thin lets unmodified nodes hold terabytes in a few gigabytes.
//
// Every value of a thin dataset is a piece of one endlessly repeated random pad. No block of such values compresses,
// so they lie verbatim in every file that Longshore writes. A [File] stores runs of the pad as references and all
// other bytes as they are, so it is lossless for any content. [Serve] presents a folder of such files as a disk.
package thin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
)

const (
	// PadSize is the pad's period: a prime, far above the size of a block.
	PadSize = 262139

	opHeader = 12 // a literal's length, and a run's place and length in the pad
	minRun   = 16
	// probeStep bytes are skipped after a miss. A run that is found later is extended backwards.
	probeStep = 48
	hashBits  = 20
)

var (
	le         = binary.LittleEndian
	errDamaged = errors.New("a thin file is damaged")
)

type padIndex struct {
	bytes  []byte   // two periods
	places []uint32 // by the hash of the eight bytes there
}

func hash(b []byte) uint64 { return le.Uint64(b) * 0x9e3779b97f4a7c15 >> (64 - hashBits) }

var thePad = sync.OnceValue(func() *padIndex {
	p := &padIndex{make([]byte, 2*PadSize), make([]uint32, 1<<hashBits)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(p.bytes[:PadSize]) // it never fails
	copy(p.bytes[PadSize:], p.bytes)
	for i := range PadSize {
		p.places[hash(p.bytes[i:])] = uint32(i)
	}
	return p
})

// Piece returns up to PadSize bytes of the pad, from any offset. The caller must not change them.
func Piece(offset uint64, length int) []byte { return thePad().bytes[offset%PadSize:][:length:length] }

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for _, step := range [...]int{4096, 256, 16, 1} {
		for n+step <= most && bytes.Equal(a[n:n+step], b[n:n+step]) {
			n += step
		}
	}
	return n
}

// encode appends b to ops as operations. Each is an opHeader and a literal, and stands for the literal and then a run.
func encode(ops, b []byte) []byte {
	pad, done := thePad(), 0
	emit := func(literal []byte, at, n int) {
		ops = le.AppendUint32(le.AppendUint32(le.AppendUint32(ops, uint32(len(literal))), uint32(at)), uint32(n))
		ops = append(ops, literal...)
	}
	for i := 0; i+minRun <= len(b); {
		at := int(pad.places[hash(b[i:])])
		if !bytes.Equal(b[i:i+minRun], pad.bytes[at:at+minRun]) {
			i += probeStep
			continue
		}
		for i > done && at > 0 && b[i-1] == pad.bytes[at-1] {
			i, at = i-1, at-1
		}
		n := commonPrefix(b[i:], pad.bytes[at:])
		emit(b[done:i], at, n)
		i += n
		done = i
	}
	if done < len(b) {
		emit(b[done:], 0, 0)
	}
	return ops
}

// decode copies to out what ops stand for, from skip bytes on.
func decode(out, ops []byte, skip int) error {
	pad := thePad().bytes
	for len(ops) >= opHeader && len(out) > 0 {
		literal, at, n := int(le.Uint32(ops)), int(le.Uint32(ops[4:])), int(le.Uint32(ops[8:]))
		if ops = ops[opHeader:]; literal > len(ops) || at+n > len(pad) {
			return errDamaged
		}
		for _, part := range [...][]byte{ops[:literal], pad[at : at+n]} {
			if skip < len(part) {
				out = out[copy(out, part[skip:]):]
			}
			skip = max(0, skip-len(part))
		}
		ops = ops[literal:]
	}
	return nil
}
