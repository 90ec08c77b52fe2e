package emulator_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/longshore-db/longshore/internal/base/tooltest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// call makes one request. Headers come as name, value, name, value.
func call(method, url, body string, headers ...string) (status int, reply string, err error) {
	req := must(http.NewRequest(method, url, strings.NewReader(body)))
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, "", err
	}
	data, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(data), errors.Join(err, resp.Body.Close())
}

func TestSDK(t *testing.T) {
	e, ctx, bucket := objstoretest.Emulator(t, emulator.Config{}), t.Context(), new("made")
	client := s3.New(s3.Options{BaseEndpoint: &e.Endpoint, UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider("id", "secret", "")})
	must(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	if got := must(client.ListBuckets(ctx, nil)).Buckets; len(got) != 2 {
		t.Errorf("listed %d buckets", len(got))
	}
	for _, key := range []string{"a/1", "a/2", "a-b", "b/c/1", "b/c/2", "b/d & e", "c"} {
		must(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(key)}))
	}
	for query, want := range map[[2]string]string{
		{"", ""}: "a-b,a/1,a/2,b/c/1,b/c/2,b/d & e,c", {"", "/"}: "a-b,a/,b/,c", {"b/", "/"}: "b/c/,b/d & e", {"a", ""}: "a-b,a/1,a/2", {"c/x/", ""}: "", {"../", ""}: "",
	} {
		var got []string
		pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &query[0], Delimiter: &query[1], MaxKeys: new(int32(1))})
		for pages.HasMorePages() {
			page := must(pages.NextPage(ctx))
			for _, o := range page.Contents {
				got = append(got, *o.Key)
			}
			for _, p := range page.CommonPrefixes {
				got = append(got, *p.Prefix)
			}
		}
		if strings.Join(got, ",") != want {
			t.Errorf("list %q: got %q, want %q", query, got, want)
		}
	}

	key := new("joined")
	id := must(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	var parts types.CompletedMultipartUpload
	for i, text := range []string{"0123", "456789"} {
		number := new(int32(i + 1))
		part := must(client.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: id, PartNumber: number, Body: strings.NewReader(text)}))
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	must(client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id, MultipartUpload: &parts}))
	for span, want := range map[string]string{"bytes=2-4": "234", "bytes=7-": "789", "bytes=-2": "89", "bytes=8-99": "89", "bytes=5-1": "0123456789"} {
		if got := must(io.ReadAll(must(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, Range: &span})).Body)); string(got) != want {
			t.Errorf("%s: got %q", span, got)
		}
	}
	if got := *must(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})).ContentLength; got != 10 {
		t.Errorf("HEAD gave a size of %d", got)
	}
}

func TestRclone(t *testing.T) {
	rclone := tooltest.Find(t, "rclone")
	e, from, to := objstoretest.Emulator(t, emulator.Config{}), t.TempDir(), t.TempDir()
	files := map[string]int{"empty": 0, "a b/é+%.sst": 5000, "a b/c/in parts": 11 << 20}
	for name, size := range files {
		data := make([]byte, size)
		must(rand.NewChaCha8([32]byte{}).Read(data))
		check(os.MkdirAll(filepath.Dir(filepath.Join(from, name)), 0o777))
		check(os.WriteFile(filepath.Join(from, name), data, 0o666))
	}
	remote := fmt.Sprintf(":s3,provider=Other,env_auth,endpoint=%q:%s/p", e.Endpoint, objstoretest.Bucket)
	for _, args := range [][]string{
		{"copy", "--s3-upload-cutoff=5M", from, remote},
		{"copy", "--multi-thread-cutoff=1M", "--multi-thread-chunk-size=4M", remote, to},
		{"delete", remote},
	} {
		cmd := exec.CommandContext(t.Context(), rclone, append(args, "--config="+os.DevNull, "--retries=1", "--low-level-retries=1")...)
		cmd.Env = emulator.Environ()
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("rclone %v: %v\n%s", args, err, out)
		}
	}
	for name := range files {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(from, name))), must(os.ReadFile(filepath.Join(to, name)))) {
			t.Errorf("%s came back changed", name)
		}
		if _, err := os.Stat(filepath.Join(e.Dir, "p", name)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s was not deleted", name)
		}
	}
}

func TestChunkedUploadsAndBadRequests(t *testing.T) {
	e := objstoretest.Emulator(t, emulator.Config{})
	signed := "5;chunk-signature=ab\r\nhello\r\n1;chunk-signature=cd\r\n!\r\n0;chunk-signature=ef\r\nx-amz-checksum-crc32:AAAA\r\n\r\n"
	for _, step := range []struct {
		method, path, body string
		status             int
		reply              string
	}{
		{"PUT", "/backups/k", signed, 200, ""},
		{"PUT", "/backups/k", signed[:25], 400, "IncompleteBody"},
		{"GET", "/backups/k", "", 200, "hello!"},
		{"GET", "/backups/a/%2E%2E/k", "", 400, "InvalidURI"},
		{"GET", "/%2E%2E/k", "", 400, "InvalidURI"},
		{"GET", "/backups?max-keys=x", "", 400, "InvalidArgument"},
		{"POST", "/backups/k?uploadId=x", "", 404, "NoSuchUpload"},
	} {
		status, reply, err := call(step.method, e.Endpoint+step.path, step.body, "Content-Encoding", "aws-chunked")
		if err != nil || status != step.status || !strings.Contains(reply, step.reply) {
			t.Errorf("%s %s: %d %q, %v", step.method, step.path, status, reply, err)
		}
	}
	var stats emulator.Stats
	_, reply, err := call("GET", e.Endpoint+"/_stats", "")
	check(errors.Join(err, json.Unmarshal([]byte(reply), &stats)))
	if stats != (emulator.Stats{Requests: 7, Bytes: 6, Received: 130}) {
		t.Errorf("stats: %s", reply)
	}
}

func TestFaultsFollowTheSeed(t *testing.T) {
	text := strings.Repeat("a", 1000)
	run := func(seed uint64) (outcomes string) {
		e := objstoretest.Emulator(t, emulator.Config{Seed: seed, Faults: emulator.Faults{Match: "bad", Errors: 0.2, Cuts: 0.2, Flips: 0.2}})
		for _, name := range []string{"good", "bad"} {
			check(os.WriteFile(filepath.Join(e.Dir, name), []byte(text), 0o666))
			for range 50 {
				switch status, reply, err := call("GET", e.Endpoint+"/backups/"+name, ""); {
				case err != nil && len(reply) < len(text):
					outcomes += "c"
				case status == 500:
					outcomes += "e"
				case reply == text:
					outcomes += "."
				case strings.Count(reply, "a") == len(text)-1:
					outcomes += "f"
				}
			}
		}
		return outcomes
	}
	got := run(1)
	if len(got) != 100 || got[:50] != strings.Repeat(".", 50) || got != run(1) || got == run(2) ||
		!strings.Contains(got, "c") || !strings.Contains(got, "e") || !strings.Contains(got, "f") {
		t.Errorf("outcomes: %s", got)
	}
}

func TestPack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pack")
	w := must(emulator.CreatePack(path))
	bucket := w.Bucket("b")
	want := map[string]string{"a": "first", "b/c": "", "d": "last"}
	for key, text := range want {
		check(bucket.PutNew(t.Context(), key, strings.NewReader("replaced")))
		check(bucket.Put(t.Context(), key, strings.NewReader(text)))
	}
	if err := bucket.PutNew(t.Context(), "a", strings.NewReader("x")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("PutNew over an object: %v", err)
	}
	check(w.Close())
	pack := must(emulator.OpenPack(path))
	for key, text := range want {
		object := must(pack.Open("b", key))
		if got := must(io.ReadAll(io.NewSectionReader(object, 0, object.Size))); string(got) != text {
			t.Errorf("%s holds %q", key, got)
		}
	}
	check(pack.Close())
}
