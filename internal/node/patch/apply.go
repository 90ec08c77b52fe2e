package patch

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// A file is applied in windows, one after another, of at most so many bytes or batches. A larger batch has one to itself.
// A node applies one file at a time, so that is also about what each has in its logs' queues.
const (
	windowBytes   = 4 << 20
	windowBatches = 4096
)

var retryBackoff = parallel.Backoff{First: 10 * time.Millisecond, Most: time.Second}

type applyStream = grpc.BidiStreamingServer[pb.ApplyRequest, pb.ApplyResponse]

// A pending batch has yet to be written and read back.
type pending struct {
	shard.Batch
	// leader is the address that its last refusal named, if any.
	leader string
	// number is the position in the file of the batch that it is part of.
	number int
}

func (p pending) span() keys.Span { return keys.Around(p.Writes[0].Key, p.Writes[len(p.Writes)-1].Key) }

// Apply implements pb.PatchesServer.
func (s *Server) Apply(stream applyStream) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	data, err := s.read(first.Patch, first.File)
	if err != nil {
		return err
	}
	key := application{first.Patch, first.Version, string(first.File.Sha256)}
	written := s.resume(key)
	if err = s.applyFile(stream, data, first.Version, written); err != nil {
		s.suspend(key, written)
	}
	return err
}

// An application is the writing of one file at one version.
type application struct {
	patch, version uint64
	sha256         string
}

// resume returns the batches that the last call for a file has written. A call is given up when shards refuse writes for a while,
// and over slow links, no call might otherwise get to the file's end.
func (s *Server) resume(key application) (written map[int]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	written = map[int]bool{}
	maps.Copy(written, s.suspended[key])
	delete(s.suspended, key)
	return written
}

func (s *Server) suspend(key application, written map[int]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspended[key] = written
}

// applyFile writes the batches that are not yet written, and adds to those.
func (s *Server) applyFile(stream applyStream, data []byte, version uint64, written map[int]bool) error {
	var window []pending
	size, number := 0, 0
	flush := func() error {
		for _, p := range window {
			written[p.number] = true
		}
		// A later call may want the tables that this one leaves out.
		left, err := s.applyWindow(stream, window, func(p pending) { delete(written, p.number) })
		for _, p := range left {
			delete(written, p.number)
		}
		window, size = nil, 0
		return err
	}
	for batch, err := range batches(data) {
		if err == nil && len(window) > 0 && (size+batch.Size() > windowBytes || len(window) == windowBatches) {
			err = flush()
		}
		if err != nil {
			return err
		}
		if number++; !written[number] {
			batch.Version, batch.Patch = version, true
			window, size = append(window, pending{Batch: batch, number: number}), size+batch.Size()
		}
	}
	return flush()
}

// applyWindow returns once all of some batches have been read back, or given to leftOut since their tables get no writes.
// If it fails, it returns what may be left.
func (s *Server) applyWindow(stream applyStream, left []pending, leftOut func(pending)) ([]pending, error) {
	ctx, trouble := stream.Context(), ""
	for tries := 0; len(left) > 0; {
		if tries > 0 && !parallel.Sleep(ctx, retryBackoff.After(tries-1)) {
			return left, ctx.Err()
		}
		sent, rest, size := s.stride.take(left)
		began := time.Now()
		failed, why, err := s.try(stream, sent, trouble, tries, leftOut)
		s.stride.learn(size, time.Since(began), len(failed) > 0 || err != nil)
		if err != nil {
			return append(rest, sent...), err
		}
		left = append(rest, failed...)
		if len(failed) == 0 {
			tries, trouble = 0, ""
		} else {
			tries, trouble = tries+1, cmp.Or(why, trouble, "its leader has not been found")
		}
	}
	return nil, nil
}

// try asks where some batches go, and sends them there. It returns those that have failed, and why one has.
func (s *Server) try(stream applyStream, sent []pending, trouble string, tries int, leftOut func(pending)) (failed []pending, why string, _ error) {
	slices.SortFunc(sent, func(a, b pending) int { return bytes.Compare(a.Writes[0].Key, b.Writes[0].Key) })
	question := &pb.ApplyResponse{Trouble: trouble}
	for _, p := range sent {
		span := p.span()
		question.Spans = append(question.Spans, &pb.KeySpan{Start: span.Start, End: span.End})
	}
	if err := stream.Send(question); err != nil {
		return nil, "", err
	}
	answer, err := stream.Recv()
	if err != nil {
		return nil, "", err
	}
	byAddress, failed := address(sent, answer, tries, leftOut)
	if len(failed) > 0 {
		why = "some of its keys have no shard"
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for to, batches := range byAddress {
		calls.Go(func() {
			refused, reason := s.writeTo(stream.Context(), to, batches)
			mu.Lock()
			defer mu.Unlock()
			failed, why = append(failed, refused...), cmp.Or(reason, why)
		})
	}
	calls.Wait()
	return failed, why, nil
}

// address divides batches at the edges of their shards, and chooses a node for each part. It leaves out the tables that get no writes.
func address(batches []pending, answer *pb.ApplyRequest, tries int, leftOut func(pending)) (byAddress map[string][]pending, unrouted []pending) {
	byAddress = map[string][]pending{}
	routes := answer.Routes
	for _, rest := range batches {
		for len(rest.Writes) > 0 {
			key := rest.Writes[0].Key
			i := sort.Search(len(routes), func(i int) bool { return bytes.Compare(routes[i].End, key) > 0 })
			if i == len(routes) || bytes.Compare(routes[i].Start, key) > 0 {
				unrouted = append(unrouted, rest)
				break
			}
			route, part := routes[i], rest
			n := sort.Search(len(rest.Writes), func(j int) bool { return bytes.Compare(rest.Writes[j].Key, route.End) >= 0 })
			if part.Writes, rest.Writes = rest.Writes[:n], rest.Writes[n:]; len(route.Members) == 0 {
				leftOut(part)
				continue
			}
			to := part.leader
			if !slices.ContainsFunc(route.Members, func(m uint32) bool { return answer.Addresses[m] == to }) {
				to = answer.Addresses[route.Members[tries%len(route.Members)]]
			}
			byAddress[to] = append(byAddress[to], part)
		}
	}
	return byAddress, unrouted
}

// write sends batches to one node, and returns those that have failed and why one has, unless that is only that the node does not lead.
func (s *Server) write(ctx context.Context, address string, sent []pending) (failed []pending, why string) {
	ctx, cancel := s.config.Pool.Watch(ctx, address)
	defer cancel()
	request := new(pb.PatchWrites)
	for _, p := range sent {
		request.Batches = append(request.Batches, p.Pack())
	}
	response, err := pb.NewPatchesClient(s.config.Pool.Conn(address)).Write(ctx, request)
	for i, p := range sent {
		if refusal := response.GetFailed()[uint32(i)]; refusal != nil {
			if failed = append(failed, pending{p.Batch, refusal.Leader, p.number}); !refusal.NotLeader {
				why = refusal.Reason
			}
		} else if err != nil {
			failed, why = append(failed, pending{Batch: p.Batch, number: p.number}), address+": "+status.Convert(err).Message()
		}
	}
	return failed, why
}

// Write implements pb.PatchesServer.
func (s *Server) Write(ctx context.Context, r *pb.PatchWrites) (*pb.PatchWritten, error) {
	response := &pb.PatchWritten{Failed: map[uint32]*pb.PatchRefusal{}}
	var mu sync.Mutex
	var commits sync.WaitGroup
	for i, packed := range r.Batches {
		commits.Go(func() {
			batch, err := shard.Unpack(packed)
			if err == nil {
				err = s.config.Commit(ctx, batch)
			}
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failure := api.FailureOf(err)
				response.Failed[uint32(i)] = &pb.PatchRefusal{
					Reason: pb.Sendable(status.Convert(err).Message()), Leader: failure.GetLeader(), NotLeader: failure.GetReason() == api.Reason_REASON_NOT_LEADER,
				}
			}
		})
	}
	commits.Wait()
	return response, nil
}
