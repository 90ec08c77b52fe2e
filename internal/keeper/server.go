package keeper

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Register serves a store to the coordinators.
func Register(registrar grpc.ServiceRegistrar, store *Store) {
	keeperpb.RegisterKeepingServer(registrar, server{store: store})
}

type server struct {
	keeperpb.UnimplementedKeepingServer
	store *Store
}

func (s server) List(ctx context.Context, _ *keeperpb.ListRequest) (*keeperpb.Copies, error) {
	return s.store.List(ctx)
}

func (s server) Describe(ctx context.Context, target *keeperpb.Target) (*keeperpb.Copy, error) {
	return s.store.Describe(ctx, target)
}

func (s server) Promise(ctx context.Context, r *keeperpb.PromiseRequest) (*keeperpb.PromiseReply, error) {
	return s.store.Promise(ctx, r)
}

func (s server) Append(ctx context.Context, r *keeperpb.AppendRequest) (*keeperpb.Copy, error) {
	return s.store.Append(ctx, r)
}

func (s server) Install(stream keeperpb.Keeping_InstallServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	installed, err := s.store.Install(stream.Context(), first.Target, func(yield func(*keeperpb.Part) error) error {
		return receiveAll(stream.Recv, func(m *keeperpb.InstallPart) error { return yield(m.Part) })
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(installed)
}

func (s server) Fetch(r *keeperpb.FetchRequest, stream keeperpb.Keeping_FetchServer) error {
	return s.store.Fetch(stream.Context(), r, stream.Send)
}

// receiveAll passes a stream's messages to yield, until the stream ends or either fails.
func receiveAll[T any](receive func() (T, error), yield func(T) error) error {
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = yield(message)
		}
		if err != nil {
			return err
		}
	}
}
