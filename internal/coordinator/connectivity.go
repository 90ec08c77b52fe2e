package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/units"
)

const (
	watchNetworkEvery = time.Second
	// retestAfter is the pause between two tests of a node that another cannot reach.
	retestAfter = 10 * time.Second
	// settleTime is how long a node must have been live before a failure to reach it counts. The
	// others first have to notice that it is back.
	settleTime = 4 * time.Second
	// certificateNotice is how long before a certificate expires that is pointed out.
	certificateNotice = 30 * 24 * time.Hour
	// mostWarnings bounds each kind of warning in a job. A broken link between zones breaks thousands of paths.
	mostWarnings = 3
)

// A reporter is a live node or coordinator, with what it has said of its connections.
type reporter struct {
	name, address string
	*pb.Connectivity
	session *session // nil for a coordinator
}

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

// watchNetwork keeps the jobs' warnings current, and tests the nodes at the ends of any path that
// not even a relay can bridge.
func (l *leader) watchNetwork() {
	tested := map[*session]time.Time{}
	for ; l.ctx.Err() == nil; parallel.Sleep(l.ctx, watchNetworkEvery) {
		l.hearCoordinators()
		unlock := l.rlock()
		reporters := l.reporters()
		unlock()
		paths := brokenPaths(reporters, time.Now())
		warnings := describeNetwork(reporters, paths, l.network.refusedNodes(), time.Now())
		l.network.mu.Lock()
		l.network.warnings = warnings
		l.network.mu.Unlock()

		for s, when := range tested {
			if time.Since(when) > retestAfter {
				delete(tested, s)
			}
		}
		for _, p := range paths {
			if p.via != "" || p.from.session == nil || p.to.session == nil {
				continue
			}
			for _, s := range []*session{p.from.session, p.to.session} {
				if _, lately := tested[s]; !lately {
					tested[s] = time.Now()
					l.tasks.Go(func() { l.expelIfCutOff(s) })
				}
			}
		}
	}
}

// hearCoordinators asks each live coordinator about its connections.
func (l *leader) hearCoordinators() {
	members := l.quorum.Members(l.ctx)
	heard := make([]reporter, len(members))
	var calls sync.WaitGroup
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
	l.network.mu.Lock()
	reporters := slices.Clone(l.network.coordinators)
	l.network.mu.Unlock()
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

// expiringCertificates returns the members whose certificates expire soon or have, and says so in words.
func expiringCertificates(reporters []reporter, now time.Time) (names []string, words string) {
	first := now.Add(certificateNotice)
	for _, r := range reporters {
		if expires := time.Unix(r.GetCertificateExpiresUnix(), 0); r.Connectivity != nil && expires.Sub(now) < certificateNotice {
			if names = append(names, r.name); expires.Before(first) {
				first = expires
			}
		}
	}
	verb := "expires"
	if first.Before(now) {
		verb = "expired"
	}
	return names, fmt.Sprintf("the certificate of %s %s at %s, after which no new connection can be made", units.Some(names), verb, first.UTC().Format(time.RFC3339))
}

const renewCertificate = "renew it with `longshore cert issue --role node`, and restart the processes one at a time"

// describeNetwork returns the warnings for a job or a dry run.
func describeNetwork(reporters []reporter, paths []brokenPath, refused []refusedNode, now time.Time) (warnings []string) {
	if names, words := expiringCertificates(reporters, now); len(names) > 0 {
		warnings = append(warnings, words+"; "+renewCertificate)
	}
	for _, r := range refused[:min(len(refused), mostWarnings)] {
		warnings = append(warnings, "a node gets no work: "+r.cause)
	}
	for _, p := range paths[:min(len(paths), mostWarnings)] {
		warnings = append(warnings, p.String())
	}
	if len(refused) > mostWarnings || len(paths) > mostWarnings {
		warnings = append(warnings, "more nodes or paths are affected; `longshore nodes` lists them")
	}
	return warnings
}

// networkWarnings returns the warnings as they are now.
func (l *leader) networkWarnings() []string {
	defer l.rlock()()
	reporters, now := l.reporters(), time.Now()
	return describeNetwork(reporters, brokenPaths(reporters, now), l.network.refusedNodes(), now)
}

// recentWarnings returns the warnings as they were a second ago, at no cost.
func (n *network) recentWarnings() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.warnings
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
	return nodes
}

func addNote(node *api.Node, note string) {
	if node.Note != "" {
		node.Note += "; "
	}
	node.Note += note
}
