package rpc

import (
	"context"

	"google.golang.org/grpc/peer"

	"github.com/longshore-db/longshore/internal/transport/access"
)

// Caller returns the grant of whoever made the call that a Server gave ctx to, or nil if ctx is no call's.
func Caller(ctx context.Context) *access.Grant {
	if _, called := peer.FromContext(ctx); !called {
		return nil
	}
	return callerOf(ctx).pass.grant
}
