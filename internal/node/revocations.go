package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node refuses every name that it has ever heard to be revoked, and keeps the list on its disk. Revocations come
// with orders and with loans, and so before any record that lets a replica serve. A node that gets no orders asks for them.

const (
	// revocationsPause is how long a node goes without orders before it asks, and how long it waits for the answers.
	revocationsPause = time.Second
	// revocationPeers is how many nodes it asks each time, besides the coordinators.
	revocationPeers = 3
)

// revocationsKey is where the log database holds a pb.RevocationList. Keys that begin with "nr" are remnants.
var revocationsKey = []byte("ndenied")

type revocations struct {
	n       *node
	changed parallel.Signal
	ordered atomic.Bool // orders have come since the last pause began
	// markInformed lets clients in, once this run has had orders or has asked for what it missed while it was down.
	markInformed func()
}

// openRevocations makes the node's server refuse the names on its disk.
func openRevocations(n *node) (*revocations, error) {
	r := &revocations{n: n, changed: parallel.NewSignal(), markInformed: n.server.AwaitRevocations()}
	var stored pb.RevocationList
	value, closer, err := n.engine.LogDB().Get(revocationsKey)
	if err == nil {
		err = errors.Join(proto.Unmarshal(value, &stored), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, fmt.Errorf("read which credentials are revoked: %w", err)
	}
	n.server.Revoke(stored.Revocations)
	return r, nil
}

func (r *revocations) add(heard []*api.Revocation) {
	if r.n.server.Revoke(heard) {
		r.changed.Send()
	}
}

func (r *revocations) follow(batch *pb.Orders) {
	r.add(batch.Revocations)
	r.ordered.Store(true)
	r.markInformed()
}

// keep stores the list whenever it grows, until the node stops. A slow or full disk thus delays no refusal.
func (r *revocations) keep() {
	for n := r.n; ; {
		select {
		case <-r.changed:
		case <-n.ctx.Done():
			return
		}
		value, err := proto.Marshal(&pb.RevocationList{Revocations: n.server.Revoked().List()})
		if err != nil || n.full() || n.engine.LogDB().Set(revocationsKey, value, pebble.Sync) != nil {
			parallel.Sleep(n.ctx, revocationsPause)
			r.changed.Send()
		}
	}
}

// poll asks other processes whenever no orders come, until the node stops.
func (r *revocations) poll() {
	r.ask()
	r.markInformed()
	for parallel.Sleep(r.n.ctx, revocationsPause) {
		if !r.ordered.Swap(false) {
			r.ask()
		}
	}
}

func (r *revocations) ask() {
	n := r.n
	addresses, peers := slices.Clone(n.cfg.Folder.Coordinators), n.readPeers().Peers
	for _, i := range rand.Perm(len(peers))[:min(len(peers), revocationPeers)] {
		addresses = append(addresses, peers[i].Address)
	}
	ctx, cancel := context.WithTimeout(n.ctx, revocationsPause)
	defer cancel()
	request := &pb.KnownRevocationsRequest{Digest: n.server.Revoked().Digest()}
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			known, _ := pb.NewRevocationsClient(n.pool.Conn(address)).Known(ctx, request) // the next round asks again
			r.add(known.GetRevocations())
		})
	}
	calls.Wait()
}
