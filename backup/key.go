package backup

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
)

// ErrKey marks a backup that was opened with no key, with the wrong key, or with a key although it is not encrypted.
var ErrKey = errors.New("backup key mismatch")

const (
	keySize   = 32
	keyPrefix = "LONGSHORE-BACKUP-KEY-"
)

// A Key encrypts backups and authenticates them. A nil *Key means no encryption.
//
// It seals the root with AES-GCM. Every other object is encrypted with AES-CTR, and is authenticated by the chain of
// SHA-256 digests that starts in the root. So any byte range can be decrypted by itself, and nothing decrypted may be
// used before its digest is checked.
type Key struct{ secret []byte }

// NewKey returns a random key.
func NewKey() *Key {
	k := &Key{make([]byte, keySize)}
	_, _ = rand.Read(k.secret) // never fails
	return k
}

// ParseKey reads the text of a key file. Its error never quotes the text.
func ParseKey(text []byte) (*Key, error) {
	var found []*Key
	for line := range bytes.Lines(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		if line = bytes.TrimSpace(line); len(line) == 0 || line[0] == '#' {
			continue
		}
		digits, ok := bytes.CutPrefix(line, []byte(keyPrefix))
		k := &Key{make([]byte, keySize)}
		if !ok || decodeHex(k.secret, digits) != nil {
			return nil, fmt.Errorf("it is not a backup key, which is %s and %d hexadecimal digits", keyPrefix, 2*keySize)
		}
		found = append(found, k)
	}
	if len(found) != 1 {
		return nil, fmt.Errorf("it holds %d backup keys, and must hold one", len(found))
	}
	return found[0], nil
}

// FileText returns the text of a key file, which holds the secret.
func (k *Key) FileText() []byte {
	return fmt.Appendf(nil, "# Longshore backup key %s\n%s%x\n", k.ID(), keyPrefix, k.secret)
}

// ID names the key without revealing it. It is empty for nil.
func (k *Key) ID() string {
	if k == nil {
		return ""
	}
	return hex.EncodeToString(derive(k.secret, "id")[:8])
}

// Format prints only the key's id, so that no log can show the secret.
func (k *Key) Format(out fmt.State, _ rune) { _, _ = io.WriteString(out, k.ID()) }

// Match returns an [ErrKey] error unless k is the key with the given id. An empty id stands for no encryption.
func (k *Key) Match(id string) error {
	switch {
	case id == k.ID():
		return nil
	case k == nil:
		return fmt.Errorf("%w: it is encrypted with key %.16s, and no key was given; pass that key's file with --backup-key "+
			"(for a cluster, to its coordinators)", ErrKey, id)
	case id == "":
		return fmt.Errorf("%w: it is not encrypted, so key %s cannot show who wrote it; pass --plaintext to use it anyway", ErrKey, k.ID())
	}
	return fmt.Errorf("%w: it is encrypted with key %.16s, and the key given is %s (a cluster uses the key that its coordinators were started with)", ErrKey, id, k.ID())
}

func (k *Key) rootCipher() cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(derive(k.secret, "root")))))
}

// Seal encrypts and authenticates a small object that goes with a backup. The purpose, which must not be empty,
// keeps it from passing for an object of another kind. A nil key returns the text as it is.
func (k *Key) Seal(purpose string, text []byte) []byte {
	if k == nil {
		return text
	}
	return k.rootCipher().Seal(nil, nil, text, []byte(purpose))
}

// Unseal undoes [Key.Seal].
func (k *Key) Unseal(purpose string, sealed []byte) ([]byte, error) {
	if k == nil {
		return sealed, nil
	}
	return k.rootCipher().Open(nil, nil, sealed, []byte(purpose))
}

// ObjectKey returns the part of k that nodes need.
func (k *Key) ObjectKey() ObjectKey {
	if k == nil {
		return nil
	}
	return derive(k.secret, "objects")
}

// An ObjectKey encrypts and decrypts pages and data, but can neither read nor forge a root. An empty one changes nothing.
//
// Each object's key stream depends on its name, so two different contents must never be stored under one name.
// A name that contains a fresh [NewID] ensures that.
type ObjectKey []byte

// Apply encrypts or decrypts, in place, the bytes at an offset in the named object.
func (k ObjectKey) Apply(name string, offset int64, data []byte) {
	if len(k) > 0 {
		k.stream(name, offset).XORKeyStream(data, data)
	}
}

// Reader is [ObjectKey.Apply] for a stream that begins at the offset.
func (k ObjectKey) Reader(name string, offset int64, body io.ReadCloser) io.ReadCloser {
	if len(k) == 0 {
		return body
	}
	return readCloser{cipher.StreamReader{S: k.stream(name, offset), R: body}, body}
}

func (k ObjectKey) stream(name string, offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	s := cipher.NewCTR(must(aes.NewCipher(derive(k, name))), counter[:])
	s.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return s
}

type readCloser struct {
	io.Reader
	io.Closer
}

func derive(secret []byte, purpose string) []byte {
	return must(hkdf.Expand(sha256.New, secret, purpose, keySize))
}

// must is for calls that fail only on a key of the wrong size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
