package emulator

import (
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"net/http"
)

// s3Error is a refusal as S3 words it.
type s3Error struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string `xml:",omitempty"`
	status  int
}

func (e *s3Error) Error() string { return e.Code }

func (e *s3Error) Is(target error) bool {
	return target == fs.ErrNotExist && e.status == http.StatusNotFound
}

var (
	errInvalidName    = &s3Error{status: http.StatusBadRequest, Code: "InvalidURI"}
	errBadArgument    = &s3Error{status: http.StatusBadRequest, Code: "InvalidArgument"}
	errBadDigest      = &s3Error{status: http.StatusBadRequest, Code: "BadDigest"}
	errIncomplete     = &s3Error{status: http.StatusBadRequest, Code: "IncompleteBody"}
	errInvalidPart    = &s3Error{status: http.StatusBadRequest, Code: "InvalidPart"}
	errExpired        = &s3Error{status: http.StatusBadRequest, Code: "ExpiredToken"}
	errDenied         = &s3Error{status: http.StatusForbidden, Code: "AccessDenied"}
	errUnknownKey     = &s3Error{status: http.StatusForbidden, Code: "InvalidAccessKeyId"}
	errArchived       = &s3Error{status: http.StatusForbidden, Code: "InvalidObjectState"}
	errNoBucket       = &s3Error{status: http.StatusNotFound, Code: "NoSuchBucket"}
	errNoKey          = &s3Error{status: http.StatusNotFound, Code: "NoSuchKey"}
	errNoUpload       = &s3Error{status: http.StatusNotFound, Code: "NoSuchUpload"}
	errExists         = &s3Error{status: http.StatusPreconditionFailed, Code: "PreconditionFailed"}
	errInvalidRange   = &s3Error{status: http.StatusRequestedRangeNotSatisfiable, Code: "InvalidRange"}
	errInternal       = &s3Error{status: http.StatusInternalServerError, Code: "InternalError"}
	errNotImplemented = &s3Error{status: http.StatusNotImplemented, Code: "NotImplemented"}
	errSlowDown       = &s3Error{status: http.StatusServiceUnavailable, Code: "SlowDown"}
)

func (r *request) refuse(err error) {
	refusal, ok := errors.AsType[*s3Error](err)
	switch {
	case ok:
	case errors.Is(err, fs.ErrNotExist):
		refusal = errNoKey
	case errors.Is(err, fs.ErrExist):
		refusal = errExists
	default:
		refusal = &s3Error{status: errInternal.status, Code: errInternal.Code, Message: err.Error()}
	}
	// A client that is still sending would see a broken pipe in place of the answer.
	if r.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, r.Body)
	}
	_ = r.reply(refusal.status, refusal)
}

// reply sends v as XML. It returns nil for its caller's convenience: only a reader that has left can
// make it fail.
func (r *request) reply(status int, v any) error {
	r.w.Header().Set("Content-Type", "application/xml")
	r.w.WriteHeader(status)
	_ = xml.NewEncoder(r.w).Encode(v)
	return nil
}

// noContent answers 204 unless there is an error to pass on.
func (r *request) noContent(err error) error {
	if err == nil {
		r.w.WriteHeader(http.StatusNoContent)
	}
	return err
}
