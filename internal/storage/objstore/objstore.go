// Package objstore reads and writes the objects of a backup, in a cloud's bucket or in a directory.
//
// A Store never repeats a request after passing trouble, so that a caller which paces its own downloads sees
// every 503 and every stall. Such a caller marks its retries with [Retry].
// Callers that only want the bytes wrap it with Retrying.
//
// Errors are sorted by what the caller does next. Those that match fs.ErrNotExist, fs.ErrExist,
// fs.ErrInvalid or one of the sentinels below have a known cause; any other is passing trouble, worth
// a retry. An answer that is not recognisably the store's own, such as a gateway's page, is such trouble:
// never success, absence or the end of a listing. No error contains a credential.
package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"

	"github.com/longshore-db/longshore/internal/base/mounts"
)

var (
	// ErrThrottled means that the store asks for fewer requests.
	ErrThrottled = errors.New("the store is throttling requests")
	// ErrDenied means that credentials are missing, wrong, or not allowed to do this. It matches fs.ErrPermission.
	ErrDenied error = denied{}
	// ErrExpired means that the credentials have expired. The store reloads them for later calls.
	ErrExpired = errors.New("the store credentials have expired")
	// ErrArchived means that the object is in cold storage and has to be thawed first.
	ErrArchived = errors.New("the object is archived")
	// ErrOutOfRange means that a read starts at or beyond the object's end.
	ErrOutOfRange = errors.New("the object is shorter than the requested offset")
	// ErrNoBucket means that the bucket does not exist, or that a directory which was in use has gone.
	// For a bucket, the error also matches fs.ErrNotExist.
	ErrNoBucket error = absent("no such bucket")

	errNoObject error = absent("no such object")
	// errForeignAnswer is passing trouble, whatever status came with it.
	errForeignAnswer = errors.New("the answer is not the store's: check the endpoint, and any gateway on the way")
)

type denied struct{}

func (denied) Error() string        { return "access denied" }
func (denied) Is(target error) bool { return target == fs.ErrPermission }

// absent is an fs.ErrNotExist that says what is missing.
type absent string

func (a absent) Error() string      { return string(a) }
func (absent) Is(target error) bool { return target == fs.ErrNotExist }

// Store holds the objects under one URL. Names are slash-separated and relative to that URL.
// A Store is safe for concurrent use.
type Store interface {
	// Read returns up to length bytes from offset, or all from offset if length is negative.
	// Cancelling ctx also ends the body. A body that is cut short ends in an error, not in io.EOF.
	Read(ctx context.Context, name string, offset, length int64) (Object, error)
	// Put stores all of body, from its start, atomically and durably.
	Put(ctx context.Context, name string, body io.ReadSeeker) error
	// PutNew is like Put, but fails with fs.ErrExist if the name is taken.
	PutNew(ctx context.Context, name string, body io.ReadSeeker) error
	// Delete removes an object. It is no error if there is none.
	Delete(ctx context.Context, name string) error
	// Close releases idle connections.
	Close() error
}

// Object is the body of one read. The caller closes it.
type Object struct {
	io.ReadCloser
	Size       int64  // of the whole object, whatever range was read, or UnknownSize
	ETag       string // as in Entry, but for any quotes
	Generation int64  // as in Entry
}

// UnknownSize is an Object's Size if the store did not state it. The body then ends in io.EOF where the object does.
const UnknownSize = -1

// Options adjusts how a store is reached.
type Options struct {
	// Dial opens connections to a cloud store. Nil means an ordinary TCP dial.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// LookupHost returns the addresses of a store's or proxy's name. Nil means the system's resolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// Existing names a file or folder under the URL's directory, or "." for that one, which has been made already. If it
	// is missing, its share is probably not mounted, so every call fails with ErrNoBucket. The store neither makes nor
	// removes such a folder. Once it has seen its directory, every directory store treats "." so.
	Existing string
	// Waiting is for a caller that must never be held by a hung directory. It is told why while the directory is
	// slow to take a change, and nil when that wait ends. With it, RetryingStore.Put too returns when its context ends.
	Waiting func(error)
}

// Open returns the store at a URL that Normalize accepts. It sends no request.
func Open(ctx context.Context, url string, o Options) (Store, error) {
	at, err := parseLocation(url)
	if err != nil {
		return nil, err
	}
	if at.dir != "" {
		return newDirStore(at.dir, o), nil
	}
	return openCloud(ctx, at, o)
}

// Lasting reports whether err has a cause that an immediate retry cannot cure.
func Lasting(err error) bool {
	for _, cause := range []error{fs.ErrNotExist, fs.ErrExist, fs.ErrInvalid, ErrNoBucket, mounts.ErrUnmounted, ErrDenied, ErrExpired, ErrArchived, ErrOutOfRange} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// Refused reports whether the store will not serve an object now, as it is archived or denied.
// Without the right to list, S3 denies a missing object too, so this never shows that there is one.
func Refused(err error) bool { return errors.Is(err, ErrDenied) || errors.Is(err, ErrArchived) }

// checkName refuses names that could leave the store's prefix.
func checkName(name string) error {
	if name == "." || !fs.ValidPath(name) {
		return fmt.Errorf("object name %q: %w: use a relative path without empty, . or .. parts", name, fs.ErrInvalid)
	}
	return nil
}

// body joins a reader to the closer of what it reads from.
type body struct {
	io.Reader
	io.Closer
}
