package rpc

import (
	"context"

	"github.com/longshore-db/longshore/internal/transport/access"
)

// Caller returns the grant of whoever made the call that a Server gave ctx to.
func Caller(ctx context.Context) *access.Grant { return callerOf(ctx).pass.grant }
