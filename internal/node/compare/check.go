package compare

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// Check implements pb.ComparisonsServer.
func (s *Server) Check(ctx context.Context, r *pb.CheckRequest) (*pb.CheckResponse, error) {
	session, err := s.Open(ctx, r.Source)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	extents := make([]backup.Extent, len(r.Extents))
	for i, m := range r.Extents {
		extents[i] = repository.ExtentOf(m)
	}
	response, err := diff.Read(ctx, session.Comparer, func(reader backup.DataReader) (*pb.CheckResponse, error) {
		var err error
		if reader.SameAnswers = int(r.SameAnswers); len(extents) > 1 {
			reader, err = reader.Prefetch(ctx, extents)
		}
		for i := 0; i < len(extents) && err == nil; i++ {
			_, err = reader.ReadExtent(ctx, extents[i])
		}
		return new(pb.CheckResponse), err
	})
	if errors.Is(err, backup.ErrDamaged) {
		return nil, status.Error(codes.DataLoss, pb.Sendable(err.Error()))
	}
	return response, err
}
