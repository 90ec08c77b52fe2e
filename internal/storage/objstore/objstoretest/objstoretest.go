// Package objstoretest gives tests dummy credentials and a server on loopback for each cloud.
package objstoretest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// Bucket exists in the server that SeaweedFS starts.
const Bucket = "backups"

// SetEnv gives the test, and the processes it starts, the settings of Environ. Like t.Setenv, it cannot be
// used in a parallel test.
func SetEnv(t testing.TB) {
	for _, setting := range Environ() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// SeaweedFS runs a real S3 server on loopback until the test ends, and returns its endpoint. The server
// has an empty Bucket and accepts only the credentials of SetEnv.
func SeaweedFS(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, emulator.AccessKeyID, emulator.SecretAccessKey)
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"}
	services := []string{"s3", "master", "volume", "filer"}
	ports := freePorts(2 * len(services))
	for i, service := range services {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*i+1]))
	}
	t.Cleanup(func() {
		for i, service := range services {
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, ports[2*i+1])) // it ignores TMPDIR
		}
	})
	endpoint := fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	runServer(t, dir, func(ctx context.Context) error { return makeBucket(ctx, endpoint) }, "weed", args...)
	return endpoint
}

// makeBucket waits until the server has made Bucket and can store an object in it.
func makeBucket(ctx context.Context, endpoint string) error {
	client := s3.New(s3.Options{BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(emulator.AccessKeyID, emulator.SecretAccessKey, "")})
	bucket, key := new(Bucket), new("ready")
	for ; ; time.Sleep(100 * time.Millisecond) {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
		if err == nil {
			break
		}
		if ctx.Err() != nil {
			return err
		}
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("ready")})
		if err == nil {
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// freePorts finds n unused ports below the range that the kernel hands out, so that no other
// connection takes one before the server binds it.
func freePorts(n int) []int {
	var ports []int
	for port := 10000 + rand.N(20000); len(ports) < n; port++ {
		if l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil && l.Close() == nil {
			ports = append(ports, port)
		}
	}
	return ports
}
