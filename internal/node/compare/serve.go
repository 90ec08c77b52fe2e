package compare

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
)

// Serve is the node's end of parts.Run. It calls work for the rest of a stream's requests, many at once, and sends their replies
// in the order of the requests. It ends with the first error in that order, once all the calls have returned.
func Serve[Request, Reply any](stream grpc.BidiStreamingServer[Request, Reply], partOf func(*Request) *pb.TablePart,
	work func(ctx context.Context, request *Request, send func(*Reply) error) error,
) error {
	requests := func(yield func(*Request, error) bool) {
		for request, err := stream.Recv(); !errors.Is(err, io.EOF) && yield(request, err); {
			request, err = stream.Recv()
		}
	}
	weigh := func(request *Request) int64 {
		p := partOf(request)
		return (&diff.Pair{Want: diff.PartOf(nil, nil, p.GetWant()), Was: diff.PartOf(nil, nil, p.GetWas())}).Memory()
	}
	return parallel.Streams(stream.Context(), requests, diff.Room(), weigh, work, func(_ *Request, reply *Reply) error { return stream.Send(reply) })
}
