package cli

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/cli/ui"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// listUnconfirmed follows a listing that has failed with cause. If the catalog is unavailable, it calls show to print what
// the coordinators have, since an operator must see what an outage affects. The command fails all the same.
func listUnconfirmed(ctx context.Context, cause error, show func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if !unavailable(cause) && !errors.Is(cause, client.ErrUnavailable) || show(ctx) != nil {
		return cause
	}
	return fmt.Errorf("%w: %w", ui.ErrUnconfirmed, cause)
}

// receiveAll returns the messages of one call.
func receiveAll[Request, Page any](ctx context.Context, call method[Request, grpc.ServerStreamingClient[Page]], request Request) (pages []*Page, _ error) {
	stream, err := call(ctx, request)
	if err == nil {
		err = rpc.Receive(stream, func(page *Page) { pages = append(pages, page) })
	}
	return pages, err
}
