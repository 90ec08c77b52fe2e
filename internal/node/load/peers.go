package load

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// While a job shares downloads, a node watches the other replicas of its next shards, and chooses a source
// for each file:
//
//   - A file that a peer has checked is copied from that peer (copy.go).
//   - A file that a peer is reading from the store is left to it, unless that peer is slow.
//   - Any other file is read from the store: first those of the shards that this node is to lead, and then,
//     if the store has room for more, those of the others.
//
// So each file leaves the store about once, through whichever replica has room for it, and no replica depends on
// any other's path to the store.

const (
	// sharedShards is how many of a job's downloads are shared at once. A node that is that far ahead of its
	// peers reads their files for them.
	sharedShards = 10

	// A peer is dead after peerGrace without a byte. It also waits that long for its orders to catch up with a watcher's.
	peerGrace = 2 * time.Second
	// A peer is slow if this node reads the store slowFactor times as fast.
	slowFactor = 4

	// A peer that fails is left alone for firstShun, and twice as long after each further failure.
	firstShun = 250 * time.Millisecond
	maxShun   = 30 * time.Second
)

var (
	errPeerSilent     = errors.New("the peer has stopped sending")
	errUnknownRequest = errors.New("the peer does not know the request")
	errPeerSlow       = errors.New("the peer is much slower than the store")
)

// peerSet has a bit for each of a download's peers.
type peerSet uint8

// peer is what a download knows of another replica of its shard.
type peer struct {
	watch
	node string
	bit  peerSet
	ctx  context.Context // of its watch and its copies

	began    time.Time
	answered bool      // its first events have arrived
	ended    time.Time // when it said that no more will
	failing  bool
	speed    float64 // from the store, in bytes a second

	checked int     // files that it has
	offered []*file // those of them that may have bytes left to request
	copies  int     // in flight
}

// shun keeps a job away from a peer that has failed.
type shun struct {
	until    time.Time
	failures int
}

// steerPeers starts the watches that a job's mode calls for, and ends the others.
func (l *Loader) steerPeers(j *job, now time.Time) {
	shares := j.shares()
	watched := min(len(j.pressing()), sharedShards)
	for i, d := range j.fetching {
		wanted := (shares || j.copiesFromPeers()) && i < watched && !d.replica.sealed() && !d.pack.troubled.Load()
		if !wanted && len(d.peers) == 0 {
			continue
		}
		for _, p := range slices.Backward(d.peers) { // forget moves only those after p
			member := slices.ContainsFunc(d.replica.shard.Replicas, func(r *pb.Replica) bool { return r.Node == p.node })
			// A cancelled peer sends no more files, and the time for which it was shunned may be over by now.
			// One that ended without all the files may have started again since.
			stale := !p.ended.IsZero() && (p.ctx.Err() != nil || p.checked < len(d.files) && now.Sub(p.ended) > l.grace)
			if !member || j.shunned[p.node].until.After(now) || (!wanted || stale) && p.copies == 0 {
				d.forget(p)
			}
		}
		for _, r := range d.replica.shard.Replicas {
			if wanted && r.Node != l.Node && d.peer(r.Node) == nil && !j.shunned[r.Node].until.After(now) {
				l.watchPeer(d, r.Node)
			}
		}
		l.trustPeers(d, shares, now)
	}
}

func (d *download) peer(node string) *peer {
	if i := slices.IndexFunc(d.peers, func(p *peer) bool { return p.node == node }); i >= 0 {
		return d.peers[i]
	}
	return nil
}

// trustPeers decides which of a download's files are left to which peers.
func (l *Loader) trustPeers(d *download, shares bool, now time.Time) {
	var sources, readers peerSet
	for _, p := range d.peers {
		if !shares {
			break
		}
		sources |= p.bit
		// Speeds mean little until they have been measured for a while.
		slow := p.speed*slowFactor < d.job.usualSpeed && now.Sub(d.job.began) > l.grace
		if p.ended.IsZero() && !p.failing && !slow {
			readers |= p.bit
		}
	}
	if d.sources&^sources != 0 || d.readers&^readers != 0 {
		d.cursor = 0 // files that were passed over may be this node's to read now
	}
	d.sources, d.readers = sources, readers
}

// mayReadForOthers reports whether a sharing node may read files of a shard that another is to lead.
func (l *Loader) mayReadForOthers(d *download, now time.Time) bool {
	shard := d.replica.shard
	node := shard.Member(shard.Leader).GetNode()
	leader := d.peer(node)
	if leader == nil {
		return d.job.shunned[node].until.After(now) || d.pack.troubled.Load()
	}
	if d.readers&leader.bit == 0 {
		return true
	}
	// A rate limit is divided among the nodes by the shards that they lead.
	return d.job.order.Source == api.Source_SOURCE_AUTO && d.job.order.RateLimit == 0
}

// joinReading has a follower take up one end of a shard, and reports whether it has a file to read there.
//
// Events take up to gatherTime, so replicas that read neighbouring files would read many twice. The leader
// reads from the front, and one follower from the back, stopping short of the leader. The other
// follower reads only in the place of one of those.
func (d *download) joinReading() bool {
	shard := d.replica.shard
	var leader, follower *peer
	for _, p := range d.peers {
		switch {
		case d.readers&p.bit == 0:
		case p.node == shard.Member(shard.Leader).GetNode():
			leader = p
		case d.files[len(d.files)-1].readBy&p.bit != 0:
			follower = p
		}
	}
	first := d.replica.position() == 1
	if leader == nil {
		d.turn(first && len(d.peers) > 0)
		return d.wants()
	}
	if follower != nil && (!first || !d.backward) {
		return false
	}
	if d.turn(true); !d.wants() {
		return false
	}
	unannounced := leader.speed * 3 * gatherTime.Seconds() / float64(d.size) * float64(len(d.files))
	return d.resumes() || d.ahead(int(unannounced)).readBy&leader.bit == 0
}

// awaitsPeers reports whether a peer may be about to say that it has some of d's files.
func (l *Loader) awaitsPeers(d *download, now time.Time) bool {
	return slices.ContainsFunc(d.peers, func(p *peer) bool { return !p.answered && p.ended.IsZero() && now.Sub(p.began) < l.grace/10 })
}

// copyLeft returns the bytes that a job under a rate limit has yet to copy from peers.
func (l *Loader) copyLeft(j *job) (bytes int64) {
	if j.order.RateLimit == 0 || !j.storeLimits() {
		return 0
	}
	now := time.Now()
	for _, r := range j.queue {
		switch d := r.download; {
		case r.leads():
		case d == nil:
			bytes += r.shard.StoredBytes
		case len(d.again) == 0 && !l.mayReadForOthers(d, now):
			bytes += d.size - d.fetched.Load()
		}
	}
	return bytes
}

// supplied reports whether a peer has, or can get, all of d's files.
func (d *download) supplied() bool {
	return slices.ContainsFunc(d.peers, func(p *peer) bool {
		return p.checked == len(d.files) || p.answered && p.ended.IsZero() && !p.failing
	})
}

// forget ends a peer's watch and its copies.
func (d *download) forget(p *peer) {
	p.cancel(context.Canceled)
	d.peers = slices.DeleteFunc(d.peers, func(other *peer) bool { return other == p })
	for i := range d.files {
		d.files[i].heldBy &^= p.bit
		d.files[i].readBy &^= p.bit
	}
	d.cursor = 0
}

func (l *Loader) watchPeer(d *download, node string) {
	p := &peer{node: node, bit: 1, began: time.Now()}
	for slices.ContainsFunc(d.peers, func(other *peer) bool { return other.bit == p.bit }) {
		p.bit <<= 1
	}
	p.ctx, p.cancel = context.WithCancelCause(d.watching)
	d.peers = append(d.peers, p)
	d.watches.Add(1)
	url := d.peerURL(l.Address(node), watchPath)
	if d.job.needsPeers(p.began) {
		url += "&failing"
	}
	l.spawn(func() {
		err := l.receiveEvents(d, p, url)
		d.watches.Add(-1)
		p.since.Store(0)
		l.locked(func() {
			if p.ended = time.Now(); err != nil {
				l.shun(d, p, err)
			}
			l.poke()
		})
	})
}

// shun keeps d's job away from a peer for a while, unless this node ended the exchange that failed.
func (l *Loader) shun(d *download, p *peer, err error) {
	if p.ctx.Err() != nil {
		err = context.Cause(p.ctx)
	}
	s, now := d.job.shunned[p.node], time.Now()
	if errors.Is(err, context.Canceled) || s.until.After(now) || d.pack.troubled.Load() {
		return
	}
	if errors.Is(err, errPeerSlow) || errors.Is(err, errPeerSilent) {
		s.failures = max(s.failures, 4) // finding out again takes seconds
	}
	l.Log.Info("doing without a peer for a while", "peer", p.node, "shard", d.replica.shardID, "cause", err)
	d.job.shunned[p.node] = shun{now.Add(min(firstShun<<min(s.failures, 16), maxShun)), s.failures + 1}
}

// ask sends a request to a peer, and returns the body of its answer.
func (l *Loader) ask(ctx context.Context, url string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	response, err := l.Peers.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		if response.StatusCode == http.StatusNotFound {
			return nil, errUnknownRequest
		}
		return nil, fmt.Errorf("the peer answered %s", response.Status)
	}
	return response.Body, nil
}

// receiveEvents applies a peer's events until it has no more.
func (l *Loader) receiveEvents(d *download, p *peer, url string) error {
	p.touch()
	body, err := l.ask(p.ctx, url, nil)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	in := bufio.NewReader(p.reader(body, new(atomic.Int64)))
	for {
		const size = 4
		if _, err := in.Peek(size); err == io.EOF && in.Buffered() == 0 {
			return nil
		} else if err != nil {
			return err
		}
		data, _ := in.Peek(in.Buffered() / size * size)
		l.locked(func() {
			if len(data) > size || !p.answered { // a later status alone can wait for the next tick
				l.poke()
			}
			for i := 0; i < len(data) && err == nil && p.ctx.Err() == nil && !d.over; i += size {
				err = d.apply(p, event(binary.BigEndian.Uint32(data[i:])))
			}
		})
		if _, _ = in.Discard(len(data)); err != nil {
			return err
		}
	}
}

func (d *download) apply(p *peer, e event) error {
	if e.kind() == eventSpeed || e.kind() == eventFailing {
		p.answered, p.failing, p.speed = true, e.kind() == eventFailing, float64(e.number())*speedUnit
		return nil
	}
	if e.number() >= len(d.files) {
		return fmt.Errorf("the peer named file %d of %d", e.number(), len(d.files))
	}
	switch f := &d.files[e.number()]; {
	case f.distrusted:
	case e.kind() == eventReading:
		f.readBy |= p.bit
	case f.heldBy&p.bit == 0:
		f.heldBy |= p.bit
		p.offered = append(p.offered, f)
		p.checked++
	}
	return nil
}
