package rpc

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// Two clusters may share credentials, names and addresses, and they number their shards and tables alike.
// So each connection of a node or coordinator states its cluster, and no process takes a call from another.
// A client has only its cluster folder, which means whatever cluster has most of the coordinators' addresses in it.
// So it follows a cluster that is founded again in the same place, but not one that has been given a single old address.

// crossesClusters reports whether a method only lets a coordinator find out whose a process is, so that it can tell the operator.
// The leader refuses another cluster's session itself, and a keeper's list of its copies changes nothing.
func crossesClusters(method string) bool {
	return strings.HasSuffix(method, ".Control/Session") || strings.HasSuffix(method, ".Keeping/List")
}

// SetCluster makes the server and the process's pool act for a cluster, and closes the connections from any other. Zero changes nothing.
func (s *Server) SetCluster(cluster uint64, pool *Pool) {
	if cluster == 0 || s.cluster.Swap(cluster) == cluster {
		return
	}
	pool.cluster.Store(cluster)
	for conn, stated := range s.members.Range {
		if stated != cluster {
			_ = conn.(*accepted).Close()
		}
	}
}

func (s *Server) noteCluster(conn *accepted, opening *rpcpb.Opening) {
	if conn.cluster, conn.ofNode = opening.Cluster, opening.Branch != nil; conn.cluster != 0 {
		s.members.Store(conn, conn.cluster)
		context.AfterFunc(conn.open, func() { s.members.Delete(conn) })
	}
}

// checkCluster refuses a call from another cluster. A node that has joined none cannot tell, so it takes no other node's internal calls yet.
// The calls are unavailable, not refused, so that a caller goes on to the members of its own cluster.
func (s *Server) checkCluster(ctx context.Context, right access.Right) error {
	from, own := callerOf(ctx), s.cluster.Load()
	if right == access.Connect || from.cluster != 0 && from.cluster == own {
		return nil
	} else if from.cluster == 0 {
		return s.checkNamedCluster(ctx)
	}
	switch method, _ := grpc.Method(ctx); {
	case own != 0 && !crossesClusters(method):
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the data folders of %s and of its caller belong to different clusters", s.self.Name)
	case own == 0 && right == access.Internal && from.ofNode && s.self.branch() != nil:
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s has not joined a cluster yet", s.self.Name)
	}
	return nil
}

// ClusterTag returns the tag of the cluster whose coordinator the pool reached last, or zero if none has stated one.
func (p *Pool) ClusterTag() uint64 { return p.lastCoordinator.Load().GetClusterTag() }

// TagOf returns rpcpb.Welcome's cluster_tag, which tells clusters apart without showing their ids.
func TagOf(cluster uint64) uint64 {
	if cluster == 0 {
		return 0
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte("cluster tag"), cluster))
	return binary.BigEndian.Uint64(sum[:])
}

// checkFoldersCluster fails unless the server at addr is of the cluster that the pool's folder means. The process's own cluster
// passes too. A node or coordinator checks only its coordinators' addresses, and leaves the rest to checkCluster.
//
// The coordinators may have moved since the folder was read, so the pool also goes by the one that passed last. Its tag is
// not enough, since a cluster that was started from copies of the disks has that too. That one has other coordinators.
// If most of them are new, they count only on the word of a process that has run ever since it passed.
func (p *Pool) checkFoldersCluster(ctx context.Context, addr string, m *rpcpb.Welcome) error {
	listed, last := p.folder.Coordinators, p.lastCoordinator.Load()
	sameTag := m.GetClusterTag() != 0 && m.ClusterTag == last.GetClusterTag()
	switch {
	case len(m.GetCoordinators()) == 0:
		return p.checkNotOutgrown(ctx, addr, m)
	case m.ClusterTag != 0 && m.ClusterTag == TagOf(p.cluster.Load()):
	case p.folder.Role == trust.Node && !slices.Contains(listed, addr):
		return nil
	case mostlyIn(listed, m.Coordinators), sameTag && mostlyIn(last.Coordinators, m.Coordinators):
	case sameTag && slices.ContainsFunc(last.Coordinators, func(a string) bool { return slices.Contains(m.Coordinators, a) }) && p.hearsOfMove(ctx, m):
	default:
		if err := p.checkMostlyLeadsTo(ctx, m); err != nil {
			return err
		}
	}
	// A node also connects to coordinators that it does not follow, such as a clone that has called on it.
	if p.folder.Role != trust.Node || slices.Contains(listed, addr) {
		p.noteCoordinator(m)
	}
	return nil
}

// checkNotOutgrown is the check of a server from before the sixth release, which states no coordinators. It cannot be of the
// folder's cluster if most of that one's coordinators have left its version behind. Nodes and coordinators refuse it by themselves.
func (p *Pool) checkNotOutgrown(ctx context.Context, addr string, m *rpcpb.Welcome) error {
	listed := p.folder.Coordinators
	if m.GetVersions() == nil || p.folder.Role == trust.Node {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, movedWait)
	defer cancel()
	later := make(chan bool, len(listed))
	for _, other := range listed {
		go func() {
			later <- other != addr && p.welcomeAt(ctx, other).GetVersions().GetOldest() > m.Versions.Newest
		}()
	}
	count := map[bool]int{}
	for 2*count[false] < len(listed) {
		if count[<-later]++; 2*count[true] > len(listed) {
			return fmt.Errorf("that address leads to %s of another cluster, which runs an earlier release; if this cluster's coordinators have moved, correct %s", m.Name, trust.ConfigFile)
		}
	}
	return nil
}

func (p *Pool) noteCoordinator(m *rpcpb.Welcome) {
	if m.GetCoordinator() && m.ClusterTag != 0 {
		p.lastCoordinator.Store(m)
	}
}

// coordinators returns the addresses that the server states. A node's own list may be out of date, so it repeats its coordinator's.
func (s *Server) coordinators() []string {
	if s.pool != nil && !s.self.Coordinator {
		if last := s.pool.lastCoordinator.Load(); last != nil && last.ClusterTag == TagOf(s.cluster.Load()) {
			return last.Coordinators
		}
	}
	return s.folder.Coordinators
}

// mostlyIn reports whether over half of some addresses are in a list.
func mostlyIn(addresses, list []string) bool {
	others := slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return slices.Contains(list, a) })
	return 2*len(others) < len(addresses)
}

const (
	movedWait = time.Second
	// mostAsked is how many processes a pool asks whether the coordinators have moved.
	mostAsked = 16
)

// hearsOfMove reports whether a run that has passed before is m's, or now states the same coordinators.
func (p *Pool) hearsOfMove(ctx context.Context, m *rpcpb.Welcome) bool {
	p.mu.RLock()
	links := slices.Collect(maps.Values(p.links))
	p.mu.RUnlock()
	links = slices.DeleteFunc(links, func(l *link) bool {
		passed := l.welcome.Load()
		return passed.GetRun() == 0 || passed.ClusterTag != m.ClusterTag || p.folder.Role == trust.Node && !slices.Contains(p.folder.Coordinators, l.addr)
	})
	if slices.ContainsFunc(links, func(l *link) bool { return l.welcome.Load().Run == m.Run }) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, movedWait)
	defer cancel()
	links = links[:min(len(links), mostAsked)]
	agrees := make(chan bool, len(links))
	for _, l := range links {
		go func() {
			now := p.welcomeAt(ctx, l.addr)
			agrees <- now != nil && now.Run == l.welcome.Load().Run &&
				slices.Equal(slices.Sorted(slices.Values(m.Coordinators)), slices.Sorted(slices.Values(now.Coordinators)))
		}()
	}
	for range links {
		if <-agrees {
			return true
		}
	}
	return false
}

// checkMostlyLeadsTo fails unless over half of the folder's addresses lead into m's cluster, as those of its proxies do.
func (p *Pool) checkMostlyLeadsTo(ctx context.Context, m *rpcpb.Welcome) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type vote struct {
		addr           string
		same, answered bool
	}
	listed := p.folder.Coordinators
	votes := make(chan vote, len(listed))
	for _, addr := range listed {
		go func() {
			v := vote{addr, true, true}
			if !slices.Contains(m.Coordinators, addr) {
				v.same, v.answered = p.leadsToPeerOf(ctx, addr, m)
			}
			votes <- v
		}()
	}
	count, own := map[bool]int{}, strings.Join(m.Coordinators, ", ")
	var silent []string
	for range listed {
		if v := <-votes; v.answered {
			count[v.same]++
		} else {
			silent = append(silent, v.addr)
		}
		if 2*count[true] > len(listed) {
			return nil
		} else if 2*count[false] >= len(listed) {
			return fmt.Errorf("that address leads to %s of another cluster, whose coordinators are %s; if this cluster's have moved, correct %s", m.Name, own, trust.ConfigFile)
		}
	}
	slices.Sort(silent)
	return fmt.Errorf("%s answers, but may not be this cluster's: its coordinators are %s, and nothing answers at %s, which %s lists; "+
		"start the coordinators there, or list this cluster's own addresses in that file", m.Name, own, strings.Join(silent, ", "), trust.ConfigFile)
}

// leadsToPeerOf reports whether the server at addr has most of m's coordinators, and its cluster if both have one.
func (p *Pool) leadsToPeerOf(ctx context.Context, addr string, m *rpcpb.Welcome) (same, answered bool) {
	found := p.welcomeAt(ctx, addr)
	if tag := found.GetClusterTag(); tag != 0 && m.ClusterTag != 0 && tag != m.ClusterTag {
		return false, true
	}
	return mostlyIn(m.Coordinators, found.GetCoordinators()), found != nil
}

// welcomeAt returns what the server at addr says of itself, unchecked, or nil.
func (p *Pool) welcomeAt(ctx context.Context, addr string) *rpcpb.Welcome {
	raw, err := p.dialRaw(ctx, addr, "")
	if err != nil {
		return nil
	}
	defer raw.Close()
	_, found, _ := p.open(ctx, addr, raw, &rpcpb.Opening{Use: rpcpb.Opening_CHECK})
	return found.welcome
}

// CoordinatorsHeader lets a plain gRPC client name its cluster as a cluster folder does: by the coordinators' addresses, with commas between them.
const CoordinatorsHeader = "longshore-coordinators"

// checkNamedCluster refuses a gRPC call that means another cluster: by its CoordinatorsHeader, or else, if the caller is not
// one of Longshore's programs, which check for themselves, by the addresses in its certificate.
func (s *Server) checkNamedCluster(ctx context.Context) error {
	var named []string
	for _, header := range metadata.ValueFromIncomingContext(ctx, CoordinatorsHeader) {
		named = append(named, strings.Fields(strings.ReplaceAll(header, ",", " "))...)
	}
	source, advice := "the request names", ""
	if _, isGRPC := grpc.Method(ctx); len(named) == 0 && isGRPC && callerOf(ctx).versions == nil {
		named = trust.CoordinatorsIn(callerOf(ctx).State.PeerCertificates[0])
		source = "the caller's certificate was issued for"
		advice = "; if it is the right one, send those in the header " + CoordinatorsHeader + ", or list them in " + trust.ConfigFile + " and renew the certificate"
	}
	if own := s.coordinators(); len(named) > 0 && !mostlyIn(named, own) {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s is of another cluster than %s; its coordinators are %s%s", s.self.Name, source, strings.Join(own, ","), advice)
	}
	return nil
}
