package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// verifyTimeout is how long a shard may fail to give every replica's sums.
	verifyTimeout = 15 * time.Second
	// longestTry is the most that one failed try counts for. A busy node may sum for longer than the whole timeout.
	longestTry = 3 * time.Second
	// maxSummed bounds the table ids in one span, whose sums from all replicas come in one message.
	maxSummed = 50_000

	tableDropped  = "the table was dropped"
	tableReplaced = "the table was being replaced in place, so its shards may have been read on both sides of that"
)

// verification is the tables being verified, by id, with what is known of each so far.
type verification struct {
	records []*pb.TableRecord
	results []*api.VerifiedTable
	// notRestored counts the selected tables that have nothing to verify yet.
	notRestored int64
}

// newVerification selects the tables that have data. Each pattern must match one.
func newVerification(layout *catalog.Catalog, patterns []string) (*verification, error) {
	globs, err := layout.Globs(patterns)
	if err != nil {
		return nil, invalid(err)
	}
	if err := layout.CheckListed(globs); err != nil {
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
	}
	v := &verification{}
	var names []string
	for tables := range selectTables(layout, "", func(name string) bool { return len(patterns) == 0 || globs.Match(name) }) {
		for _, t := range tables {
			switch t.Shown() {
			case pb.TableRecord_READY, pb.TableRecord_RENAMING: // sums go by id, whatever the name
				v.records, names = append(v.records, t), append(names, t.Name)
			case pb.TableRecord_RESTORING, pb.TableRecord_FAILED:
				v.notRestored++
			}
		}
	}
	if err := globs.CheckMatched(slices.Values(names)); err != nil {
		return nil, api.Errorf(api.Reason_REASON_REFUSED, "%v that is ready; `longshore tables` lists them", err)
	}
	return v, nil
}

// beginVerification waits a while for a new restore to list its tables, which usually takes a moment.
// It then refuses, since a caller that is told "unavailable" would ask again, and in silence.
func (l *leader) beginVerification(ctx context.Context, patterns []string) (*verification, error) {
	for began := time.Now(); ; {
		v, err := newVerification(l.host.Layout(), patterns)
		if api.ReasonOf(err) == api.Reason_REASON_REFUSED { // a pattern matches nothing
			return nil, l.denialUnlessDisputed(err)
		}
		if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE || !parallel.Sleep(ctx, tick) || l.ctx.Err() != nil {
			return v, err
		}
		if time.Since(began) > verifyTimeout {
			return nil, api.Errorf(api.Reason_REASON_REFUSED, "%s; `longshore jobs` says why", strings.TrimPrefix(status.Convert(err).Message(), "unavailable: "))
		}
	}
}

// Verify implements api.AdminServer. Each shard's replicas sum their data at
// one position of its log, so writes may go on meanwhile.
func (c *coordinator) Verify(r *api.VerifyRequest, stream grpc.ServerStreamingServer[api.VerifyResponse]) error {
	ctx := stream.Context()
	l, err := c.confirmed(ctx)
	if err != nil {
		return err
	}
	v, err := l.beginVerification(ctx, r.Tables)
	if err != nil {
		return err
	}
	byName := v.sortByID()
	if err := l.sumAll(ctx, v); err != nil {
		return err
	}
	if l, err = c.confirmed(ctx); err != nil {
		return err
	}
	v.conclude(l.host.Layout())
	for chunk := range slices.Chunk(byName, listChunk) {
		if err := stream.Send(&api.VerifyResponse{Tables: chunk}); err != nil {
			return err
		}
	}
	return stream.Send(&api.VerifyResponse{NotRestored: v.notRestored})
}

// conclude judges the sums, given a layout from after the last. A shard sums a dropped table as empty.
func (v *verification) conclude(layout *catalog.Catalog) {
	for i, t := range v.records {
		got := v.results[i]
		if now := layout.Table(t.Id); now == nil || now.State == pb.TableRecord_DROPPING {
			got.Problem = tableDropped
		} else if now.ShownId != t.ShownId || now.Rewinding != 0 || now.Standby != t.Standby {
			got.Problem = tableReplaced
		}
		sums := &pb.Totals{Keys: got.Keys, Bytes: got.Bytes, Checksum: got.Checksum}
		got.MatchesBackup = got.Problem == "" && t.Job != 0 && t.Totals().Equal(sums) // a created table has no backup
	}
}

// sumAll adds up the shards in whatever order they answer, so that a slow one holds up no other.
func (l *leader) sumAll(ctx context.Context, v *verification) error {
	spans, window := l.spansOf(v.records)
	var mu sync.Mutex
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	group, ctx := parallel.WithContext(ctx)
	group.SetLimit(window)
	for _, span := range spans {
		group.Go(func() error {
			parts, err := l.sumSpan(ctx, span)
			mu.Lock()
			defer mu.Unlock()
			for _, part := range parts {
				v.add(part)
			}
			return err
		})
	}
	return group.Wait()
}

// sortByID makes the results, and returns them in the order that the records had.
func (v *verification) sortByID() (byName []*api.VerifiedTable) {
	byID := map[uint64]*api.VerifiedTable{}
	for _, t := range v.records {
		byID[t.Id] = &api.VerifiedTable{Name: t.Name}
		byName = append(byName, byID[t.Id])
	}
	slices.SortFunc(v.records, func(a, b *pb.TableRecord) int { return cmp.Compare(a.Id, b.Id) })
	for _, t := range v.records {
		v.results = append(v.results, byID[t.Id])
	}
	return byName
}

// spansOf returns the parts of shards that the tables lie in, and how many to sum at once.
func (l *leader) spansOf(tables []*pb.TableRecord) (spans []keys.Span, window int) {
	var shard, firstTable uint64 // of the last span
	for chunk := range slices.Chunk(tables, listChunk) {
		l.read(func() {
			for _, t := range chunk {
				for s := range l.view.ShardsIn(keys.TableSpan(t.Id)) {
					if span := s.Span().Intersect(keys.TableSpan(t.Id)); s.Id == shard && t.Id-firstTable < maxSummed {
						spans[len(spans)-1].End = span.End
					} else {
						spans, shard, firstTable = append(spans, span), s.Id, t.Id
					}
				}
			}
			window = len(l.sessions)
		})
	}
	return spans, max(window, catalog.Copies)
}

// summed is every replica's sums over a span, or why there are none.
type summed struct {
	span     keys.Span
	replicas []*pb.ReplicaSums
	late     []string // the nodes of the replicas that have no data yet
	problem  string
	// hopeless says that the shard is gone, or that a replica's node has been away for the whole timeout already.
	hopeless bool
	// damage describes the damaged replicas that this try, or an earlier one, met.
	damage []string
}

// sumSpan sums a span, in several parts if it has been split meanwhile.
func (l *leader) sumSpan(ctx context.Context, rest keys.Span) (parts []summed, err error) {
	for string(rest.Start) < string(rest.End) {
		part := persist(ctx, func() summed { return l.sumFirst(ctx, rest) })
		if l.ctx.Err() != nil || ctx.Err() != nil {
			return nil, l.notLeader()
		}
		parts, rest.Start = append(parts, part), part.span.End
	}
	return parts, nil
}

// persist repeats a try until it has no problem, or the time runs out.
func persist(ctx context.Context, try func() summed) summed {
	var damage []string
	for spent := time.Duration(0); ; {
		began := time.Now()
		part := try()
		damage = union(damage, part.damage)
		part.damage = damage
		if part.problem == "" || part.hopeless || spent >= verifyTimeout || !parallel.Sleep(ctx, tick) {
			return part
		}
		spent += min(time.Since(began), longestTry)
	}
}

// union returns the sorted texts that are in either list.
func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// sumFirst asks the shard at the start of span for its part.
func (l *leader) sumFirst(ctx context.Context, span keys.Span) summed {
	var shard *pb.Shard
	var addresses []string
	var hopeless bool
	l.read(func() {
		for s := range l.view.ShardsIn(span) {
			shard, addresses = s, l.addresses(s)
			hopeless = slices.ContainsFunc(s.Members(), func(r *pb.Replica) bool { return l.view.Away(r.Node) >= verifyTimeout })
			break
		}
	})
	if shard == nil {
		return summed{span: span, problem: tableDropped, hopeless: true}
	}
	part := summed{span: span.Intersect(shard.Span()), hopeless: hopeless}
	request := &pb.ChecksumRequest{Shard: shard.Id, Start: part.span.Start, End: part.span.End}
	response, err := askWhoeverLeads(addresses, func(address string) (*pb.ChecksumResponse, error) {
		ctx, cancel := l.pool.Watch(ctx, address)
		defer cancel()
		return pb.NewReplicasClient(l.pool.Conn(address)).Checksum(ctx, request)
	})
	part.replicas, part.late = response.GetReplicas(), response.GetLate()
	for _, r := range part.replicas {
		if r.Damaged {
			part.damage = append(part.damage, fmt.Sprintf("shard %d on %s", shard.Id, r.Node))
		}
	}
	switch i := slices.IndexFunc(part.replicas, func(r *pb.ReplicaSums) bool { return r.Error != "" }); {
	case err != nil:
		part.problem = fmt.Sprintf("shard %d: %v", shard.Id, err)
	case i >= 0:
		part.problem = fmt.Sprintf("shard %d on %s: %s", shard.Id, part.replicas[i].Node, part.replicas[i].Error)
	case len(part.replicas)+len(part.late) < catalog.Copies:
		part.problem = fmt.Sprintf("shard %d has only %d replicas", shard.Id, len(part.replicas))
	}
	return part
}

var errNoLeader = errors.New("none of its replicas leads it")

// askWhoeverLeads asks a shard's members in turn, since the reports that name its leader lag on busy machines.
// If none answers, it returns the first error that says more than that its sender does not lead.
func askWhoeverLeads(addresses []string, ask func(address string) (*pb.ChecksumResponse, error)) (*pb.ChecksumResponse, error) {
	var failure error
	for _, address := range addresses {
		response, err := ask(address)
		if err == nil {
			return response, nil
		}
		if api.ReasonOf(err) != api.Reason_REASON_NOT_LEADER {
			failure = cmp.Or(failure, err)
		}
	}
	return nil, cmp.Or(failure, errNoLeader)
}

func (v *verification) add(part summed) {
	first, last := part.span.Tables()
	i, _ := slices.BinarySearchFunc(v.records, first, func(t *pb.TableRecord, id uint64) int { return cmp.Compare(t.Id, id) })
	for ; i < len(v.records) && v.records[i].Id <= last; i++ {
		id, result := v.records[i].Id, v.results[i]
		result.Damage, result.LateNodes = union(result.Damage, part.damage), union(result.LateNodes, part.late)
		if part.problem != "" {
			result.Problem = part.problem
			continue
		}
		sums := part.replicas[0].Tables[id]
		result.Keys += sums.GetKeys()
		result.Bytes += sums.GetBytes()
		result.Checksum += sums.GetChecksum()
		for _, other := range part.replicas[1:] {
			if !sums.Equal(other.Tables[id]) {
				result.Problem = fmt.Sprintf("the replicas on %s and %s differ", part.replicas[0].Node, other.Node)
			}
		}
	}
}
