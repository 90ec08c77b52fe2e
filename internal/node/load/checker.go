package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/minio/highwayhash"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pace"
	"github.com/longshore-db/longshore/internal/pb"
)

// One of a shard's replicas, its checker, computes the SHA-256 of its files and reads it back. That doubles what the shard costs
// its processor. The others compare fingerprints (fingerprint.go).
//
// The checker is the replica of the first pass that claims the shard first. A node claims the shards that it is about to begin, and
// the more processor time it has to spare, the further ahead it looks. So a node whose core is full checks only what its partners
// are far from. If all are full, the one that is ahead checks, until that has slowed it down.
//
// Claims only save work. The seal needs a read-back from some replica, and the planned leader sees to it that there is one: it
// reads back unless another replica has claimed the shard, and keeps asking that one whether it still does.

const (
	// Every node claims what it will begin within claimAhead, so that the answers come in time.
	claimAhead = time.Second
	// With ampleSpare of its processor time left over, it claims spareShards more, and with less in proportion.
	ampleSpare  = 0.3
	spareShards = 3
	spareMemory = 4 * time.Second

	// A replica that has not answered a claim after claimTimeout has no objection.
	claimTimeout = 5 * time.Second
)

// A claim is what a replica knows of its shard's checker. It is not stored.
type claim struct {
	epoch, by uint64
	key       []byte // of the checker's fingerprints; nil if it has not said
	pending   bool   // it is this replica's own, and the others have yet to answer
}

// checker returns the replica that checks the shard, or nil if none is known that the seal waits for.
func (r *replica) checker() *pb.Replica {
	if r.claim == nil || r.claim.epoch != r.epoch() {
		return nil
	}
	if member := r.shard.Member(r.claim.by); mayCheck(member) {
		return member
	}
	return nil
}

func mayCheck(r *pb.Replica) bool { return r != nil && !r.Late && !r.Abandoned }

// claims reports whether this replica has claimed its shard, whether or not the others have answered.
func (r *replica) claims() bool { return r.checker() != nil && r.claim.by == r.id }

// checks reports whether the shard's read-back falls to this replica.
func (r *replica) checks() bool {
	if r.checker() == nil {
		return r.leads()
	}
	return r.claims() && !r.claim.pending
}

// mayClaim reports whether the replica could become the checker.
func (r *replica) mayClaim() bool {
	return r.checker() == nil && !r.sealed() && mayCheck(r.shard.Member(r.id))
}

// spare is the recent share of the node's processor time that was left over.
type spare struct {
	share float64
	read  time.Time
	busy  bool // the meter is being read
	meter limits.SpareMeter
}

// measureSpare brings l.spare up to date, in the background and at most once a second.
func (l *Loader) measureSpare(now time.Time) {
	s := &l.spare
	dt := now.Sub(s.read)
	if s.busy || dt < time.Second {
		return
	}
	s.read, s.busy = now, true
	l.spawn(func() {
		share, ok := s.meter.Read()
		l.locked(func() {
			if s.busy = false; dt > forgetAfter { // the node was not loading
				s.share = 0
			} else if ok {
				s.share = pace.Smooth(s.share, share, dt, spareMemory)
			}
		})
	})
}

// reach returns how many bytes may be left to fetch before a shard of some size, for a node to claim it.
func reach(size int64, inflow, spare float64) int64 {
	soon := inflow * claimAhead.Seconds()
	return int64(soon + spareShards*max(float64(size), soon)*min(spare/ampleSpare, 1))
}

// shareChecks claims the shards that have come within reach, and gets the fingerprints of those that others check.
func (l *Loader) shareChecks(j *job, now time.Time) {
	var ahead int64 // bytes to fetch before d
	next := 0       // downloads that have yet to start
	for _, d := range j.fetching {
		if !d.started {
			next++
		}
		if d.made != nil && (d.started || next <= sharedShards) {
			l.measureSpare(now)
			if d.replica.mayClaim() && (d.started || ahead <= reach(d.size, l.inflow, l.spare.share)) {
				l.claim(d.replica)
			}
			d.noteRole()
			l.askForFingerprints(d)
			l.proveWaiting(d)
		}
		ahead += d.size - d.fetched.Load()
	}
}

// noteRole sets d.unread.
func (d *download) noteRole() {
	r := d.replica
	d.unread.Store(r.active() && !r.readsBack() && !r.checks() && !r.claims() && (d.made == nil || !r.mayClaim()))
}

// claim has a replica check its shard, unless another does. It hashes meanwhile.
func (l *Loader) claim(r *replica) {
	own := &claim{epoch: r.epoch(), by: r.id, key: r.fingerprintKey(), pending: true}
	r.claim = own
	l.spawn(func() { l.settleClaim(r, own) })
}

// settleClaim asks the other replicas whether r may check its shard, and replaces the claim was by the outcome.
func (l *Loader) settleClaim(r *replica, was *claim) {
	ctx, cancel := context.WithTimeout(l.ctx, claimTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var outcome *claim
	l.locked(func() {
		key := r.fingerprintKey()
		outcome = &claim{epoch: was.epoch, by: r.id, key: key}
		for _, other := range r.shard.Replicas {
			if other.Id == r.id || !mayCheck(other) {
				continue
			}
			url := fmt.Sprintf("https://%s%s?shard=%d&epoch=%d&by=%d", l.Address(other.Node), claimPath, r.shardID, was.epoch, r.id)
			leads := other.Id == r.shard.Leader
			asking.Go(func() {
				// The leaders of earlier releases check all their shards.
				if theirs, err := l.sendClaim(ctx, url, key); theirs != nil || leads && errors.Is(err, errUnknownRequest) {
					l.locked(func() { outcome = &claim{epoch: was.epoch, by: other.Id, key: theirs} })
				}
			})
		}
	})
	asking.Wait()
	l.locked(func() {
		if r.claim == was && (outcome.by != was.by || was.pending) {
			l.accept(r, outcome)
		}
	})
}

// sendClaim returns the key of a replica that objects, or nil.
func (l *Loader) sendClaim(ctx context.Context, url string, key []byte) ([]byte, error) {
	body, err := l.ask(ctx, url, bytes.NewReader(key))
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	theirs, err := io.ReadAll(io.LimitReader(body, highwayhash.Size+1))
	if len(theirs) != highwayhash.Size {
		return nil, err
	}
	return theirs, nil
}

// accept notes who checks a replica's shard.
func (l *Loader) accept(r *replica, c *claim) {
	r.claim = c
	if c.by != r.id {
		l.spawn(func() { l.remind(r, c) })
	}
	l.reconcile(r)
}

// remind repeats the claim of a leader that has loaded and left the read-back to another replica, until the shard is sealed.
// That one may have restarted, or gone away.
func (l *Loader) remind(r *replica, c *claim) {
	rest := parallel.Backoff{First: 2 * l.grace, Most: 32 * l.grace}
	for asked := 0; parallel.Sleep(l.ctx, rest.After(asked)); {
		var stands, due bool
		l.locked(func() {
			stands = r.claim == c && !r.dropped && !r.taken && !r.sealed()
			due = stands && r.checker() != nil && r.leads() && r.loaded() && r.record.ReadBack == nil
		})
		if !stands {
			return
		}
		if due {
			l.settleClaim(r, c)
			asked++
		}
	}
}

// serveClaim answers with this replica's key if it checks the shard itself, and otherwise with nothing.
func (l *Loader) serveClaim(w http.ResponseWriter, request *http.Request, q peerQuery) error {
	by, _ := strconv.ParseUint(request.URL.Query().Get("by"), 10, 64) // zero is no replica
	key, err := io.ReadAll(io.LimitReader(request.Body, highwayhash.Size+1))
	if err != nil || len(key) != highwayhash.Size {
		http.Error(w, "bad request from a peer: a claim needs a key", http.StatusBadRequest)
		return err
	}
	_, err = w.Write(l.judgeClaim(q.shard, &claim{epoch: q.epoch, by: by, key: key}))
	return err
}

// judgeClaim returns this replica's key if it objects to another's claim. Of claims that cross, the lowest id wins.
func (l *Loader) judgeClaim(shard uint64, theirs *claim) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.replicas[shard]
	switch {
	case r == nil || r.shard == nil || r.epoch() != theirs.epoch || theirs.by == r.id:
		return nil // when its orders have caught up, it claims the shard too, and hears of this claim
	case r.claims() && (!r.claim.pending || r.id < theirs.by),
		r.mayClaim() && r.loaded() && (r.leads() || r.record.ReadBack != nil):
		return r.fingerprintKey()
	case !slices.ContainsFunc(r.shard.Replicas, func(other *pb.Replica) bool { return other.Id == theirs.by && mayCheck(other) }):
	case r.checker() == nil || theirs.by <= r.claim.by:
		l.accept(r, theirs)
	}
	return nil
}
