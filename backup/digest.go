package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"path"
)

// A client can craft pairs with equal checksums. So recovery points find changes with the hashes of this file.

// A Digester works out [File.PairsSHA256]. The zero value has seen no pair.
type Digester struct {
	hash    hash.Hash
	pending []byte // SHA-256 is quicker over many pairs at once
}

// Add takes the next pair, in key order.
func (d *Digester) Add(key, value []byte) {
	const gathered = 4 << 10
	if d.hash == nil {
		d.hash = sha256.New()
	}
	if d.pending = appendHead(d.pending, key, value); len(d.pending)+len(value) < gathered {
		d.pending = append(d.pending, value...)
		return
	}
	d.flush()
	d.hash.Write(value)
}

func (d *Digester) flush() {
	d.hash.Write(d.pending)
	d.pending = d.pending[:0]
}

// Sum returns the digest of the pairs, which is zero if there were none.
func (d *Digester) Sum() (sum [32]byte) {
	if d.hash != nil {
		d.flush()
		d.hash.Sum(sum[:0])
	}
	return sum
}

// SaltedHash returns the function that makes the hashes of a hash list in the named bundle, for an entry
// that is [File.Salted]. It is for one goroutine. The salt is the random id of the bundle's writer,
// which is chosen after the pairs are, so a client cannot prepare two values with one hash.
func SaltedHash(bundle string) func(key, value []byte) uint64 {
	salt, h := path.Base(path.Dir(path.Dir(bundle))), sha256.New()
	var buffer []byte
	return func(key, value []byte) uint64 {
		buffer = appendHead(append(buffer[:0], salt...), key, value)
		h.Reset()
		h.Write(buffer)
		h.Write(value)
		buffer = h.Sum(buffer[:0])
		return binary.LittleEndian.Uint64(buffer)
	}
}

// HasDigest reports whether the entry has a PairsSHA256.
func (f *File) HasDigest() bool { return f.PairsSHA256 != [32]byte{} }

// Salted reports whether the entry's hash list, if it has one, was made by [SaltedHash]. Those of the fourth release were not.
func (f *File) Salted() bool { return f.HasDigest() || f.Changes != nil && f.Changes.ListBytes > 0 }
