package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// revocationsPause is how often a process that does not hear from the catalog asks others, and how long it waits for the answers.
const revocationsPause = time.Second

// revocationsKey is where the log database holds a pb.RevocationList. Keys that begin with "nr" are a node's remnants.
var revocationsKey = []byte("ndenied")

// Revocations makes a process refuse every name that it has ever heard to be revoked. It keeps the list on the
// process's disk, and shares it with other processes. It is safe for concurrent use.
//
// A process that has no cluster yet also refuses the names of any cluster that it hears from. It stores and shares them only once that cluster is its own.
type Revocations struct {
	pb.UnimplementedRevocationsServer
	// The disk may be empty or old. So clients and operators may connect once this run has
	// asked for what it missed. Those who answer may know no more, so keys wait for MarkInformed.
	asked, informed func()

	server  *rpc.Server
	pool    *rpc.Pool
	changed parallel.Signal

	mu      sync.Mutex
	cluster uint64
	own     access.Revoked
	others  map[uint64]access.Revoked // by cluster, while it has none
	// confirmed has the clusters of which a process has said that it refuses the shared credentials.
	confirmed map[uint64]bool
}

// NewRevocations returns an empty list for a server that does not serve yet.
func NewRevocations(server *rpc.Server, pool *rpc.Pool) *Revocations {
	r := &Revocations{asked: server.AwaitRevocations(), informed: func() {}, server: server, pool: pool, changed: parallel.NewSignal()}
	r.others, r.confirmed = map[uint64]access.Revoked{}, map[uint64]bool{}
	pb.RegisterRevocationsServer(server, r)
	return r
}

// GuardKeys keeps a node from serving keys until MarkInformed. Call it before the server serves.
func (r *Revocations) GuardKeys() { r.informed = r.server.GuardKeys() }

// MarkInformed notes that the catalog's list has been added, or that of a process which has had it in its present run.
func (r *Revocations) MarkInformed() {
	r.informed()
	r.asked()
}

// Load refuses the names that Keep has stored.
func (r *Revocations) Load(db pebble.Reader) error {
	var stored pb.RevocationList
	value, closer, err := db.Get(revocationsKey)
	if err == nil {
		err = errors.Join(proto.Unmarshal(value, &stored), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("read which credentials are revoked: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own = r.own.With(stored.Revocations)
	r.server.Revoke(r.inForce(stored.Revocations))
	return nil
}

// Add refuses more names at once, and leaves storing them to Keep. A slow or full disk thus delays no refusal.
func (r *Revocations) Add(heard []*api.Revocation) { r.Hear(0, heard) }

// Hear is Add for the list of a process that may belong to another cluster. Zero stands for this process's own.
func (r *Revocations) Hear(cluster uint64, heard []*api.Revocation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case cluster == 0 || cluster == r.cluster:
		r.keepLocked(heard)
	case r.cluster == 0:
		r.others[cluster] = r.others[cluster].With(heard)
	default:
		return
	}
	r.server.Revoke(r.inForce(heard))
}

// ProcessRevocationsVersion is the cluster version from which every process refuses a node's or coordinator's revoked credentials.
const ProcessRevocationsVersion = 6

// inForce leaves out a revocation of the shared credentials while the folder is below that version. The fifth release records
// one and goes on using them, so it would shut out each process as that is upgraded. An empty or old folder does not
// show the version, so another process's word counts too. The caller holds mu.
func (r *Revocations) inForce(all []*api.Revocation) []*api.Revocation {
	if r.server.Versions().Oldest >= ProcessRevocationsVersion || r.confirmed[r.cluster] || r.cluster == 0 && len(r.confirmed) > 0 {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(one *api.Revocation) bool { return one.Name == trust.SharedName })
}

// RefusesShared reports whether a revocation of the shared credentials is in force.
func (r *Revocations) RefusesShared() bool { return r.server.Revoked().Has(trust.SharedName) }

// ConfirmShared notes that a process of a cluster, whose list has been heard, refuses the shared credentials. Zero stands for this process's own.
func (r *Revocations) ConfirmShared(cluster uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.confirmed[cmp.Or(cluster, r.cluster)] = true
	r.server.Revoke(r.inForce(slices.Concat(r.own.List(), r.others[cluster].List())))
}

func (r *Revocations) keepLocked(heard []*api.Revocation) {
	if news := r.own.Lacks(heard); len(news) > 0 {
		r.own = r.own.With(news)
		r.changed.Send()
	}
}

// Join gives the process its cluster, unless that is zero. It then admits the names that only other clusters have revoked.
func (r *Revocations) Join(cluster uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cluster != 0 && cluster != r.cluster {
		r.keepLocked(r.others[cluster].List())
		r.cluster, r.others = cluster, nil
		r.server.RevokeOnly(access.Revoked{}.With(r.inForce(r.own.List())))
	}
}

// Own returns the revocations of the process's own cluster.
func (r *Revocations) Own() access.Revoked {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.own
}

// Keep stores the list whenever it grows and the disk is not full, until ctx ends. Call Load first.
func (r *Revocations) Keep(ctx context.Context, db pebble.Writer, full func() bool) {
	for {
		select {
		case <-r.changed:
		case <-ctx.Done():
			return
		}
		value, err := proto.Marshal(&pb.RevocationList{Revocations: r.Own().List()})
		if err != nil || full() || db.Set(revocationsKey, value, pebble.Sync) != nil {
			parallel.Sleep(ctx, revocationsPause)
			r.changed.Send()
		}
	}
}

// Poll asks the processes at the addresses that sources returns for their lists. Until ctx ends, it asks again
// after each pause at whose end hearsCatalog reports false.
func (r *Revocations) Poll(ctx context.Context, sources func() []string, hearsCatalog func() bool) {
	r.ask(ctx, sources())
	r.asked()
	for parallel.Sleep(ctx, revocationsPause) {
		if r.Own().Has(trust.SharedName) && !r.RefusesShared() {
			r.Add(r.Own().List()) // the upgrade may have finished
		}
		if !hearsCatalog() {
			r.ask(ctx, sources())
		}
	}
}

func (r *Revocations) ask(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, revocationsPause)
	defer cancel()
	request := &pb.KnownRevocationsRequest{Digest: r.Own().Digest()}
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if known, err := pb.NewRevocationsClient(r.pool.Conn(address)).Known(ctx, request); err == nil {
				r.Hear(known.Cluster, known.Revocations)
				if known.RefusesShared {
					r.ConfirmShared(known.Cluster)
				}
			}
		})
	}
	calls.Wait()
}

// Known implements pb.RevocationsServer.
func (r *Revocations) Known(_ context.Context, request *pb.KnownRevocationsRequest) (*pb.RevocationList, error) {
	r.mu.Lock()
	known, cluster := r.own.Unless(request.Digest), r.cluster
	r.mu.Unlock()
	if request.Name != "" {
		known = slices.DeleteFunc(slices.Clone(known), func(one *api.Revocation) bool { return one.Name != request.Name })
	}
	return &pb.RevocationList{Revocations: known, Cluster: cluster, RefusesShared: cluster != 0 && r.RefusesShared()}, nil
}

// Seen implements pb.RevocationsServer.
func (r *Revocations) Seen(_ context.Context, request *pb.SeenNameRequest) (*pb.SeenNameResponse, error) {
	return &pb.SeenNameResponse{Names: r.server.Seen(request.Name)}, nil
}
