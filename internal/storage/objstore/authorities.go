package objstore

import (
	"cmp"
	"context"
	"crypto/x509"
	"os"
	"path/filepath"
	"time"
)

// reloadAuthorities makes later connections trust the certificate authorities that the settings name now.
func (t *transport) reloadAuthorities(ctx context.Context) {
	t.reloading.Lock()
	defer t.reloading.Unlock()
	if time.Since(t.reloaded) < reloadInterval {
		return
	}
	// A file that is being rewritten may not parse; the old authorities stay until it does.
	if roots, err := t.authorities(ctx); err == nil && !roots.Equal(t.pools.Load().shared.TLSClientConfig.RootCAs) {
		t.trust(roots)
	}
	t.reloaded = time.Now()
}

// systemAuthorities returns the machine's authorities, with any that were added since this process first read them.
// The standard library reads these files only once.
func systemAuthorities(context.Context) (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	files := []string{os.Getenv("SSL_CERT_FILE")}
	for _, dir := range filepath.SplitList(cmp.Or(os.Getenv("SSL_CERT_DIR"), "/etc/ssl/certs:/etc/pki/tls/certs")) {
		entries, _ := os.ReadDir(dir) // each system has only some of these
		for _, entry := range entries {
			files = append(files, filepath.Join(dir, entry.Name()))
		}
	}
	for _, file := range files {
		if certificates, err := os.ReadFile(file); err == nil {
			roots.AppendCertsFromPEM(certificates)
		}
	}
	return roots, nil
}
