package directory

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// copyTimeout bounds the search for a leader. It outlasts an election.
const copyTimeout = 10 * time.Second

// Feed returns the service from which nodes copy a leader's snapshots.
func (s *Server) Feed() pb.TableFeedServer { return feed{server: s} }

type feed struct {
	pb.UnimplementedTableFeedServer
	server *Server
}

func (f feed) Changes(at *pb.TableChangesRequest, stream grpc.ServerStreamingServer[pb.TableChanges]) error {
	snapshot, err := f.server.full.fresh(stream.Context())
	if err != nil {
		return err
	}
	tables, follows := snapshot.since(at)
	if !follows {
		if err := f.server.listed[trust.Node].spend(time.Now(), snapshot.tables.Len); err != nil {
			return err
		}
		tables = make([]*pb.ListedTable, 0, snapshot.tables.Len())
		add := func(e entry) bool { tables = append(tables, e.ListedTable); return true }
		snapshot.tables.Ascend(add)
		snapshot.unopened.Ascend(add)
	}
	pages := slices.Collect(slices.Chunk(tables, packTables))
	if len(pages) == 0 {
		pages = append(pages, nil)
	}
	for i, page := range pages {
		message := proto.CloneOf(snapshot.head)
		message.Whole = !follows
		if message.PackedTables, err = pack(page, at.Brief); err != nil {
			return err
		}
		if i == len(pages)-1 && (!follows || at.Openings != snapshot.openings.GetMadeUnixMs()) {
			message.Openings = snapshot.openings
		}
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	return nil
}

// copyFrom returns a node's Fetch, which asks the leader for what has changed.
func copyFrom(leader pb.TableFeedClient, brief bool) Fetch {
	return func(ctx context.Context, previous *Snapshot) (*Snapshot, error) {
		at := previous.position()
		at.Brief = brief
		switch changes, err := receiveChanges(ctx, leader, at); {
		case err == nil:
			return previous.apply(changes), nil
		case RetryAfter(err) > 0:
			return nil, err
		default:
			return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the catalog does not answer (%s); try again", status.Convert(err).Message())
		}
	}
}

// receiveChanges joins the messages of one call.
func receiveChanges(ctx context.Context, leader pb.TableFeedClient, at *pb.TableChangesRequest) (changes *pb.TableChanges, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Only the first message has a deadline: a whole list may take long on a slow link.
	timeout := time.AfterFunc(copyTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	stream, err := leader.Changes(ctx, at)
	if err != nil {
		return nil, err
	}
	var packs [][]byte
	if err := rpc.Receive(stream, func(page *pb.TableChanges) {
		timeout.Stop()
		changes, packs = page, append(packs, page.PackedTables)
	}); err != nil {
		return nil, err
	}
	changes.PackedTables = nil
	for _, packed := range packs {
		tables, err := unpack(packed)
		if err != nil {
			return nil, err
		}
		changes.Tables = append(changes.Tables, tables...)
	}
	return changes, nil
}
