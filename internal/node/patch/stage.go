package patch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/compare"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// batchBytes is the size at which a batch ends, and a message of a file's bytes.
	batchBytes  = 256 << 10
	reportEvery = 500 * time.Millisecond
)

// Stage implements pb.PatchesServer.
func (s *Server) Stage(r *pb.StageRequest, stream grpc.ServerStreamingServer[pb.StageResponse]) error {
	session, err := s.config.Sources.Open(stream.Context(), r.Source)
	if err != nil {
		return err
	}
	defer session.Close()
	var copied atomic.Int64
	var copying atomic.Bool
	progress := func() *pb.StageResponse {
		downloaded := session.Downloaded.Swap(0)
		return &pb.StageResponse{StoreBytes: downloaded, Active: downloaded+copied.Swap(0) > 0, Copying: copying.Load()}
	}
	var reporting sync.WaitGroup
	staging, staged := context.WithCancel(stream.Context())
	reporting.Go(func() {
		for ticks := time.Tick(reportEvery); ; {
			select {
			case <-ticks:
				_ = stream.Send(progress()) // a broken stream ends its context
			case <-staging.Done():
				return
			}
		}
	})
	result, data, err := s.stage(staging, session, r)
	if err == nil {
		copying.Store(true)
		err = s.send(staging, r, result.File, data, &copied)
	}
	staged()
	if reporting.Wait(); errors.Is(err, backup.ErrDamaged) {
		return status.Error(codes.DataLoss, pb.Sendable(err.Error()))
	} else if err != nil {
		return err
	}
	last := progress()
	last.Staged = result
	return stream.Send(last)
}

// stage downloads a request's changes, and stores the file. It also returns its bytes.
func (s *Server) stage(ctx context.Context, session *compare.Session, r *pb.StageRequest) (*pb.Staged, []byte, error) {
	listed, err := diff.Read(ctx, session.Comparer, func(reader backup.DataReader) ([][]backup.Change, error) { return download(ctx, reader, r.Listed) })
	if err != nil {
		return nil, nil, err
	}
	staged := &pb.Staged{Deltas: map[uint64]*pb.Totals{}, ReadBack: &pb.Totals{}}
	readBack := keys.Span{Start: r.ReadBack.GetStart(), End: r.ReadBack.GetEnd()}
	var packed []*pb.ShardBatch
	for _, found := range r.Found {
		var batch shard.Batch
		for _, w := range found.Writes {
			batch.Writes = append(batch.Writes, keys.Write{Key: keys.Encode(found.Table, w.Key), Value: w.Value, Delete: w.Delete})
		}
		packed = append(packed, batch.Pack())
	}
	for i, changes := range listed {
		table := r.Listed[i].Table
		if staged.Deltas[table] == nil {
			staged.Deltas[table] = &pb.Totals{}
		}
		staged.Deltas[table].Add(pb.TotalsOf(backup.Delta(changes)))
		var batch shard.Batch
		size := 0
		for j, c := range changes {
			w := keys.Write{Key: keys.Encode(table, c.Key), Value: c.Value, Delete: c.Deleted}
			if readBack.Contains(w.Key) {
				staged.ReadBack.Add(pb.TotalsOf(backup.Delta(changes[j : j+1])))
			}
			if batch.Writes, size = append(batch.Writes, w), size+int(c.Weight()); size >= batchBytes || j == len(changes)-1 {
				packed, batch.Writes, size = append(packed, batch.Pack()), nil, 0
			}
		}
	}
	var data bytes.Buffer
	for _, batch := range packed {
		if _, err := protodelim.MarshalTo(&data, batch); err != nil {
			return nil, nil, err
		}
	}
	staged.File, err = s.store(r.Patch, func(w io.Writer) error {
		_, err := io.Copy(w, io.LimitReader(bytes.NewReader(data.Bytes()), int64(data.Len()))) // in pieces, since a file may change what it is given
		return err
	})
	return staged, data.Bytes(), err
}

// download returns the net changes of each list. It asks once for slices that lie side by side.
func download(ctx context.Context, reader backup.DataReader, listed []*pb.ListedChanges) ([][]backup.Change, error) {
	var extents []backup.Extent
	lists := make([][]backup.Slice, len(listed))
	for i, l := range listed {
		for _, m := range l.Slices {
			slice := repository.SliceOf(m)
			lists[i], extents = append(lists[i], slice), append(extents, slice.Extent)
		}
	}
	reader, err := reader.Prefetch(ctx, extents)
	changes := make([][]backup.Change, len(lists))
	for i := 0; i < len(lists) && err == nil; i++ {
		changes[i], err = reader.ReadSlices(ctx, lists[i])
	}
	return changes, err
}

// send has the request's partner keep a copy of a file.
func (s *Server) send(ctx context.Context, r *pb.StageRequest, file *pb.PatchFile, data []byte, sent *atomic.Int64) error {
	ctx, cancel := s.config.Pool.Watch(ctx, r.Partner)
	defer cancel()
	stream, err := pb.NewPatchesClient(s.config.Pool.Conn(r.Partner)).Keep(ctx)
	if err != nil {
		return err
	}
	for message := (&pb.KeepRequest{Patch: r.Patch, File: file}); ; message = new(pb.KeepRequest) {
		n := min(len(data), batchBytes)
		message.Data, data = data[:n], data[n:]
		if sent.Add(int64(n)); stream.Send(message) != nil || len(data) == 0 { // the answer has any error
			_, err = stream.CloseAndRecv()
			return err
		}
	}
}

// Keep implements pb.PatchesServer.
func (s *Server) Keep(stream grpc.ClientStreamingServer[pb.KeepRequest, pb.KeepResponse]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	stored, err := s.store(first.Patch, func(w io.Writer) error {
		for message := first; ; {
			if _, err := w.Write(message.Data); err != nil {
				return err
			}
			if message, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	} else if !bytes.Equal(stored.Sha256, first.File.GetSha256()) {
		return errors.New("the copy of a patch's file has not arrived whole")
	}
	return stream.SendAndClose(&pb.KeepResponse{})
}
