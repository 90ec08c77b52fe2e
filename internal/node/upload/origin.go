package upload

import (
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// An Origin is a replica's baseline of the tables that a job has made from a recovery point, as that point has them. With it,
// the first point that has those tables reads only what clients have written. It starts at the first write that is no patch, so that
// write must be from after the tables opened. A replica gets one in two cases:
//
//  1. It has just been loaded, and has applied none of its log.
//  2. The tables were still hidden after it began: see [Server.Unwritten]. Clients may have written them before they were hidden,
//     and the replica may have yet to apply that. The fence that hid them follows those writes, so a fence closes one that has started.
type Origin struct {
	Job uint64
	*engine.Baseline
}

// since returns the baseline if it is of a job, or else nil. o may be nil.
func (o *Origin) since(job uint64) *engine.Baseline {
	if o == nil || o.Job != job {
		return nil
	}
	return o.Baseline
}

// Close lets go of the baseline. o may be nil.
func (o *Origin) Close() {
	if o != nil {
		o.Baseline.Close()
	}
}

// Unwritten implements pb.BackupsServer.
func (s *Server) Unwritten(stream grpc.BidiStreamingServer[pb.UnwrittenRequest, pb.CutResponse]) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	end := s.config.Unwritten(request.Job, keys.Span{Start: request.Start, End: request.End})
	if err = stream.Send(&pb.CutResponse{}); err == nil {
		_, err = stream.Recv()
	}
	end(err == nil)
	return err
}
