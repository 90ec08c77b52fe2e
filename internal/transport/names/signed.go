package names

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// signatureSize is the length to which a signature is cut, since every direct request carries one.
const signatureSize = 16

// A Key identifies a catalog. Clients never learn the cluster's random id, so they cannot make a node
// serve a hidden table. What another cluster signed, or another lineage of this one, does not pass either.
type Key struct{ Cluster, Lineage uint64 }

// Sign returns api.LocateResponse's signed_table: the table, and a code that ties it to the name and the key.
func (k Key) Sign(name string, t Table) []byte {
	signed := numbers(t.ID, t.Version, t.MinRevision, t.AsOf)
	if t.Term != 0 || t.ShownID != 0 {
		signed = append(signed, numbers(t.Term, t.PriorTerm)...)
	}
	if t.ShownID != 0 {
		signed = append(signed, numbers(t.ShownID)...)
	}
	code := hmac.New(sha256.New, numbers(k.Cluster, k.Lineage))
	code.Write(signed)
	code.Write([]byte(name))
	return code.Sum(signed)[:len(signed)+signatureSize]
}

// signs reports whether signed is the key's answer for a name.
func (k Key) signs(name string, signed []byte) bool {
	return k != Key{} && hmac.Equal(signed, k.Sign(name, readSigned(signed)))
}

// readSigned returns the table in a result of Sign, unchecked. It is zero if signed is too short.
func readSigned(signed []byte) Table {
	if len(signed) < 4*8 {
		return Table{}
	}
	at := func(i int) uint64 { return binary.BigEndian.Uint64(signed[8*i:]) }
	t := Table{ID: at(0), Version: at(1), MinRevision: at(2), AsOf: at(3)}
	if len(signed) >= 6*8+signatureSize {
		t.Term, t.PriorTerm = at(4), at(5)
	}
	if len(signed) >= 7*8+signatureSize {
		t.ShownID = at(6)
	}
	return t
}

func numbers(all ...uint64) (encoded []byte) {
	for _, n := range all {
		encoded = binary.BigEndian.AppendUint64(encoded, n)
	}
	return encoded
}
