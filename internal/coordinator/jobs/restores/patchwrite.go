package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// Each file of a patch is on two nodes, its holders, and either can write it. A patch is committed only while each file has a present holder.

const (
	// applySilence is longer than a write may take.
	applySilence = 45 * time.Second
	// awayPoll is how often a call looks whether its node has come to count as away.
	awayPoll = 250 * time.Millisecond
)

var (
	writeBackoff = parallel.Backoff{First: 20 * time.Millisecond, Most: time.Second}
	// applyPatience is how long a node may report only refusals, after so many tries of a file. The next try begins at the file's start.
	applyPatience = parallel.Backoff{First: 3 * time.Second, Most: applySilence}

	// errLost means that neither of a file's nodes has it any more.
	errLost = errors.New("a file of the patch is lost")
	errAway = errors.New("it counts as away")
)

// absentFor returns for how long all of a file's holders have been away, or zero if one is present.
func absentFor(v *health.View, file *pb.PatchFile) time.Duration {
	shortest := time.Duration(1<<63 - 1)
	for _, node := range file.Nodes {
		if !removed(v, node) {
			shortest = min(shortest, max(v.Away(node), 0))
		}
	}
	return shortest
}

func removed(v *health.View, node string) bool { return v.NodeVerdict(node).Is(health.NodeRemoved) }

// checkHolders fails unless each of some files has a present holder.
func checkHolders(v *health.View, files []*pb.PatchFile) error {
	for _, file := range files {
		if absentFor(v, file) > 0 {
			return fmt.Errorf("only %v have some of its changes, and both are away", file.Nodes)
		}
	}
	return nil
}

// A patchWriter has nodes write the files of a committed patch. It needs no store.
type patchWriter struct {
	*Runner
	patcher
	// patch names the files, and version is that of their writes.
	patch, version uint64
	// writes reports whether a table, which may be nil, is to get its writes.
	writes func(*pb.TableRecord) bool
	// If set, wrote hears of each file that has been written, and refused of the keys that shards keep refusing. They are called concurrently.
	wrote   func(*pb.PatchFile)
	refused func([]*pb.KeySpan)

	turns map[string]chan struct{} // a node writes one file at a time

	mu       sync.Mutex
	failures map[string]int // by node, of its last calls in a row
}

// write returns once all the files have been written and read back. It fails with errLost if one never can be.
func (f *patchWriter) write(ctx context.Context, files []*pb.PatchFile) error {
	if err := f.Informed(ctx); err != nil {
		return err
	}
	f.turns, f.failures = map[string]chan struct{}{}, map[string]int{}
	for _, file := range files {
		for _, node := range file.Nodes {
			f.turns[node] = make(chan struct{}, 1)
		}
	}
	group, writing := parallel.WithContext(ctx)
	group.SetLimit(4 * len(f.turns))
	for _, i := range rand.Perm(len(files)) { // neighbours are for the same few shards, and would leave the other nodes idle
		group.Go(func() error { return f.writeFile(writing, files[i]) })
	}
	return group.Wait()
}

// writeFile asks a file's nodes until one has written it. A node that is only silent may still have it.
func (f *patchWriter) writeFile(ctx context.Context, file *pb.PatchFile) error {
	holders := slices.Clone(file.Nodes)
	for tries := 0; ; {
		f.Read(func(v *health.View) {
			holders = slices.DeleteFunc(holders, func(node string) bool { return removed(v, node) })
		})
		if len(holders) == 0 {
			return errLost
		}
		node := f.choose(holders)
		if node == "" {
			f.hindered(fmt.Sprintf("only %v can have some changes of the point that it is applying; start a node of those, or remove them", holders))
			if !parallel.Sleep(ctx, awayPoll) {
				return ctx.Err()
			}
			continue
		}
		asked, err := f.writeInTurn(ctx, file, node, holders, applyPatience.After(tries/len(holders)))
		switch {
		case asked && err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !asked:
			continue
		case status.Code(err) == codes.NotFound:
			holders = slices.DeleteFunc(holders, func(other string) bool { return other == node })
		}
		f.hindered(fmt.Sprintf("%s cannot write its part of the point's changes: %s", node, status.Convert(err).Message()))
		parallel.Sleep(ctx, writeBackoff.After(tries))
		tries++
	}
}

// choose returns the first of the present holders that have failed least often in a row, or "".
func (f *patchWriter) choose(holders []string) string {
	present := jobs.Get(f, func(v *health.View) []string {
		return slices.DeleteFunc(slices.Clone(holders), func(node string) bool { return removed(v, node) || v.Away(node) > 0 })
	})
	if len(present) == 0 {
		return ""
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.MinFunc(present, func(a, b string) int { return cmp.Compare(f.failures[a], f.failures[b]) })
}

// writeInTurn waits until a node is free, and asks it unless another holder has become the better choice.
func (f *patchWriter) writeInTurn(ctx context.Context, file *pb.PatchFile, node string, holders []string, patience time.Duration) (asked bool, _ error) {
	select {
	case f.turns[node] <- struct{}{}:
		defer func() { <-f.turns[node] }()
	case <-ctx.Done():
		return false, nil
	}
	if f.choose(holders) != node {
		return false, nil
	}
	err := f.writeFrom(ctx, file, node, patience)
	if err == nil && f.wrote != nil {
		f.wrote(file)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		delete(f.failures, node)
	} else {
		f.failures[node]++
	}
	return true, err
}

// writeFrom has one node write a file. It gives up once the node is away or silent, or has reported only refusals for some time.
func (f *patchWriter) writeFrom(ctx context.Context, file *pb.PatchFile, node string, patience time.Duration) error {
	ctx, conn, end := f.Reach(ctx, node)
	defer end()
	ctx, heard, stop := untilSilent(ctx, applySilence)
	defer stop()
	ctx, leave := f.untilAway(ctx, node)
	defer leave()
	stream, err := pb.NewPatchesClient(conn).Apply(ctx)
	// Progress is a try without refusals, or one that has fewer batches left than any since.
	progressed, fewest := time.Now(), 0
	for request := (&pb.ApplyRequest{Patch: f.patch, Version: f.version, File: file}); err == nil; {
		_ = stream.Send(request) // Recv has any error
		var question *pb.ApplyResponse
		if question, err = stream.Recv(); errors.Is(err, io.EOF) {
			f.moved("", 0)
			return nil
		} else if err != nil {
			break
		}
		heard()
		obstacle := "a shard does not take the point's changes: " + question.Trouble
		if question.Trouble == "" {
			obstacle = node + " waits for shards to take the point's changes"
		}
		if question.Trouble == "" && fewest > 0 { // the first question follows no write
			f.moved("", 0)
		}
		if question.Trouble == "" || len(question.Spans) < fewest {
			progressed, fewest = time.Now(), len(question.Spans)
		} else if time.Since(progressed) >= patience {
			if f.refused != nil {
				f.refused(question.Spans)
			}
			return errors.New(obstacle)
		}
		f.hindered(obstacle)
		request = jobs.Get(f, func(v *health.View) *pb.ApplyRequest { return restore.Routes(v, f.writes, question.Spans) })
	}
	return causeOf(ctx, err)
}

// untilAway returns a context that ends once a node counts as away. One that is cut off from its peers, or has a stuck disk, still answers the leader.
func (rn *Runner) untilAway(ctx context.Context, node string) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching parallel.Tasks
	watching.Go(func() {
		for parallel.Sleep(ctx, awayPoll) {
			if jobs.Get(rn, func(v *health.View) bool { return removed(v, node) || v.Away(node) > 0 }) {
				cancel(errAway)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}
