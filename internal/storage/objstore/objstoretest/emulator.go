package objstoretest

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// Emulated is a running store emulator with one Bucket.
type Emulated struct {
	*emulator.Server
	Endpoint string
	URL      string // of the whole bucket
	Dir      string // holds the bucket's objects as files, which the test may change
}

// A test that forgets SetEnv must fail without a cloud's library asking a metadata address for credentials.
func init() {
	_ = os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_ = os.Setenv("GCE_METADATA_HOST", "127.0.0.1:0")
	_ = os.Setenv("AZURE_TOKEN_CREDENTIALS", "EnvironmentCredential")
}

// Emulator runs the store emulator on loopback until the test ends. Its clients need SetEnv.
func Emulator(t testing.TB, c emulator.Config) Emulated {
	t.Helper()
	root := t.TempDir()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, emulator.Dir(root).MakeBucket(Bucket)); err != nil {
		t.Fatal(err)
	}
	server, served := emulator.New(emulator.Dir(root), c), make(chan error)
	go func() { served <- server.Serve(l) }()
	t.Cleanup(func() {
		if err := errors.Join(server.Close(), <-served); err != nil {
			t.Error(err)
		}
	})
	endpoint := "http://" + l.Addr().String()
	return Emulated{server, endpoint, "s3://" + Bucket + "?endpoint=" + endpoint, filepath.Join(root, Bucket)}
}
