package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// TestOperatorsFirstDay takes real processes from `up` through a restore to `down`, and checks who
// gets in and that the store's secrets appear nowhere.
func TestOperatorsFirstDay(t *testing.T) {
	const secret, token = "secret-4f9d1c7be2a0", "token-93b6e05d8a1c"
	objstoretest.SetEnv(t)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_SESSION_TOKEN", token)
	store, dir, app := objstoretest.Emulator(t, emulator.Config{}), t.TempDir(), t.TempDir()
	t.Setenv(clusterVariable, dir)
	var output bytes.Buffer
	run := func(args ...string) transcript {
		r := transcribe(t.Context(), t, args...)
		output.WriteString(r.stdout + r.stderr)
		return r
	}
	t.Cleanup(func() { transcribe(context.Background(), t, "down").want(0) })

	run("lab", "gen", "--to", store.URL, "--tables", "5", "--files", "10", "--bytes", "2MB").want(0)
	run("up", "--dir", dir, "--nodes", "3").want(0)
	if members := run("nodes", "--json").want(0).objects(); len(members) != 6 {
		t.Fatalf("the members are %v", members)
	}
	store.SetFaults(emulator.Faults{Denied: true})
	run("restore", store.URL).want(1, "denied")
	store.SetFaults(emulator.Faults{})
	run("restore", store.URL, "--id", "one", "--json").want(0).wantFields(map[string]any{"state": "succeeded", "tables_done": 5.0})
	run("shards").want(0, "serving")
	restored := run("export").want(0).stdout

	run("cert", "issue", "--role", "client", "--to", app).want(0)
	run("jobs", "--cluster", app).want(1, "permission denied")
	checkOnlyMembersGetIn(t, dir)

	run("down", "--dir", dir).want(0)
	run("up", "--dir", dir).want(0)
	run("job", "wait", "one").want(0, "succeeded")
	if again := run("export", "--cluster", app).want(0).stdout; again != restored || restored == "" {
		t.Errorf("exported %d bytes before the restart, and %d other bytes after it", len(restored), len(again))
	}

	checkNoSecret := func(where string, data []byte) {
		if bytes.Contains(data, []byte(secret)) || bytes.Contains(data, []byte(token)) {
			t.Errorf("a secret shows in %s", where)
		}
	}
	checkNoSecret("the output", output.Bytes())
	run("down", "--dir", dir).want(0)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		checkNoSecret(path, data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkOnlyMembersGetIn(t *testing.T, dir string) {
	cluster, err := local.Existing(dir)
	if err != nil {
		t.Fatal(err)
	}
	folder, err := trust.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	for name, certificate := range map[string]tls.Certificate{
		"own": folder.ClientTLS().Certificates[0], "no": {}, "foreign": trusttest.Folders(t).Operator.ClientTLS().Certificates[0],
	} {
		config := folder.ClientTLS()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		for _, p := range cluster.Processes() {
			response, err := client.Get("https://" + p.Listen + "/healthz")
			if err == nil {
				response.Body.Close()
			}
			if (err == nil) != (name == "own") {
				t.Errorf("%s, given %s certificate: %v", p.Name, name, err)
			}
		}
	}
}
