package emulator

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

var buffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func (s *Server) getObject(r *request) error {
	object, err := s.objects.Open(r.bucket, r.key)
	if err != nil {
		return err
	}
	defer object.Close()
	start, end, partial := parseRange(r.Header.Get("Range"), object.Size)
	if partial && start >= object.Size {
		return errInvalidRange
	}
	header := r.w.Header()
	header["Content-Type"] = nil
	header.Set("Content-Length", strconv.FormatInt(end-start, 10))
	header.Set("Last-Modified", object.Modified.UTC().Format(http.TimeFormat))
	header.Set("Etag", object.etag())
	if partial {
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, object.Size))
		r.w.WriteHeader(http.StatusPartialContent)
	}
	if r.Method == http.MethodHead {
		return nil
	}
	if r.fate.faulty() && start < end {
		at := start + int64(r.fate.where*float64(end-start))
		s.send(r, object, start, at, false)
		_ = http.NewResponseController(r.w).Flush() // a failure shows in the next write
		r.pause(r.fate.stall)
		if r.fate.cut {
			panic(http.ErrAbortHandler)
		}
		start = at
	}
	s.send(r, object, start, end, r.fate.flip)
	return nil
}

// send writes the object's bytes in [start, end), perhaps with a bit of the first one flipped.
func (s *Server) send(r *request, object io.ReaderAt, start, end int64, flip bool) {
	buffer := buffers.Get().(*[128 << 10]byte)
	defer buffers.Put(buffer)
	for start < end {
		part := buffer[:min(end-start, int64(len(buffer)))]
		if n, _ := object.ReadAt(part, start); n < len(part) {
			panic(http.ErrAbortHandler)
		}
		if flip {
			part[0] ^= 1
			flip = false
		}
		s.bytes.Add(int64(len(part))) // first, so that a reader who has the bytes finds them counted
		if n, err := r.w.Write(part); err != nil {
			s.bytes.Add(int64(n - len(part)))
			panic(http.ErrAbortHandler)
		}
		start += int64(len(part))
	}
}

// parseRange returns the bytes [start, end) that a Range header asks for. Like S3, it ignores a header
// that is malformed or has several ranges.
func parseRange(header string, size int64) (start, end int64, partial bool) {
	span, isBytes := strings.CutPrefix(header, "bytes=")
	first, last, isSpan := strings.Cut(span, "-")
	if !isBytes || !isSpan {
		return 0, size, false
	}
	from, fromErr := strconv.ParseUint(first, 10, 63)
	to, toErr := strconv.ParseUint(last, 10, 63)
	switch {
	case first == "" && toErr == nil:
		return max(size-int64(to), 0), size, true
	case fromErr == nil && last == "":
		return int64(from), size, true
	case fromErr == nil && toErr == nil && from <= to:
		return int64(from), min(int64(to), size-1) + 1, true
	}
	return 0, size, false
}
