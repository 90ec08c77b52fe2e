package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	watchNetworkEvery = time.Second
	// retestAfter is the pause between two tests of a node that another cannot reach.
	retestAfter = 10 * time.Second
	// testsAtOnce bounds those tests. Busy nodes look just like broken paths, and each test makes them busier.
	testsAtOnce = 64
	// settleTime is how long a node must have been live before a failure to reach it counts. The
	// others first have to notice that it is back.
	settleTime = 4 * time.Second
	// maxWarnings bounds each kind of warning in a job. A broken link between zones breaks thousands of paths.
	maxWarnings = 3
)

// A reporter is a live node or coordinator, with what it has said of its connections.
type reporter struct {
	name, address string
	*pb.Connectivity
	session *session // nil for a coordinator
}

func (r reporter) expires() time.Time { return time.Unix(r.CertificateExpiresUnix, 0).UTC() }

// A brokenPath lies between two live members.
type brokenPath struct {
	from, to reporter
	cause    string
	via      string // the relay's name, or ""
}

func (p brokenPath) String() string {
	text := fmt.Sprintf("%s cannot connect to %s (%s)", p.from.name, p.to.name, p.cause)
	if p.via != "" {
		text += " and goes through " + p.via
	}
	return text
}

// GetConnectivity implements pb.ControlServer.
func (c *coordinator) GetConnectivity(context.Context, *pb.ConnectivityRequest) (*pb.Connectivity, error) {
	return process.Connectivity(c.pool), nil
}

// watchNetwork keeps the other coordinators' reports current, and tests the nodes at the ends of any path that
// not even a relay can bridge.
func (l *leader) watchNetwork() {
	test := l.limitTests(l.expelIfCutOff)
	for ; l.ctx.Err() == nil; parallel.Sleep(l.ctx, watchNetworkEvery) {
		l.hearCoordinators()
		var reporters []reporter
		l.read(func() { reporters = l.reporters() })
		for _, p := range brokenPaths(reporters, time.Now()) {
			if p.via != "" || p.from.session == nil || p.to.session == nil {
				continue
			}
			test(p.from.session)
			test(p.to.session)
		}
	}
}

// limitTests returns a function that starts test in the background, unless too many are running or the session has just had one.
func (l *leader) limitTests(test func(*session)) func(*session) {
	var tested sync.Map // the set of sessions that are being tested, or rest from that
	slots := semaphore.NewWeighted(testsAtOnce)
	return func(s *session) {
		if _, lately := tested.Load(s); lately || !slots.TryAcquire(1) {
			return
		}
		tested.Store(s, nil)
		l.spawn(func() {
			defer tested.Delete(s)
			test(s)
			slots.Release(1)
			parallel.Sleep(l.ctx, retestAfter)
		})
	}
}

// hearCoordinators asks each live coordinator about its connections.
func (l *leader) hearCoordinators() {
	members := l.quorum.Members(l.ctx)
	heard := make([]reporter, len(members))
	var calls parallel.Tasks
	for i, m := range members {
		calls.Go(func() {
			heard[i] = reporter{name: m.Name, address: m.Address}
			if m.Name == l.Name {
				heard[i].Connectivity = process.Connectivity(l.pool)
			} else if m.Live {
				ctx, cancel := l.pool.Watch(l.ctx, m.Address)
				defer cancel()
				heard[i].Connectivity, _ = pb.NewControlClient(l.pool.Conn(m.Address)).GetConnectivity(ctx, &pb.ConnectivityRequest{})
			}
		})
	}
	calls.Wait()
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	l.network.coordinators = slices.DeleteFunc(heard, func(r reporter) bool { return r.Connectivity == nil })
}

// reporters returns the live members, coordinators first. The caller holds the lock.
func (l *leader) reporters() []reporter {
	var reporters []reporter
	parallel.Locked(&l.network.mu, func() { reporters = slices.Clone(l.network.coordinators) })
	for _, n := range l.view.Nodes() {
		if s := l.sessions[n.Name]; s != nil {
			reporters = append(reporters, reporter{n.Name, n.Address, s.connectivity, s})
		}
	}
	return reporters
}

// brokenPaths returns the paths that are broken although both ends are live, those with no relay first.
func brokenPaths(reporters []reporter, now time.Time) []brokenPath {
	at := map[string]reporter{}
	for _, r := range reporters {
		at[r.address] = r
	}
	var cut, relayed []brokenPath
	for _, from := range reporters {
		for _, broken := range from.GetBroken() {
			to, live := at[broken.Address]
			switch p := (brokenPath{from: from, to: to, cause: broken.Cause}); {
			case !live:
			case broken.Via != "":
				if p.via = at[broken.Via].name; p.via == "" {
					p.via = broken.Via
				}
				relayed = append(relayed, p)
			case to.session == nil || now.Sub(to.session.began) > settleTime:
				cut = append(cut, p)
			}
		}
	}
	return append(cut, relayed...)
}

// expiring returns the members whose certificates expire soon or have expired, the earliest first.
func expiring(reporters []reporter, now time.Time) []reporter {
	soon := slices.DeleteFunc(slices.Clone(reporters), func(r reporter) bool {
		return r.Connectivity == nil || r.expires().Sub(now) > trust.ExpiryNotice
	})
	slices.SortStableFunc(soon, func(a, b reporter) int { return a.expires().Compare(b.expires()) })
	return soon
}

// describeNetwork puts the most pressing trouble into a few lines.
func describeNetwork(reporters []reporter, paths []brokenPath, refused []refusedNode, now time.Time) (warnings []string) {
	if soon := expiring(reporters, now); len(soon) > 0 {
		var names []string
		for _, r := range soon {
			names = append(names, r.name)
		}
		warnings = append(warnings, fmt.Sprintf("the certificate of %s %s", units.Some(names), trust.DescribeExpiry(soon[0].expires(), now)))
	}
	for _, r := range refused[:min(len(refused), maxWarnings)] {
		warnings = append(warnings, "a node gets no work: "+r.cause)
	}
	for _, p := range paths[:min(len(paths), maxWarnings)] {
		warnings = append(warnings, p.String())
	}
	if len(refused) > maxWarnings || len(paths) > maxWarnings {
		warnings = append(warnings, "more nodes or paths are affected; `longshore nodes` lists them")
	}
	return warnings
}

// networkWarnings returns the warnings for a job or a dry run. The caller holds the lock.
func (l *leader) networkWarnings() []string {
	reporters, now := l.reporters(), time.Now()
	return describeNetwork(reporters, brokenPaths(reporters, now), l.network.refusedNodes(), now)
}

// networkFacts returns what `status` reports of the network. The caller holds the lock.
func (l *leader) networkFacts() problems.Network {
	facts := problems.Network{Refused: map[string]string{}, Cut: map[string]string{}, Relayed: map[string]string{}, Expiring: map[string]string{}}
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE && l.network.isAhead(n.Disk) && !l.view.Status(n.Name).Live {
			facts.Ahead = append(facts.Ahead, n.Name)
		}
	}
	for _, r := range l.network.refusedNodes() {
		if h := r.hello; !slices.Contains(facts.Ahead, h.Name) || l.view.Node(h.Name).Disk != h.Disk {
			facts.Refused[h.Name] = r.cause
		}
	}
	for _, twin := range l.quorum.Twins() {
		facts.Refused[twin.Name] = twin.Cause()
	}
	reporters, now := l.reporters(), time.Now()
	for _, p := range brokenPaths(reporters, now) {
		if name := p.from.name + " to " + p.to.name; p.via == "" {
			facts.Cut[name] = p.cause
		} else {
			facts.Relayed[name] = p.cause + "; through " + p.via
		}
	}
	for node, cause := range l.storePaths.broken() {
		if l.sessions[node] != nil {
			facts.Relayed[node+" to the store"] = cause + "; other nodes use the store for it"
		}
	}
	for node, cause := range l.storeErrors() {
		facts.Relayed[node+" to the store"] = cause + "; through its peers"
	}
	for _, r := range expiring(reporters, now) {
		facts.Expiring[r.name] = r.expires().Format(time.RFC3339)
	}
	return facts
}

// withNetworkNotes adds to a listing of the members their broken paths and refusals, and a row for
// each refused node that the catalog does not have. The caller holds the lock.
func (l *leader) withNetworkNotes(nodes []*api.Node) []*api.Node {
	from := map[string][]brokenPath{}
	for _, p := range brokenPaths(l.reporters(), time.Now()) {
		from[p.from.address] = append(from[p.from.address], p)
	}
	for _, node := range nodes {
		paths := from[node.Address]
		if len(paths) == 0 || !node.Live {
			continue
		}
		addNote(node, paths[0].String())
		var others []string
		for _, p := range paths[1:] {
			others = append(others, p.to.name)
		}
		if len(others) > 0 {
			addNote(node, "nor to "+units.Some(others))
		}
	}
	for _, r := range l.network.refusedNodes() {
		h := r.hello
		if i := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Role == api.RoleNode && n.Name == h.Name }); i >= 0 {
			addNote(nodes[i], r.cause)
		} else {
			nodes = append(nodes, &api.Node{Name: h.Name, Role: api.RoleNode, Zone: h.Zone, Address: h.Address, State: api.NodeRefused, Note: r.cause})
		}
	}
	for _, t := range l.quorum.Twins() {
		if i := slices.IndexFunc(nodes, func(n *api.Node) bool { return n.Role == api.RoleCoordinator && n.Name == t.Name }); i >= 0 {
			addNote(nodes[i], t.Cause())
		}
	}
	return nodes
}

func addNote(node *api.Node, note string) {
	if node.Note != "" {
		node.Note += "; "
	}
	node.Note += note
}
