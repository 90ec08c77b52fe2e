package trust

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"time"
)

// A voucher shows that the holder of some credentials also has the authority's key. Revoking such a holder would achieve nothing,
// so a server that may have missed revocations can still obey it. A voucher is a certificate that no connection accepts.

func voucherSubject(name string) string { return "Voucher for " + name }

// Vouch returns a voucher for the folder's credentials, or nil if the folder has no usable key of the authority.
func (f *Folder) Vouch() []byte {
	authority, err := loadAuthority(f.dir)
	if err != nil {
		return nil
	}
	voucher, err := sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: voucherSubject(f.Name)},
		NotAfter:    time.Now().Add(backdate), // for a server whose clock is ahead
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageCodeSigning},
	}, &authority)
	if err != nil {
		return nil
	}
	return voucher.Leaf.Raw
}

// Vouches reports whether a voucher is for a name, and from an authority that the folder trusts.
func (f *Folder) Vouches(voucher []byte, name string) bool {
	cert, err := x509.ParseCertificate(voucher)
	if err != nil || cert.Subject.CommonName != voucherSubject(name) {
		return false
	}
	_, err = cert.Verify(x509.VerifyOptions{Roots: f.authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageCodeSigning}})
	return err == nil
}
