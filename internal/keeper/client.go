package keeper

import (
	"context"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Client implements Service for a keeper in another process. It is a function that runs one call on a
// connection to that process, and cancels the call's context afterwards.
type Client func(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error

type method[Request, Reply any] func(keeperpb.KeepingClient, context.Context, Request, ...grpc.CallOption) (Reply, error)

func unary[Request, Reply any](ctx context.Context, c Client, call method[Request, Reply], request Request) (reply Reply, err error) {
	err = c(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		reply, err = call(keeperpb.NewKeepingClient(conn), ctx, request)
		return err
	})
	return reply, err
}

// List implements Service.
func (c Client) List(ctx context.Context) (*keeperpb.Copies, error) {
	return unary(ctx, c, keeperpb.KeepingClient.List, &keeperpb.ListRequest{})
}

// Describe implements Service.
func (c Client) Describe(ctx context.Context, target *keeperpb.Target) (*keeperpb.Copy, error) {
	return unary(ctx, c, keeperpb.KeepingClient.Describe, target)
}

// Promise implements Service.
func (c Client) Promise(ctx context.Context, r *keeperpb.PromiseRequest) (*keeperpb.PromiseReply, error) {
	return unary(ctx, c, keeperpb.KeepingClient.Promise, r)
}

// Append implements Service.
func (c Client) Append(ctx context.Context, r *keeperpb.AppendRequest) (*keeperpb.Copy, error) {
	return unary(ctx, c, keeperpb.KeepingClient.Append, r)
}

// Install implements Service.
func (c Client) Install(ctx context.Context, target *keeperpb.Target, parts Parts) (installed *keeperpb.Copy, err error) {
	err = c(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := keeperpb.NewKeepingClient(conn).Install(ctx)
		if err == nil {
			err = stream.Send(&keeperpb.InstallPart{Target: target})
		}
		if err == nil {
			err = parts(func(part *keeperpb.Part) error { return stream.Send(&keeperpb.InstallPart{Part: part}) })
		}
		if err == nil {
			installed, err = stream.CloseAndRecv()
		}
		return err
	})
	return installed, err
}

// Fetch implements Service.
func (c Client) Fetch(ctx context.Context, r *keeperpb.FetchRequest, yield func(*keeperpb.Part) error) error {
	return c(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := keeperpb.NewKeepingClient(conn).Fetch(ctx, r)
		if err != nil {
			return err
		}
		return receiveAll(stream.Recv, yield)
	})
}
