// Package trust makes and reads cluster folders: the coordinators' addresses, the certificate of
// the cluster's own authority, and one holder's certificate and key.
//
// Init makes the only folder that also holds the authority's key, and Issue makes the others from
// it. A server is trusted because it holds a node certificate of the cluster, and is who that says.
package trust

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// The files of a cluster folder. ConfigFile is written last, so a folder that has it is whole.
const (
	ConfigFile       = "cluster.json"
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem"
	CertificateFile  = "cert.pem"
	KeyFile          = "key.pem"
)

// ServerName is the name that clients verify. Only node certificates carry it.
const ServerName = "longshore"

// Folder is a loaded cluster folder.
type Folder struct {
	Holder
	Coordinators []string
	Expires      time.Time
	// Authorities identifies those that the folder trusts, each by the SHA-256 of its public key in hexadecimal.
	Authorities []string

	dir         string
	authority   *x509.CertPool
	certificate tls.Certificate
}

type config struct {
	Coordinators []string `json:"coordinators"`
}

// Load reads a cluster folder. The error is fs.ErrNotExist if dir is not one.
func Load(dir string) (*Folder, error) {
	cfg, err := readConfig(dir)
	if err != nil {
		return nil, err
	}
	authorityPEM, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, err
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s holds no certificate; %s", filepath.Join(dir, AuthorityFile), reissue)
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("read the credentials in %s: %w; %s", dir, err, reissue)
	}
	if expires := pair.Leaf.NotAfter; time.Now().After(expires) {
		return nil, fmt.Errorf("%s holds %s, whose certificate expired at %s; renew it with `longshore cert issue`",
			dir, HolderOf(pair.Leaf).Describe(), expires.UTC().Format(time.RFC3339))
	}
	options := x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := pair.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("the certificate in %s is not valid: %w; %s", dir, err, reissue)
	}
	return &Folder{
		Coordinators: cfg.Coordinators,
		Holder:       HolderOf(pair.Leaf),
		Expires:      pair.Leaf.NotAfter,
		Authorities:  fingerprints(authorityPEM),
		dir:          dir,
		authority:    authority,
		certificate:  pair,
	}, nil
}

// fingerprints returns Folder.Authorities for the text of an AuthorityFile.
func fingerprints(text []byte) (all []string) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, fmt.Sprintf("%x", sha256.Sum256(cert.RawSubjectPublicKeyInfo)))
		}
	}
	return all
}

const reissue = "make new credentials with `longshore cert issue`"

// ServerTLS returns settings that admit only holders of a certificate of this cluster.
func (f *Folder) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{f.certificate},
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ClientCAs:                   f.authority,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS returns settings that accept only a node or coordinator of this cluster as the server.
func (f *Folder) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{f.certificate},
		RootCAs:                     f.authority,
		ServerName:                  ServerName,
		DynamicRecordSizingDisabled: true,
	}
}

// CheckAddress refuses anything but a host and port that others can dial.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q is not an address that others can dial: write HOST:PORT", address)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("%q has no valid port: write HOST:PORT", address)
	}
	return nil
}

// CheckCoordinators refuses a list that is empty, or has a bad or repeated address.
func CheckCoordinators(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("no coordinator is listed")
	}
	for i, address := range addresses {
		if err := CheckAddress(address); err != nil {
			return err
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("coordinator %s is listed twice", address)
		}
	}
	return nil
}

func readConfig(dir string) (config, error) {
	var cfg config
	path := filepath.Join(dir, ConfigFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cfg, fmt.Errorf("%s is not a cluster folder (%s: %w); name one made by `longshore up`, `init` or `cert issue`",
			dir, ConfigFile, fs.ErrNotExist)
	}
	if err != nil {
		return cfg, err
	}
	// People edit this file, and some editors add a byte-order mark.
	if err = json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &cfg); err == nil {
		err = CheckCoordinators(cfg.Coordinators)
	}
	if err != nil {
		return cfg, fmt.Errorf("read %s: %w", path, err)
	}
	return cfg, nil
}
