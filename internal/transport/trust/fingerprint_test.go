package trust

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"math/big"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

// unnamedFolder returns an authority, and a folder whose certificate stores no name, as earlier releases issued them.
func unnamedFolder(t *testing.T) (authority, dir string, cert, signer *x509.Certificate) {
	authority, dir = filepath.Join(t.TempDir(), "authority"), t.TempDir()
	must(t, Init(authority, []string{"127.0.0.1:1"}))
	pair, err := loadAuthority(authority)
	must(t, err)
	must(t, writeFolder(dir, &pair, Holder{Role: Operator}, time.Hour, config{Coordinators: []string{"127.0.0.1:1"}}))
	return authority, dir, certificateIn(dir), pair.Leaf
}

func TestRewritingASignatureChangesNoName(t *testing.T) {
	_, _, issued, signer := unnamedFolder(t)
	want := HolderOf(issued)
	if released := fmt.Sprintf("operator-%.6x", sha256.Sum256(issued.Raw)); !slices.Contains(want.Names(), released) {
		t.Fatalf("a revocation of %s by the fourth release misses %q", released, want.Names())
	}
	for _, padding := range []int{0, 1} {
		var whole struct {
			Signed, Algorithm asn1.RawValue
			Signature         asn1.BitString
			Padding           int `asn1:"optional"`
		}
		var signature struct{ R, S *big.Int }
		_, err := asn1.Unmarshal(issued.Raw, &whole)
		must(t, err)
		_, err = asn1.Unmarshal(issued.Signature, &signature)
		must(t, err)
		signature.S.Sub(elliptic.P256().Params().N, signature.S)
		flipped, err := asn1.Marshal(signature)
		must(t, err)
		whole.Signature, whole.Padding = asn1.BitString{Bytes: flipped, BitLength: 8 * len(flipped)}, padding
		der, err := asn1.Marshal(whole)
		must(t, err)
		rewritten, err := x509.ParseCertificate(der)
		must(t, err)
		must(t, rewritten.CheckSignatureFrom(signer))
		if got := HolderOf(rewritten); !reflect.DeepEqual(got, want) {
			t.Errorf("with padding %d, the names are %q, want %q", padding, got.Names(), want.Names())
		}
	}
}

func TestRenewingKeepsEveryName(t *testing.T) {
	authority, earlier, _, _ := unnamedFolder(t)
	issued := t.TempDir()
	must(t, Issue(authority, Operator, issued))
	for _, dir := range []string{authority, earlier, issued} {
		before := HolderOf(certificateIn(dir))
		must(t, Issue(authority, Operator, dir))
		if after := HolderOf(certificateIn(dir)); !slices.Equal(after.Names(), before.Names()) {
			t.Errorf("%q were renewed as %q, so one revocation misses a copy", before.Names(), after.Names())
		}
		if dir != authority && IssueTo(authority, Holder{Role: Operator, Name: "alice"}, time.Hour, dir) == nil {
			t.Error("the folder got another name, while copies of its former key keep the old one")
		}
	}
}
