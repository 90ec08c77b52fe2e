package objstore

import (
	"context"
	"errors"
	"sync"
)

// RefusedUploads remembers the last real upload to each URL that was called too large or a bad request. TryUpload
// cannot find such a path: its body is small, and it is a bad request on purpose. The zero value is ready, and is
// safe for concurrent use.
type RefusedUploads struct {
	mu    sync.Mutex
	byURL map[string]refusedUpload
}

type refusedUpload struct {
	size   int64
	answer string
}

// uploadRefusal returns the words with which an upload was called too large or a bad request, or "".
// A complaint about its digest is none, since the whole body has then reached the store.
func uploadRefusal(err error) string {
	if large, ok := errors.AsType[tooLargeError](err); ok {
		return large.Error()
	}
	if bad, ok := errors.AsType[badRequestError](err); ok && bad.code != "BadDigest" && bad.code != "InvalidDigest" {
		return bad.Error()
	}
	return ""
}

// Note takes the result of an upload, and reports whether it is such a refusal. One is forgotten once as much is stored.
func (r *RefusedUploads) Note(url string, size int64, err error) (refused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer := uploadRefusal(err)
	switch {
	case answer != "" && r.byURL == nil:
		r.byURL = map[string]refusedUpload{url: {size, answer}}
	case answer != "":
		r.byURL[url] = refusedUpload{size, answer}
	case err == nil && size >= r.byURL[url].size:
		delete(r.byURL, url)
	}
	return answer != ""
}

// Recheck fails if url has refused an upload, and store, which is open at url, gives a trial of that size the same
// answer. Another answer ends the matter. No answer by the end of ctx is no failure, since the link may only be slow.
func (r *RefusedUploads) Recheck(ctx context.Context, url string, store Store, name string) error {
	r.mu.Lock()
	last, refused := r.byURL[url]
	r.mu.Unlock()
	bucket, ok := store.(*s3Store)
	if !refused || !ok {
		return nil
	}
	for _, size := range []int64{min(trialBytes, last.size), last.size} { // the small one may be enough
		switch err := bucket.sendTrial(ctx, name, size); {
		case uploadRefusal(err) == last.answer:
			return err
		case ctx.Err() != nil:
			return nil
		case !trialPassed(err): // a gateway may hang up as it refuses
			return err
		}
	}
	r.Note(url, last.size, nil)
	return nil
}
