package trust

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var addresses = []string{"a.example:7400", "[::1]:7400", "127.0.0.1:7400"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t *testing.T) string {
	dir := t.TempDir()
	must(t, Init(dir, addresses))
	return dir
}

func contents(t *testing.T, dir string) []byte {
	entries, err := os.ReadDir(dir)
	must(t, err)
	var all []byte
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		all = append(append(all, entry.Name()...), data...)
	}
	return all
}

func TestIssuedFoldersHoldOnlyTheirOwnKey(t *testing.T) {
	authority := newAuthority(t)
	secret, err := os.ReadFile(filepath.Join(authority, AuthorityKeyFile))
	must(t, err)
	keys := []string{filepath.Join(authority, AuthorityKeyFile), filepath.Join(authority, KeyFile)}
	for _, role := range []Role{Client, Operator, Node} {
		dir := filepath.Join(t.TempDir(), "new", "folder")
		must(t, Issue(authority, role, dir))
		folder, err := Load(dir)
		must(t, err)
		if folder.Role != role || !slices.Equal(folder.Coordinators, addresses) {
			t.Errorf("issued %s, loaded %s with %v", role, folder.Role, folder.Coordinators)
		}
		if bytes.Contains(contents(t, dir), secret) {
			t.Errorf("the %s folder has the authority's key", role)
		}
		if err := Issue(dir, Operator, t.TempDir()); err == nil {
			t.Errorf("a %s folder issued credentials", role)
		}
		keys = append(keys, filepath.Join(dir, KeyFile))
	}
	for _, path := range keys {
		info, err := os.Stat(path)
		must(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
	}
}

func TestNothingOverwritesOtherCredentials(t *testing.T) {
	authority, other, stranger := newAuthority(t), newAuthority(t), t.TempDir()
	must(t, os.WriteFile(filepath.Join(stranger, KeyFile), []byte("a web server's key"), 0o600))
	for name, c := range map[string]struct {
		dir string
		do  func() error
	}{
		"init twice":                 {authority, func() error { return Init(authority, addresses) }},
		"init over a key":            {stranger, func() error { return Init(stranger, addresses) }},
		"issue over a key":           {stranger, func() error { return Issue(authority, Client, stranger) }},
		"issue over another cluster": {other, func() error { return Issue(authority, Operator, other) }},
		"node beside the authority":  {authority, func() error { return Issue(authority, Node, authority) }},
	} {
		before := contents(t, c.dir)
		if err := c.do(); err == nil || !bytes.Equal(before, contents(t, c.dir)) {
			t.Errorf("%s: got error %v, and the folder must not change", name, err)
		}
	}
}

func TestAnExpiredCertificateIsNamedAndRenewed(t *testing.T) {
	dir := newAuthority(t)
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, AuthorityFile), filepath.Join(dir, AuthorityKeyFile))
	must(t, err)
	expired, err := sign(&x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}, &authority)
	must(t, err)
	must(t, writeKey(dir, KeyFile, expired))
	must(t, writeFile(dir, CertificateFile, certificatePEM(expired), 0o644))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "expired") || !strings.Contains(err.Error(), "cert issue") {
		t.Fatalf("Load: %v", err)
	}
	must(t, Issue(dir, Operator, dir))
	_, err = Load(dir)
	must(t, err)
}

func TestAnEditedAddressListIsRead(t *testing.T) {
	dir := newAuthority(t)
	must(t, os.WriteFile(filepath.Join(dir, ConfigFile), []byte("\ufeff{\"coordinators\":\r\n[\"b.example:1\"]}\r\n"), 0o644))
	folder, err := Load(dir)
	must(t, err)
	if !slices.Equal(folder.Coordinators, []string{"b.example:1"}) {
		t.Fatalf("got %v", folder.Coordinators)
	}
}

func TestRenewingKeepsAFoldersAddressesAndRole(t *testing.T) {
	authority, dir := newAuthority(t), t.TempDir()
	must(t, Issue(authority, Node, dir))
	refused := func(role Role) {
		t.Helper()
		before := contents(t, dir)
		if err := Issue(authority, role, dir); err == nil || !bytes.Equal(before, contents(t, dir)) {
			t.Errorf("issuing for a %s gave %v, and the folder must not change", role, err)
		}
	}
	refused(Client)
	refused(Operator)
	must(t, os.WriteFile(filepath.Join(dir, ConfigFile), []byte(`{"coordinators": ["b.example:1",]}`), 0o644))
	refused(Node)

	must(t, os.WriteFile(filepath.Join(dir, ConfigFile), []byte(`{"coordinators": ["b.example:1"]}`), 0o644))
	before := contents(t, dir)
	must(t, Issue(authority, Node, dir))
	folder, err := Load(dir)
	must(t, err)
	if bytes.Equal(before, contents(t, dir)) || !slices.Equal(folder.Coordinators, []string{"b.example:1"}) {
		t.Errorf("the folder was not renewed, or lists %v", folder.Coordinators)
	}
}

func TestBadInput(t *testing.T) {
	for _, list := range [][]string{nil, {"host"}, {":7400"}, {"0.0.0.0:7400"}, {"h:0"}, {"h:70000"}, {"h:1", "h:1"}} {
		if err := Init(t.TempDir(), list); err == nil {
			t.Errorf("Init accepted %q", list)
		}
	}
	if _, err := Load(t.TempDir()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Load of an empty folder: %v", err)
	}
}

func TestAReplacementAuthorityKeepsTheCoordinators(t *testing.T) {
	next, node := t.TempDir(), t.TempDir()
	must(t, InitReplacement(next, newAuthority(t)))
	must(t, Issue(next, Node, node))
	folder, err := Load(node)
	must(t, err)
	if !slices.Equal(folder.Coordinators, addresses) {
		t.Errorf("the coordinators are %v", folder.Coordinators)
	}
}

func TestAnAuthorityThatTrustsAnotherStillIssues(t *testing.T) {
	dirs := []string{newAuthority(t), newAuthority(t)}
	var both []byte
	for _, dir := range dirs {
		own, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
		must(t, err)
		both = append(both, own...)
	}
	for _, dir := range dirs {
		must(t, os.WriteFile(filepath.Join(dir, AuthorityFile), both, 0o600))
		to := t.TempDir()
		must(t, Issue(dir, Client, to))
		_, err := Load(to)
		must(t, err)
	}
}
