package objstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"
)

// otherAddressTimeout is how long a name's other addresses get to serve an object that one address lacks.
const otherAddressTimeout = 2 * time.Second

// A bucket speaks one cloud's protocol. Its keys are whole object names, with the URL's prefix. It sends its
// requests through the transport that it was opened with, never retries, and returns this package's errors.
type bucket interface {
	get(ctx context.Context, key string, offset, length int64) (Object, error)
	// put stores body, which is at its start.
	put(ctx context.Context, key string, body io.ReadSeeker, mode putMode) error
	// delete may fail with errNoObject.
	delete(ctx context.Context, key string) error
	// list returns one page of the keys that start with prefix, in order, and the token of the next page or "".
	// It may leave out the keys up to after.
	list(ctx context.Context, prefix, after, token string) (page []Entry, next string, err error)
	// reloadCredentials makes later requests fetch their credentials again.
	reloadCredentials()
	// endpoint returns the server that the URL and the process's settings have chosen. It may be "" for the cloud's usual one.
	endpoint() string
}

type putMode int

const (
	putAlways   putMode = iota
	putIfAbsent         // fails with errConditionFailed if the key is taken
	putCorrupt          // sends a wrong checksum, so that the store refuses the body after reading it
)

// cloudStore is the Store for every cloud. It holds the rules that let a long job outlive changes to its store:
//
//   - A connection on which a request failed is not used again, and a [Retry] dials a new one.
//   - A denial has the credentials fetched again, and an untrusted certificate has the authorities read again.
//   - An object is missing or short only if none of the store's addresses serves it.
type cloudStore struct {
	at        location
	bucket    bucket
	transport *transport
}

func openCloud(ctx context.Context, at location, o Options) (Store, error) {
	t := newTransport(o)
	b, err := schemes[at.scheme].open(ctx, at, t)
	if err != nil {
		return nil, err
	}
	return &cloudStore{at, b, t}, nil
}

// Endpoint returns the server that this process's settings have chosen for a URL that names none, or else "".
// With different ones, two processes may reach different stores through one URL.
func (p RetryingStore) Endpoint() string {
	if s, ok := p.store.(*cloudStore); ok && s.at.options["endpoint"] == "" {
		return strings.TrimRight(s.bucket.endpoint(), "/")
	}
	return ""
}

func (s *cloudStore) key(name string) string { return path.Join(s.at.prefix, name) }

// send runs one call to the bucket, and discards whatever may have made it fail. It returns the connection
// that the call used, or nil.
func (s *cloudStore) send(ctx context.Context, call func(context.Context) error) (*storeConn, error) {
	ctx, used := traceConnection(ctx)
	err := call(ctx)
	for errors.Is(err, errRetired) { // the pool handed out such a connection, so the store got no whole request
		err = call(ctx)
	}
	conn := used.Load()
	if err == nil {
		return conn, nil
	}
	if conn != nil {
		conn.retired.Store(true)
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		s.transport.reloadAuthorities(ctx)
	} else if conn != nil && (errors.Is(err, ErrDenied) || errors.Is(err, ErrExpired)) {
		s.bucket.reloadCredentials()
	}
	return conn, err
}

func (s *cloudStore) Read(ctx context.Context, name string, offset, length int64) (object Object, err error) {
	if err := checkName(name); err != nil {
		return Object{}, err
	}
	get := func(ctx context.Context) (Object, error) { return s.bucket.get(ctx, s.key(name), offset, length) }
	conn, err := s.send(ctx, func(ctx context.Context) (err error) {
		object, err = get(ctx)
		return err
	})
	if conn != nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrOutOfRange)) {
		if object, ok := getFromAny(ctx, conn, get); ok {
			return object, nil
		} else if ctx.Err() != nil {
			err = ctx.Err()
		}
	}
	return object, s.describe("read", name, err)
}

// awaitAnswer asks a silent address again, with more patience, so that one which was only slow soon counts again.
func awaitAnswer(ctx context.Context, dialer *spreadingDialer, address string, get func(context.Context) (Object, error)) {
	ctx, cancel := context.WithTimeout(ctx, avoidDuration)
	defer cancel()
	object, err := get(ctx)
	if err == nil {
		_ = object.Close()
	}
	if ctx.Err() == nil {
		dialer.noteAnswered(address)
	}
}

// getFromAny asks all of a connection's other addresses at once, and returns the first object that one of them serves in time.
func getFromAny(ctx context.Context, conn *storeConn, get func(context.Context) (Object, error)) (Object, bool) {
	addresses := conn.otherAddresses(ctx)
	answers, done := make(chan Object), make(chan struct{})
	defer close(done)
	for _, address := range addresses {
		go func() {
			ctx, cancel := context.WithCancel(withRoute(ctx, route{address: address}))
			timeout := time.AfterFunc(otherAddressTimeout, func() {
				conn.dialer.noteSilent(address)
				cancel()
				awaitAnswer(context.WithoutCancel(ctx), conn.dialer, address, get)
			})
			object, err := get(ctx)
			if timeout.Stop(); err == nil {
				object.ReadCloser = cancelOnClose{object.ReadCloser, cancel}
			} else {
				cancel()
			}
			select {
			case answers <- object:
			case <-done:
				if err == nil {
					_ = object.Close() // another address was quicker
				}
			}
		}()
	}
	for range addresses {
		if object := <-answers; object.ReadCloser != nil {
			return object, true
		}
	}
	return Object{}, false
}

type cancelOnClose struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (c cancelOnClose) Close() error {
	defer c.cancel()
	return c.ReadCloser.Close()
}

func (s *cloudStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.put(ctx, name, body, putAlways)
}

func (s *cloudStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.put(ctx, name, body, putIfAbsent)
}

func (s *cloudStore) put(ctx context.Context, name string, body io.ReadSeeker, mode putMode) error {
	if err := checkName(name); err != nil {
		return err
	}
	_, err := s.send(ctx, func(ctx context.Context) error {
		if _, err := body.Seek(0, io.SeekStart); err != nil {
			return err
		}
		lent := &lentBody{body: body}
		defer lent.takeBack()
		return s.bucket.put(ctx, s.key(name), lent, mode)
	})
	if mode == putIfAbsent && errors.Is(err, errConditionFailed) {
		err = fs.ErrExist
	}
	return s.describe("write", name, err)
}

func (s *cloudStore) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	_, err := s.send(ctx, func(ctx context.Context) error { return s.bucket.delete(ctx, s.key(name)) })
	if errors.Is(err, errNoObject) {
		return nil
	}
	return s.describe("delete", name, err)
}

func (s *cloudStore) list(ctx context.Context, folder, token string) (page []Entry, next string, err error) {
	return s.listAfter(ctx, folder+"/", "", token)
}

// listAfter returns one page of the objects whose names start with start and sort after after, and are valid.
func (s *cloudStore) listAfter(ctx context.Context, start, after, token string) (page []Entry, next string, err error) {
	page, next, err = s.listAny(ctx, start, after, token)
	return slices.DeleteFunc(page, func(e Entry) bool { return !fs.ValidPath(e.Name) }), next, err
}

// listAny is listAfter with the names that no Store would write.
func (s *cloudStore) listAny(ctx context.Context, start, after, token string) (page []Entry, next string, err error) {
	base := strings.TrimPrefix(s.at.prefix+"/", "/")
	if after != "" {
		after = base + after
	}
	var keys []Entry
	_, err = s.send(ctx, func(ctx context.Context) (err error) {
		if keys, next, err = s.bucket.list(ctx, base+start, after, token); err == nil && next != "" && next == token {
			return errListingStuck
		}
		return err
	})
	if err != nil {
		return nil, "", s.describe("list", start, err)
	}
	for _, e := range keys {
		if name, ok := strings.CutPrefix(e.Name, base); ok && e.Name > after && strings.HasPrefix(name, start) {
			e.Name = name
			page = append(page, e)
		}
	}
	return page, next, nil
}

func (s *cloudStore) Close() error {
	s.transport.closeIdle()
	return nil
}

// describe names the object in a non-nil err.
func (s *cloudStore) describe(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s://%s/%s: %w", verb, s.at.scheme, s.at.bucket, s.key(name), err)
}
