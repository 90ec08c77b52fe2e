package rpc

import (
	"context"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// CallerRole returns the role of whoever made the call that a Server gave ctx to.
func CallerRole(ctx context.Context) trust.Role { return callerOf(ctx).role }
