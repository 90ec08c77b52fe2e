package backup

import (
	"encoding/hex"
	"errors"
	"hash"

	"github.com/minio/highwayhash"
)

// FingerprintKeySize is the size of the key that a [Fingerprint] is made with.
const FingerprintKeySize = highwayhash.Size

var errOnlyEncrypted = errors.New("only an encrypted backup may have fingerprints")

// A Fingerprint is a keyed hash of a file's SHA-256 and its bytes. Whoever trusts it can check the file for an eighth of
// the cost of SHA-256, since nobody without the key can make other bytes match. The zero value stands for none.
type Fingerprint [highwayhash.Size128]byte

// MarshalText implements encoding.TextMarshaler.
func (p Fingerprint) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Fingerprint) UnmarshalText(text []byte) error { return decodeHex(p[:], text) }

// NewFingerprinter returns a hash that takes the bytes of the file with the given SHA-256, and gives its fingerprint.
func NewFingerprinter(key, sha256 []byte) hash.Hash {
	h := must(highwayhash.New128(key))
	h.Write(sha256)
	return h
}

// FingerprintKey returns the key of the fingerprints in an encrypted backup's manifest.
func (k ObjectKey) FingerprintKey() []byte {
	return derive(k, ":fingerprints") // no object's name has a colon
}

// Fingerprint returns that of a data file's plain bytes, or none if k is empty.
func (k ObjectKey) Fingerprint(sha256 [32]byte, data []byte) Fingerprint {
	if len(k) == 0 {
		return Fingerprint{}
	}
	h := NewFingerprinter(k.FingerprintKey(), sha256[:])
	h.Write(data)
	return Fingerprint(h.Sum(nil))
}
