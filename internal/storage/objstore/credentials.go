package objstore

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	// reloadInterval keeps a flood of failed requests from becoming a flood of reloads.
	reloadInterval = time.Second
	// reloadWait is how long a fetch may hold up requests that could use the credentials from before it.
	reloadWait = 4 * time.Second
	// sourceTimeout bounds one request to a source of credentials, and fetchTimeout a whole fetch.
	sourceTimeout = 10 * time.Second
	fetchTimeout  = time.Minute
	// defaultLifetime is assumed for credentials that state no expiry.
	defaultLifetime = 24 * time.Hour
)

// credentials gives one store's requests their keys or token, of type T.
//
// They are fetched when the store is first used, after a denial, and when half of their remaining life has passed.
// Only a fetch that succeeds replaces them, so an outage of their source goes unnoticed until they expire.
type credentials[T any] struct {
	// fetch reads the cloud's settings anew and asks the source that they name. The expiry may be zero.
	fetch  func(context.Context) (value T, expiry time.Time, err error)
	opened time.Time
	*credentialCache[T]
}

// credentialCaches maps a bucket and its settings to a *credentialCache. It is shared by the whole process,
// since a job opens its store many times.
var credentialCaches sync.Map

type credentialCache[T any] struct {
	mu      sync.Mutex
	value   T
	fetched time.Time // when the fetch that gave value began
	expiry  time.Time // zero while there is no value
	renewAt time.Time
	denied  time.Time // when the store last denied a request, to within reloadInterval

	began   time.Time     // of the latest fetch
	running chan struct{} // closed when that fetch ends, and nil afterwards
	err     error         // of the last fetch that ended
}

func newCredentials[T any](at location, fetch func(context.Context) (T, time.Time, error)) credentials[T] {
	at.prefix = ""
	cache, _ := credentialCaches.LoadOrStore(strings.Join(append(os.Environ(), at.String()), "\x00"), new(credentialCache[T]))
	return credentials[T]{fetch, time.Now(), cache.(*credentialCache[T])}
}

// reload makes the next request start a fetch.
func (c credentials[T]) reload() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.denied) >= reloadInterval {
		c.denied = time.Now()
	}
}

// get returns the credentials for a request. While it has unexpired ones, it waits for a fetch only if those
// are from before the store was opened or, for a retry, from before the last denial.
func (c credentials[T]) get(ctx context.Context) (none T, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	usable := now.Before(c.expiry) // by the wall clock, which may jump ahead of renewAt's
	if c.running == nil && (now.After(c.renewAt) || !usable && c.err == nil || c.began.Before(c.opened) || c.began.Before(c.denied)) {
		c.began, c.running = now, make(chan struct{})
		go c.renew()
	}
	outdated := c.fetched.Before(c.opened) || c.fetched.Before(c.denied) && routeOf(ctx).failures > 0
	if running := c.running; running != nil && (!usable || outdated && c.err == nil) {
		var timeout <-chan time.Time
		if usable {
			timeout = time.After(c.began.Add(reloadWait).Sub(now))
		}
		c.mu.Unlock()
		select {
		case <-running:
		case <-timeout:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	switch {
	case ctx.Err() != nil:
		return none, context.Cause(ctx)
	case now.Before(c.expiry):
		return c.value, nil
	}
	return none, credentialError{c.err}
}

func (c credentials[T]) renew() {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	value, expiry, err := c.fetch(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if expiry.IsZero() {
		expiry = now.Add(defaultLifetime)
	} else if soonest := now.Add(2 * reloadInterval); expiry.Before(soonest) {
		expiry = soonest // the store may accept them still, as when this machine's clock is ahead
	}
	if c.err = err; err == nil {
		c.value, c.fetched, c.expiry = value, c.began, expiry
	}
	c.renewAt = now.Add(max(reloadInterval, c.expiry.Sub(now)/2))
	close(c.running)
	c.running = nil
}

// credentialError says why there are no credentials to send a request with.
type credentialError struct{ error }

func (e credentialError) Unwrap() error { return e.error }

// sourceFailure sorts a failed request for credentials by its HTTP status, which is 0 if there was no answer.
func sourceFailure(source string, status int, code, advice string) error {
	switch {
	case status == 0:
		return fmt.Errorf("%s does not answer: check that this process can reach it", source)
	case status/100 != 4 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		return fmt.Errorf("%s failed (%s)", source, code)
	}
	return fmt.Errorf("%w: %s refused this process (%s): %s", ErrDenied, source, code, advice)
}

// setBearer adds a token to a request, unless it is empty.
func setBearer(req *http.Request, tokens credentials[string]) error {
	token, err := tokens.get(req.Context())
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}

// fetchNoToken is the source for a store that needs none.
func fetchNoToken(context.Context) (string, time.Time, error) { return "", time.Time{}, nil }
