package objstoretest

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/base/tooltest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// AzureAccount is the only account in the server that Azurite starts.
const AzureAccount = "longshore"

var azureKey = base64.StdEncoding.EncodeToString([]byte("dummy"))

// Clouds maps each URL scheme to a function that runs that cloud's emulator on loopback until the test
// ends, and returns its endpoint. The emulator has an empty Bucket.
var Clouds = map[string]func(testing.TB) (endpoint string){
	"s3":     func(t testing.TB) string { return Emulator(t, emulator.Config{}).Endpoint },
	"gs":     FakeGCS,
	"azblob": Azurite,
}

// URL returns the URL of a prefix in an emulator's Bucket.
func URL(scheme, prefix, endpoint string) string {
	return scheme + "://" + Bucket + "/" + prefix + "?endpoint=" + endpoint
}

// Environ returns dummy settings for every cloud, as NAME=value. They keep each cloud's
// library away from the user's own credentials and from the machine's metadata address.
func Environ() []string {
	return append(emulator.Environ(),
		"GOOGLE_APPLICATION_CREDENTIALS=", "GCE_METADATA_HOST=127.0.0.1:0", "STORAGE_EMULATOR_HOST=127.0.0.1:0",
		"AZURE_STORAGE_ACCOUNT="+AzureAccount, "AZURE_STORAGE_KEY="+azureKey, "AZURE_STORAGE_SAS_TOKEN=", "AZURE_STORAGE_CONNECTION_STRING=",
		"AZURE_TOKEN_CREDENTIALS=EnvironmentCredential", "AZURE_TENANT_ID=")
}

// FakeGCS runs fake-gcs-server, which checks no credentials. See Clouds.
func FakeGCS(t testing.TB) string {
	t.Helper()
	port := strconv.Itoa(freePorts(1)[0])
	endpoint := "http://127.0.0.1:" + port
	makeBucket := func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+"/storage/v1/b", strings.NewReader(`{"name": "`+Bucket+`"}`))
		if err != nil {
			return err
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		if resp.StatusCode != http.StatusOK {
			err = errors.New(resp.Status)
		}
		return errors.Join(err, resp.Body.Close())
	}
	runServer(t, t.TempDir(), makeBucket, "fake-gcs-server", "-host", "127.0.0.1", "-port", port, "-public-host", "127.0.0.1:"+port,
		"-scheme", "http", "-backend", "memory", "-log-level", "error")
	return endpoint
}

// Azurite runs Azurite's blob service, which accepts only the key of Environ. See Clouds.
func Azurite(t testing.TB) string {
	t.Helper()
	port := strconv.Itoa(freePorts(1)[0])
	endpoint := "http://127.0.0.1:" + port
	makeContainer := func(ctx context.Context) error {
		client, err := container.NewClientFromConnectionString(
			"AccountName="+AzureAccount+";AccountKey="+azureKey+";BlobEndpoint="+endpoint+"/"+AzureAccount, Bucket, nil)
		if err == nil {
			_, err = client.Create(policy.WithRetryOptions(ctx, policy.RetryOptions{MaxRetries: -1}), nil)
		}
		return err
	}
	runServer(t, t.TempDir(), makeContainer, "azurite-blob", "--blobHost", "127.0.0.1", "--blobPort", port,
		"--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck", "--silent")
	return endpoint
}

// runServer runs a program in dir until the test ends, and waits until prepare succeeds.
func runServer(t testing.TB, dir string, prepare func(context.Context) error, program string, args ...string) {
	t.Helper()
	slowtest.SkipIfShort(t)
	var log strings.Builder
	running, kill := context.WithCancel(context.Background())
	cmd := exec.CommandContext(running, tooltest.Find(t, program), args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &log, &log
	cmd.Env = []string{"TMPDIR=" + dir, "HOME=" + dir, "PATH=" + os.Getenv("PATH"), "AZURITE_ACCOUNTS=" + AzureAccount + ":" + azureKey}
	stop := func() {
		kill()
		_ = cmd.Wait() // reports the kill
	}
	t.Cleanup(stop)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(running, 2*time.Minute)
	defer cancel()
	for err := prepare(ctx); err != nil; err = prepare(ctx) {
		if ctx.Err() != nil {
			stop()
			t.Fatalf("%s did not start: %v\n%s", program, err, &log)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
