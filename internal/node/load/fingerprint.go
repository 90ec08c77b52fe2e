package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"io"
	"net/http"
	"time"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pb"
)

// SHA-256 is the largest cost of a download, and one replica can pay it for all. While it checks
// a file, it takes a fingerprint of the same bytes: their HighwayHash, under a random key that never leaves the
// cluster. That costs an eighth as much, and without the key not even the store can make other bytes match. A replica
// that has the fingerprint when it begins the file compares only that.
//
// Followers ask the planned leader for fingerprints. Nodes drift apart in a long job, and the leader is behind as often
// as not. So one follower, its partner, takes fingerprints too, and the leader asks for those.
//
// Nothing depends on it. A replica without fingerprints does not wait for them, and one whose bytes do not match
// computes their SHA-256 after all. So a fingerprint can accept a file, but never reject one.

const (
	fingerprintSize = highwayhash.Size128
	// worthFingerprints is the fewest bytes of a shard that repay the request, and perhaps a new connection.
	worthFingerprints = 4 << 20
	// From noticeableRate bytes a second for each core, at which SHA-256 takes 2% of it, a shard is put off for its
	// fingerprints. However slow its leader is, only mostPassing times its bytes then go before it, or those of passingTime.
	noticeableRate = 20e6
	mostPassing    = 4
	passingTime    = 2 * time.Second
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

func (p fingerprints) newHash(f *file) hash.Hash {
	h, _ := highwayhash.New128(p[:highwayhash.Size]) // fails only for a key of another size
	h.Write(f.Sha256)
	return h
}

// offer holds the fingerprints of an ended download, which late replicas want long after it.
type offer struct {
	digest       []byte // of the content
	fingerprints fingerprints
}

// fileHash hashes one file: with sha, or with keyed if it has an expected fingerprint, or with both to make one.
type fileHash struct {
	sha, keyed hash.Hash
	expected   []byte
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
	case d.given.has(f) && f.hashTries == 0:
		return &fileHash{keyed: d.given.newHash(f), expected: d.given.of(f)}
	case d.made != nil:
		return &fileHash{sha: sha256.New(), keyed: d.made.newHash(f)}
	}
	return &fileHash{sha: sha256.New()}
}

// planFingerprints decides whether a new download takes fingerprints, and whether it wants another replica's.
func (d *download) planFingerprints(o order) {
	if d.size < worthFingerprints || o.rewrites(d.content) { // for tiny files they would take too much of the link
		return
	}
	if r := d.replica; r.leads() || r.id == partnerOf(r.shard).GetId() {
		d.made = emptyFingerprints(len(d.files))
		_, _ = rand.Read(d.made[:highwayhash.Size]) // it never fails
	}
	d.lacksFingerprints = true
}

// partnerOf returns the first follower that loads a shard at the same time as its leader, or nil.
func partnerOf(shard *pb.Shard) *pb.Replica {
	for _, r := range shard.Replicas {
		if r.Id != shard.Leader && !r.Late && !r.Abandoned {
			return r
		}
	}
	return nil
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
	case d.made == nil:
	case d.given != nil: // so it has taken few of its own
		d.job.offers[d.replica.shardID] = offer{d.digest, d.given}
	default:
		d.job.offers[d.replica.shardID] = offer{d.digest, d.made}
	}
}

// askForFingerprints asks for those of the shards that a job has started, or will start next.
func (l *Loader) askForFingerprints(j *job) {
	next := 0 // downloads that have yet to start
	for _, d := range j.fetching {
		if !d.started {
			next++
		}
		if next > sharedShards {
			return
		}
		if !d.lacksFingerprints || d.asked {
			continue
		}
		shard := d.replica.shard
		from := shard.Member(shard.Leader)
		if d.replica.leads() {
			if from = partnerOf(shard); from == nil || !processorCounts(l.window.Rate()) {
				continue
			}
		}
		d.asked = true
		url := d.peerURL(l.Address(from.GetNode()), fingerprintsPath)
		l.spawn(func() {
			given := l.receiveFingerprints(d, url)
			l.locked(func() { d.given, d.lacksFingerprints = given, false; l.poke() })
		})
	}
}

// receiveFingerprints returns nil after any failure, such as that of a peer which is too old to know the request.
func (l *Loader) receiveFingerprints(d *download, url string) fingerprints {
	body, err := l.ask(d.watching, url, nil)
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

// processorCounts reports whether loading so many bytes a second takes a noticeable share of the cores.
func processorCounts(rate float64) bool { return rate >= noticeableRate*float64(limits.Cores()) }

// putOff reports whether other downloads should pass d until its fingerprints have come. Among those are the node's own
// shards, so that each leader gets a little ahead of its followers.
func (l *Loader) putOff(d *download) bool {
	j := d.job
	if !d.lacksFingerprints || j.tokens() > 0 || !processorCounts(l.window.Rate()) {
		return false
	}
	d.putOffUntil = cmp.Or(d.putOffUntil, j.served+max(mostPassing*d.size, int64(passingTime.Seconds()*l.window.Rate())))
	return j.served < d.putOffUntil
}
