package trust

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	// DefaultLifetime is how long a certificate lasts unless its issuer says otherwise.
	DefaultLifetime = 5 * year
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// Init makes a new authority in dir, with operator credentials. It refuses, with fs.ErrExist, a
// folder that already belongs to a cluster.
func Init(dir string, coordinators []string) error {
	if err := initAuthority(dir, coordinators); err != nil {
		return err
	}
	return MarkNew(dir)
}

func initAuthority(dir string, coordinators []string) error {
	if err := CheckCoordinators(coordinators); err != nil {
		return err
	}
	if exists(dir, ConfigFile) {
		return fmt.Errorf("%s already belongs to a cluster (%s: %w); choose another folder", dir, ConfigFile, fs.ErrExist)
	}
	if err := refuseCredentials(dir); err != nil {
		return err
	}
	authority, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Longshore cluster " + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-backdate),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return err
	}
	if err := writeKey(dir, AuthorityKeyFile, authority); err != nil {
		return err
	}
	return writeFolder(dir, authority, Holder{Role: Operator, Name: randomName(Operator)}, DefaultLifetime, config{Coordinators: coordinators})
}

// InitReplacement is Init for an authority that takes over the cluster to which the folder old belongs.
func InitReplacement(dir, old string) error {
	cfg, err := readConfig(old)
	if err != nil {
		return err
	}
	return initAuthority(dir, cfg.Coordinators)
}

// Issue is IssueTo with a generated name, no limits and the default lifetime.
func Issue(dir string, role Role, to string) error {
	return IssueTo(dir, Holder{Role: role}, DefaultLifetime, to)
}

// IssueTo writes a cluster folder for a holder into to, signed by the authority in dir. Issuing again into
// a folder of the same cluster renews its certificate, and keeps its addresses and the authorities that it trusts.
// Anyone else's credentials are never replaced. A new holder without a name gets a random one, unless it has the node role.
func IssueTo(dir string, h Holder, lifetime time.Duration, to string) error {
	if err := h.Check(); err != nil {
		return err
	}
	cfg, err := readConfig(dir)
	if err != nil {
		return err
	}
	if !exists(dir, AuthorityKeyFile) {
		return fmt.Errorf("%s does not hold the authority's key; use the folder that `longshore init` or `up` made", dir)
	}
	authority, err := loadAuthority(dir)
	if err != nil {
		return fmt.Errorf("read the authority in %s: %w", dir, err)
	}
	if h.Role != Operator && exists(to, AuthorityKeyFile) {
		return fmt.Errorf("%s holds the authority's key, which a %s must not have; choose another folder", to, h.Role)
	}
	present, err := os.ReadFile(filepath.Join(to, AuthorityFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !bytes.Contains(present, certificatePEM(&authority)) {
		if err := refuseCredentials(to); err != nil {
			return err
		}
	}
	if h, err = holderFor(to, h); err != nil {
		return err
	}
	switch own, unread := readConfig(to); {
	case unread == nil:
		err = writeCredentials(to, &authority, h, lifetime, own)
	case errors.Is(unread, fs.ErrNotExist):
		newOperator := h.Role == Operator && !exists(to, CertificateFile)
		if err = writeFolder(to, &authority, h, lifetime, cfg); err == nil && newOperator {
			err = handOnFounding(dir, to)
		}
	default:
		return fmt.Errorf("%w; correct it, or delete it to get the authority's", unread)
	}
	return err
}

// loadAuthority returns the authority whose key is in dir. While authorities change, the folder trusts several.
func loadAuthority(dir string) (authority tls.Certificate, err error) {
	key, err := os.ReadFile(filepath.Join(dir, AuthorityKeyFile))
	if err != nil {
		return authority, err
	}
	trusted, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return authority, err
	}
	for block, rest := pem.Decode(trusted); block != nil; block, rest = pem.Decode(rest) {
		if authority, err = tls.X509KeyPair(pem.EncodeToMemory(block), key); err == nil {
			return authority, nil
		}
	}
	return authority, fmt.Errorf("%s is not the key of any certificate in %s; if the authority has been changed, use the new one's folder", AuthorityKeyFile, AuthorityFile)
}

// certificateIn returns a folder's certificate, even an expired one. It is empty if there is none to read.
func certificateIn(dir string) *x509.Certificate {
	text, _ := os.ReadFile(filepath.Join(dir, CertificateFile))
	if block, _ := pem.Decode(text); block != nil {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			return cert
		}
	}
	return &x509.Certificate{}
}

// holderFor returns whom to issue a folder's next certificate to. A renewal keeps the names and limits,
// so that one revocation covers every copy that the folder has had.
func holderFor(dir string, h Holder) (Holder, error) {
	had := HolderOf(certificateIn(dir))
	if had.Name == SharedName {
		had.Name = "" // as it is stored
	}
	sameName := h.Name == had.Name || h.Name == "" && generatedName.MatchString(had.Name)
	switch {
	case had.Role == "":
		if h.Name == "" && h.Role != Node {
			h.Name = randomName(h.Role)
		}
		return h, h.checkNewScope()
	case had.Kind() != h.Kind():
		return h, fmt.Errorf("%s holds %s credentials, and renewing keeps the role; pass --role %[2]s, or choose another folder", dir, had.Kind())
	case !sameName && h.Name != "" && exists(dir, AuthorityKeyFile):
		return h, nil // no revocation shuts out a copy of this folder, and some recoveries need it
	case !sameName || *had.limits() != *h.limits():
		return h, fmt.Errorf("%s holds %s, and renewing keeps the name and limits; pass the same ones, or choose another folder", dir, had.Describe())
	}
	return had, nil
}

// refuseCredentials fails if writing a cluster folder into dir would replace a file.
func refuseCredentials(dir string) error {
	for _, name := range []string{ConfigFile, AuthorityFile, AuthorityKeyFile, CertificateFile, KeyFile} {
		if exists(dir, name) {
			return fmt.Errorf("%s is in the way and is not this cluster's; choose another folder, or remove it", filepath.Join(dir, name))
		}
	}
	return nil
}

func writeFolder(dir string, authority *tls.Certificate, h Holder, lifetime time.Duration, cfg config) error {
	configJSON, err := json.MarshalIndent(cfg, "", "  ")
	if err != nil {
		return err
	}
	if err := writeFile(dir, AuthorityFile, certificatePEM(authority), 0o644); err != nil {
		return err
	}
	if err := writeCredentials(dir, authority, h, lifetime, cfg); err != nil {
		return err
	}
	return writeFile(dir, ConfigFile, append(configJSON, '\n'), 0o644)
}

// CoordinatorsIn returns the addresses that a certificate's folder listed when it was issued. They tell which cluster a program
// means that sends nothing but the certificate. Those of nodes, and those that the sixth release or an earlier one issued, have none.
func CoordinatorsIn(cert *x509.Certificate) []string { return cert.Subject.StreetAddress }

func writeCredentials(dir string, authority *tls.Certificate, h Holder, lifetime time.Duration, cfg config) error {
	template := h.template()
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	template.NotAfter = time.Now().Add(min(lifetime, time.Until(authority.Leaf.NotAfter)))
	if h.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		// The loopback names let standard tools reach a local process with no override.
		template.DNSNames = []string{ServerName, "localhost"}
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback}
	} else {
		template.Subject.StreetAddress = cfg.Coordinators
	}
	holder, err := sign(template, authority)
	if err != nil {
		return err
	}
	if err := writeKey(dir, KeyFile, holder); err != nil {
		return err
	}
	return writeFile(dir, CertificateFile, certificatePEM(holder), 0o644)
}

// sign makes a key and its certificate. With no authority, the certificate signs itself.
func sign(template *x509.Certificate, authority *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = cmp.Or(template.NotBefore, time.Now().Add(-backdate))
	der, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func certificatePEM(pair *tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}

func writeKey(dir, name string, pair *tls.Certificate) error {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	return writeFile(dir, name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

func writeFile(dir, name string, data []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, name), data, mode, renameio.WithTempDir(dir), renameio.WithStaticPermissions(mode))
}

func exists(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}
