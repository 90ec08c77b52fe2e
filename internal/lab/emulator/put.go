package emulator

import (
	"bufio"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"hash"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

func putObject(r *request, buckets Buckets, body io.Reader) error {
	if err := buckets.Put(r.bucket, r.key, body, r.Header.Get("If-None-Match") == "*"); err != nil {
		return err
	}
	object, err := buckets.Open(r.bucket, r.key)
	if err != nil {
		return err
	}
	defer object.Close()
	r.w.Header().Set("Etag", object.etag())
	return nil
}

// uploadBody returns the payload of a PUT. The aws-chunked encoding is HTTP's chunked encoding again,
// with signatures as chunk extensions and a checksum as trailer.
func uploadBody(r *http.Request) io.Reader {
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") || strings.Contains(r.Header.Get("Content-Encoding"), "aws-chunked") {
		return wholeBody{httputil.NewChunkedReader(bufio.NewReader(r.Body))}
	}
	return wholeBody{r.Body}
}

// wholeBody blames the client for a body that breaks off.
type wholeBody struct{ io.Reader }

func (b wholeBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = errIncomplete
	}
	return n, err
}

// checkMD5 makes a body end in an error unless it has the digest, which is in base64 or empty.
func checkMD5(body io.Reader, digest string) io.Reader {
	if digest == "" {
		return body
	}
	sum := md5.New()
	return io.MultiReader(io.TeeReader(body, sum), digestCheck{sum, digest})
}

// digestCheck is the empty end of a body.
type digestCheck struct {
	sum  hash.Hash
	want string
}

func (c digestCheck) Read([]byte) (int, error) {
	if base64.StdEncoding.EncodeToString(c.sum.Sum(nil)) != c.want {
		return 0, errBadDigest
	}
	return 0, io.EOF
}

// uploads keeps the parts of each unfinished multipart upload in a temporary directory.
type uploads struct {
	dirs sync.Map // upload id to directory
}

type uploadResult struct {
	XMLName     xml.Name
	Bucket, Key string
	UploadID    string `xml:"UploadId,omitempty"`
	ETag        string `xml:",omitempty"`
}

func (u *uploads) handle(r *request, buckets Buckets, query url.Values) error {
	if query.Has("uploads") && r.Method == http.MethodPost {
		dir, err := os.MkdirTemp("", "longshore-upload-")
		if err != nil {
			return err
		}
		id := filepath.Base(dir)
		u.dirs.Store(id, dir)
		return r.reply(http.StatusOK, uploadResult{XMLName: xml.Name{Local: "InitiateMultipartUploadResult"}, Bucket: r.bucket, Key: r.key, UploadID: id})
	}
	id := query.Get("uploadId")
	dir, ok := u.dirs.Load(id)
	if !ok {
		return errNoUpload
	}
	switch r.Method {
	case http.MethodPut:
		return putPart(r, dir.(string), query.Get("partNumber"))
	case http.MethodDelete:
		return r.noContent(u.drop(id))
	case http.MethodPost:
		if err := errors.Join(joinParts(r, buckets, dir.(string)), u.drop(id)); err != nil {
			return err
		}
		return r.reply(http.StatusOK, uploadResult{XMLName: xml.Name{Local: "CompleteMultipartUploadResult"}, Bucket: r.bucket, Key: r.key, ETag: r.w.Header().Get("Etag")})
	}
	return errNotImplemented
}

func putPart(r *request, dir, number string) error {
	n, err := strconv.Atoi(number)
	if err != nil || n < 1 {
		return errBadArgument
	}
	f, err := os.CreateTemp(dir, "partial")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, uploadBody(r.Request))
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	r.w.Header().Set("Etag", strconv.Quote("part-"+strconv.Itoa(n)))
	return os.Rename(f.Name(), filepath.Join(dir, strconv.Itoa(n)))
}

func joinParts(r *request, buckets Buckets, dir string) error {
	var list struct{ Part []struct{ PartNumber int } }
	if err := xml.NewDecoder(r.Body).Decode(&list); err != nil || len(list.Part) == 0 {
		return errBadArgument
	}
	var parts []io.Reader
	for _, part := range list.Part {
		f, err := os.Open(filepath.Join(dir, strconv.Itoa(part.PartNumber)))
		if err != nil {
			return errInvalidPart
		}
		defer func() { _ = f.Close() }()
		parts = append(parts, f)
	}
	return putObject(r, buckets, io.MultiReader(parts...))
}

func (u *uploads) drop(id any) error {
	if dir, ok := u.dirs.LoadAndDelete(id); ok {
		return os.RemoveAll(dir.(string))
	}
	return nil
}

func (u *uploads) dropAll() (err error) {
	for id := range u.dirs.Range {
		err = errors.Join(err, u.drop(id))
	}
	return err
}
