package restores

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// applySilence is longer than a write may take.
const applySilence = 45 * time.Second

// errLost means that neither of a file's nodes has it any more.
var errLost = errors.New("a file of the patch is lost")

// A patchWriter has nodes write the files of a committed patch. It needs no store.
type patchWriter struct {
	*Runner
	patcher
	// patch names the files, and version is that of their writes.
	patch, version uint64
	// writes reports whether a table, which may be nil, is to get its writes.
	writes func(*pb.TableRecord) bool
}

// write returns once all the files have been written and read back. It fails with errLost if one never can be.
func (f patchWriter) write(ctx context.Context, files []*pb.PatchFile) error {
	if err := f.Informed(ctx); err != nil {
		return err
	}
	turns := map[string]chan struct{}{} // a node writes one file at a time
	for _, file := range files {
		for _, node := range file.Nodes {
			turns[node] = make(chan struct{}, 1)
		}
	}
	group, writing := parallel.WithContext(ctx)
	group.SetLimit(4 * len(turns))
	for _, i := range rand.Perm(len(files)) { // neighbours are for the same few shards, and would leave the other nodes idle
		group.Go(func() error { return f.writeFile(writing, files[i], turns) })
	}
	return group.Wait()
}

// writeFile asks a file's nodes in turn until one has written it. A node that is only silent may still have it.
func (f patchWriter) writeFile(ctx context.Context, file *pb.PatchFile, turns map[string]chan struct{}) error {
	holders := slices.Clone(file.Nodes)
	for tries := 0; ; tries++ {
		var present []string
		f.Read(func(v *health.View) {
			holders = slices.DeleteFunc(holders, func(node string) bool { return v.Node(node) == nil || v.Node(node).State == pb.NodeRecord_GONE })
			present = slices.DeleteFunc(slices.Clone(holders), func(node string) bool { return v.Away(node) > 0 })
		})
		switch {
		case len(holders) == 0:
			return errLost
		case len(present) == 0:
			f.hindered(fmt.Sprintf("only %v can have some changes of the point that it is applying; start a node of those, or remove them", holders))
		default:
			node := present[tries%len(present)]
			err := f.writeFrom(ctx, file, node, turns[node])
			if err == nil {
				return nil
			} else if status.Code(err) == codes.NotFound {
				holders = slices.DeleteFunc(holders, func(other string) bool { return other == node })
			}
			f.hindered(fmt.Sprintf("%s cannot write its part of the point's changes: %s", node, status.Convert(err).Message()))
		}
		if !parallel.Sleep(ctx, writeBackoff.After(tries)) {
			return ctx.Err()
		}
	}
}

var writeBackoff = parallel.Backoff{First: 20 * time.Millisecond, Most: time.Second}

func (f patchWriter) writeFrom(ctx context.Context, file *pb.PatchFile, node string, turn chan struct{}) error {
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, conn, end := f.Reach(ctx, node)
	defer end()
	ctx, heard, stop := untilSilent(ctx, applySilence)
	defer stop()
	stream, err := pb.NewPatchesClient(conn).Apply(ctx)
	for request := (&pb.ApplyRequest{Patch: f.patch, Version: f.version, File: file}); err == nil; {
		_ = stream.Send(request) // Recv has any error
		var question *pb.ApplyResponse
		if question, err = stream.Recv(); errors.Is(err, io.EOF) {
			f.moved("", 0)
			return nil
		} else if err != nil {
			break
		}
		if heard(); question.Trouble == "" {
			f.moved("", 0)
			f.hindered(node + " waits for shards to take the point's changes")
		} else {
			f.hindered("a shard does not take the point's changes: " + question.Trouble)
		}
		request = jobs.Get(f, func(v *health.View) *pb.ApplyRequest { return restore.Routes(v, f.writes, question.Spans) })
	}
	return causeOf(ctx, err)
}
