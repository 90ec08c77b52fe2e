package load

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/internal/pb"
)

// One replica can pay for a shard's SHA-256 for all (checker.go). While it checks a file, it takes a fingerprint of the same
// bytes: their HighwayHash, under a random key that never leaves the cluster. That costs an eighth as much, and without the
// key not even the store can make other bytes match. The other replicas take only the fingerprint.
//
// A late replica finds the checker's fingerprints ready. One that loads beside the checker has its key from the claim, and
// its files wait, unchecked, until the fingerprints come. That delays no seal, which needs the checker too.
//
// Nothing depends on it. A replica computes the SHA-256 after all if its bytes do not match, if the fingerprints may not come,
// if a peer wants its files, or if it has nothing else to do. So a fingerprint can accept a file, but never reject one.

const (
	fingerprintSize = highwayhash.Size128
	// worthFingerprints is the fewest bytes of a shard that repay the requests, and perhaps a new connection.
	worthFingerprints = 4 << 20
)

// fingerprints are a key, and then one for each of a download's files. Those of files that were not hashed are zero.
type fingerprints []byte

func emptyFingerprints(files int) fingerprints {
	return make(fingerprints, highwayhash.Size+files*fingerprintSize)
}

func (p fingerprints) of(f *file) []byte {
	return p[highwayhash.Size+f.index*fingerprintSize:][:fingerprintSize]
}

func (p fingerprints) has(f *file) bool {
	return p != nil && [fingerprintSize]byte(p.of(f)) != [fingerprintSize]byte{}
}

func (p fingerprints) key() []byte { return p[:highwayhash.Size] }

func newFingerprint(key []byte, f *file) hash.Hash {
	h, _ := highwayhash.New128(key) // fails only for a key of another size
	h.Write(f.Sha256)
	return h
}

// fingerprintKey returns the key of the fingerprints that the replica takes for others.
func (r *replica) fingerprintKey() []byte {
	if r.key == nil {
		r.key = make([]byte, highwayhash.Size)
		_, _ = rand.Read(r.key) // it never fails
	}
	return r.key
}

// proofs is a download's part in the exchange of fingerprints.
type proofs struct {
	// made is nil unless the download is worth fingerprints. given are another replica's.
	made, given fingerprints
	asked       []uint64 // the replicas that have been asked for theirs
	asking      uint64   // the one of them that has yet to answer, or zero
	stopAsking  context.CancelFunc
	waiting     []waitingFile
	proving     bool // files that have waited are being checked
}

// A waitingFile is complete, and waits for its fingerprint. Its last piece came from the request, or from a peer if that is nil.
type waitingFile struct {
	file *file
	last *request
}

// offer holds the fingerprints of an ended download, which late replicas want long after it.
type offer struct {
	digest       []byte // of the content
	fingerprints fingerprints
}

// fileHash hashes one file: with sha, or with keyed to compare a fingerprint, or with both to make one.
type fileHash struct {
	sha, keyed hash.Hash
	expected   []byte // nil until the fingerprint to compare has come
	xxh3       xxh3.Hasher
}

func (h *fileHash) Write(b []byte) (int, error) {
	for _, each := range [...]hash.Hash{h.sha, h.keyed} {
		if each != nil {
			each.Write(b)
		}
	}
	return h.xxh3.Write(b)
}

// newHash returns the cheapest hash that can check f.
func (d *download) newHash(f *file) *fileHash {
	switch {
	case f.hashTries > 0:
	case d.given.has(f):
		return &fileHash{keyed: newFingerprint(d.given.key(), f), expected: d.given.of(f)}
	case d.expectsFingerprints():
		return &fileHash{keyed: newFingerprint(d.replica.claim.key, f)}
	}
	return d.fullHash(f)
}

// fullHash returns a hash that needs no other replica.
func (d *download) fullHash(f *file) *fileHash {
	if d.made == nil || !mayCheck(d.replica.shard.Member(d.replica.id)) {
		return &fileHash{sha: sha256.New()}
	}
	return &fileHash{sha: sha256.New(), keyed: newFingerprint(d.made.key(), f)}
}

// planFingerprints decides whether a new download is worth fingerprints.
func (d *download) planFingerprints(o order) {
	// For tiny files they would take too much of the link.
	if d.size >= worthFingerprints && !o.rewrites(d.content) && len(o.shard.Replicas) > 1 {
		d.made = emptyFingerprints(len(d.files))
		copy(d.made, d.replica.fingerprintKey())
	}
}

// expectsFingerprints reports whether files may wait for the checker's fingerprints. Peers copy only checked files, so
// none waits while they might. A node that has had nothing to fetch for a while stops waiting before it is called stalled.
func (d *download) expectsFingerprints() bool {
	r, j := d.replica, d.job
	promised := d.asking != 0 && d.asking == r.checker().GetId() && r.claim.key != nil
	return promised && !j.shares() && d.watches.Load() == 0 && j.idle < peerGrace
}

// waits reports whether all that the download lacks is fingerprints.
func (d *download) waits() bool { return d.left > 0 && len(d.waiting) == d.left }

// awaitFingerprint puts a complete file aside, and reports true, if it is to wait for its fingerprint. Otherwise it leaves
// f.hash able to check the file.
func (l *Loader) awaitFingerprint(d *download, f *file, last *request) (waits bool) {
	h := f.hash
	if h.sha != nil || h.expected != nil {
		return false
	}
	err := d.hashRest(f, h, f.hashed) // while those bytes are in memory
	l.mu.Lock()
	defer l.mu.Unlock()
	switch f.hashed = f.Size; {
	case err == nil && d.given.has(f):
		h.expected = d.given.of(f)
	case err == nil && d.expectsFingerprints():
		d.waiting = append(d.waiting, waitingFile{f, last})
		if last != nil {
			d.job.failures, last.at.failures = storeFailures{}, 0
		}
		return true
	default:
		f.hash, f.hashed = d.fullHash(f), 0
	}
	return false
}

// proveWaiting checks the files that have waited for fingerprints, if they are to wait no longer.
func (l *Loader) proveWaiting(d *download) {
	if len(d.waiting) == 0 || d.proving || d.expectsFingerprints() {
		return
	}
	files := d.waiting
	d.waiting, d.proving = nil, true
	d.writers.Go(func() {
		defer l.locked(func() { d.proving = false; l.poke() })
		for _, w := range files {
			if d.ctx.Err() != nil {
				return
			}
			_ = l.check(d, w.file, w.last) // it has the file fetched again
		}
	})
}

// noteFingerprint keeps the fingerprint of a file that has just proved to have the right SHA-256, if one was taken beside that.
func (d *download) noteFingerprint(f *file) {
	if f.hash.sha != nil && f.hash.keyed != nil {
		copy(d.made.of(f), f.hash.keyed.Sum(nil))
	}
}

// offerFingerprints answers the requests, present and future, for the fingerprints of a download whose files have all ended.
func (d *download) offerFingerprints() {
	switch {
	case d.made == nil || !mayCheck(d.replica.shard.Member(d.replica.id)):
	case d.given != nil: // so it has taken few of its own
		d.job.offers[d.replica.shardID] = offer{d.digest, d.given}
	default:
		d.job.offers[d.replica.shardID] = offer{d.digest, d.made}
	}
}

// nextToAsk returns the replica to ask for fingerprints, or nil. That is the checker. A late replica hears of no claim, and
// asks the others in turn.
func (d *download) nextToAsk() *pb.Replica {
	r := d.replica
	candidates := []*pb.Replica{r.checker()}
	if r.checker() == nil && !r.mayClaim() {
		candidates = append([]*pb.Replica{r.shard.Member(r.shard.Leader)}, r.shard.Replicas...)
	}
	for _, c := range candidates {
		if mayCheck(c) && c.Id != r.id && (c.Id == d.asking || !slices.Contains(d.asked, c.Id)) {
			return c
		}
	}
	return nil
}

// askForFingerprints asks the right replica, unless the download has them or has done so.
func (l *Loader) askForFingerprints(d *download) {
	if d.given != nil {
		return
	}
	from := d.nextToAsk()
	if from.GetId() == d.asking {
		return
	}
	if d.asking != 0 {
		d.stopAsking()
	}
	if d.asking = from.GetId(); from == nil {
		return
	}
	ctx, stop := context.WithCancel(d.watching)
	d.asked, d.stopAsking = append(d.asked, from.Id), stop
	url := d.peerURL(l.Address(from.Node), fingerprintsPath)
	l.spawn(func() {
		defer stop()
		given := l.receiveFingerprints(ctx, d, url)
		l.locked(func() {
			if d.asking == from.Id {
				d.given, d.asking = given, 0
				l.poke()
			}
		})
	})
}

// receiveFingerprints returns nil after any failure, such as that of a peer which is too old to know the request.
func (l *Loader) receiveFingerprints(ctx context.Context, d *download, url string) fingerprints {
	body, err := l.ask(ctx, url, nil)
	if err != nil {
		return nil
	}
	defer func() { _ = body.Close() }()
	given := emptyFingerprints(len(d.files))
	if _, err := io.ReadFull(body, given); err != nil {
		return nil
	}
	_, _ = body.Read(make([]byte, 1)) // reading the end of the answer keeps the connection
	return given
}

// serveFingerprints answers once the download that a peer asks about has ended. The answer is empty if there will be no fingerprints.
func (l *Loader) serveFingerprints(ctx context.Context, w http.ResponseWriter, q peerQuery) error {
	for began := time.Now(); ctx.Err() == nil; {
		made, ended, more := l.findFingerprints(q, time.Since(began) < l.grace)
		if !more {
			_, err := w.Write(made)
			return err
		}
		if err := http.NewResponseController(w).Flush(); err != nil { // a request with no answer has its path checked
			return err
		}
		wait := statusEvery
		if ended == nil {
			wait = tickEvery
		}
		await(ctx, ended, wait)
	}
	return ctx.Err()
}

// findFingerprints returns those that a peer asks for, or whether they may yet come. Then ended, unless it is nil, is closed when
// they have. Early says that this node's orders may still be behind the peer's.
func (l *Loader) findFingerprints(q peerQuery, early bool) (_ fingerprints, ended <-chan struct{}, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, j := range l.jobs {
		if o := j.offers[q.shard]; o.fingerprints != nil && bytes.Equal(o.digest, q.digest) {
			return o.fingerprints, nil, false
		}
	}
	r := l.replicas[q.shard]
	if r == nil || r.shard == nil || r.job.order == nil || r.epoch() < q.epoch {
		return nil, nil, early
	}
	if d := l.downloadFor(q); d != nil {
		return nil, d.ended, d.made != nil && d.left > 0 && !d.over
	}
	return nil, nil, r.epoch() == q.epoch && r.pending() && !r.loaded()
}
