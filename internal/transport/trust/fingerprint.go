package trust

import (
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"math/big"
	"regexp"
	"slices"
)

// generatedName matches the names that credentials get when their issuer chooses none.
var generatedName = regexp.MustCompile(`^[a-z]+-[0-9a-f]{12}$`)

func fingerprintName(role Role, data []byte) string {
	return fmt.Sprintf("%s-%.6x", role, sha256.Sum256(data))
}

func randomName(role Role) string { return fingerprintName(role, []byte(rand.Text())) }

// formerNames returns the names under which the fourth release may have revoked a certificate that stores none.
// That release hashed the whole certificate, whose signature its holder can rewrite: (r, s) and (r, n - s) both
// verify, and parsers accept some padding. The issued bytes were one of those two, in their shortest encoding.
func formerNames(role Role, cert *x509.Certificate) ([]string, error) {
	var whole struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
	}
	if _, err := asn1.Unmarshal(cert.Raw, &whole); err != nil {
		return nil, err
	}
	var signature struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(cert.Signature, &signature); err != nil {
		return nil, err
	}
	var names []string
	for range 2 {
		signature.S.Sub(elliptic.P256().Params().N, signature.S)
		encoded, err := asn1.Marshal(signature)
		if err != nil {
			return nil, err
		}
		whole.Signature = asn1.BitString{Bytes: encoded, BitLength: 8 * len(encoded)}
		if encoded, err = asn1.Marshal(whole); err != nil {
			return nil, err
		}
		names = append(names, fingerprintName(role, encoded))
	}
	slices.Sort(names)
	return names, nil
}
