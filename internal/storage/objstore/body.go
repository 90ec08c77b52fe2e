package objstore

import (
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// setRange adds the Range header for a read, if it needs one.
func setRange(req *http.Request, offset, length int64) {
	if length > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
}

// isRange reports whether a read needs a Range header. Only such a read can be out of range.
func isRange(offset, length int64) bool { return offset > 0 || length > 0 }

// isServed reports whether the answer to a read has a status of success.
func isServed(resp *http.Response) bool {
	return resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
}

// servedObject returns the object in an answer that isServed. It closes the body if it fails.
func servedObject(resp *http.Response, offset, length int64) (Object, error) {
	size, err := objectSize(resp, offset)
	if err == nil && size != UnknownSize && offset >= size && isRange(offset, length) {
		err = ErrOutOfRange // some stores serve an empty range instead
	}
	if err != nil {
		return Object{}, errors.Join(err, resp.Body.Close())
	}
	if length >= 0 && (resp.ContentLength > length || resp.ContentLength < 0) {
		return Object{ReadCloser: body{io.LimitReader(resp.Body, length), resp.Body}, Size: size, ETag: resp.Header.Get("Etag")}, nil
	}
	return Object{ReadCloser: resp.Body, Size: size, ETag: resp.Header.Get("Etag")}, nil
}

// objectSize checks that resp is a body that starts at offset, and returns the whole object's size.
func objectSize(resp *http.Response, offset int64) (int64, error) {
	// An object may have any type, but a store sends each with an ETag.
	if resp.StatusCode == http.StatusOK && resp.Header.Get("Etag") == "" && strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html") {
		return 0, errForeignAnswer
	}
	contentRange := resp.Header.Get("Content-Range")
	switch {
	case resp.StatusCode == http.StatusOK && contentRange == "":
		if offset == 0 {
			return max(resp.ContentLength, UnknownSize), nil
		}
		return 0, errors.New("the store sent a whole object where a range was asked for: have any gateway on the way pass the Range header on")
	default: // rclone sends a range with 200
		span, total, _ := strings.Cut(contentRange, "/")
		size, err := strconv.ParseInt(total, 10, 64)
		if err == nil && strings.HasPrefix(span, "bytes "+strconv.FormatInt(offset, 10)+"-") {
			return size, nil
		}
	}
	return 0, errors.New("the store answered with another range than was asked for")
}

var checksumBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// checksum returns the digest of body, and rewinds it.
func checksum(sum hash.Hash, body io.ReadSeeker) ([]byte, error) {
	buffer := checksumBuffers.Get().(*[32 << 10]byte)
	defer checksumBuffers.Put(buffer)
	_, readErr := io.CopyBuffer(sum, body, buffer[:])
	_, seekErr := body.Seek(0, io.SeekStart)
	return sum.Sum(nil), errors.Join(readErr, seekErr)
}

// lentBody is an upload's body for the length of one request. An HTTP client may go on reading after an early
// answer, which would move the offset under the next request.
type lentBody struct {
	mu   sync.Mutex
	body io.ReadSeeker // nil once it is taken back
}

func (b *lentBody) takeBack() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.body = nil
}

func (b *lentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.body == nil {
		return 0, io.EOF
	}
	return b.body.Read(p)
}

func (b *lentBody) Seek(offset int64, whence int) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.body == nil {
		return 0, fs.ErrClosed
	}
	return b.body.Seek(offset, whence)
}
