package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/directory"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// rewaitPause separates the tries of a wait that broke.
const rewaitPause = 250 * time.Millisecond

// WaitTables returns once each of the globs matches a table, and all the tables that match are
// ready. It returns how many there are. After that, no request for one of them gets [ErrBeingRestored].
//
// It may be called before the restore has begun, or while the cluster is down. It rides out
// failures of nodes and coordinators, and only ctx limits how long it takes, not [WithTimeout].
// It returns [ErrRestoreFailed] if one of the tables fails or its restore is cancelled, and
// [ErrUnavailable] if it loses the cluster after the client's certificate has expired.
func (c *Client) WaitTables(ctx context.Context, globs ...string) (tables int, err error) {
	if c.closed.Err() != nil {
		return 0, ErrClosed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.closed, cancel)()
	request := &api.WaitTablesRequest{Patterns: globs, Awaited: &api.TableSet{}}
	for began := time.Now(); ; {
		response, err := c.waitAtNode(ctx, request)
		if awaited := response.GetAwaited(); awaited != nil {
			// Whichever node answers from now on checks that these tables still exist.
			request = &api.WaitTablesRequest{Patterns: globs, Awaited: awaited}
			continue
		}
		if !errors.Is(sentinelOf(err), ErrUnavailable) {
			return int(response.GetTables()), translate(ctx, err)
		}
		if status.Code(err) != codes.Unavailable { // the wait itself was cut short
			err = api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the tables are not ready yet, or do not exist")
		} else if final := cmp.Or(trust.CheckOwnExpiry(c.pool.CertificateExpires()), rpc.ReportWait(ctx, err, began)); final != nil {
			return 0, translate(ctx, api.Errorf(api.Reason_REASON_UNAVAILABLE, "%v", final))
		}
		if !parallel.Sleep(ctx, max(directory.RetryAfter(err), rewaitPause/2+rand.N(rewaitPause))) {
			return 0, translate(ctx, err)
		}
	}
}

func (c *Client) waitAtNode(ctx context.Context, request *api.WaitTablesRequest) (*api.WaitTablesResponse, error) {
	ctx, node, done, err := c.nodes.Open(ctx)
	if err != nil {
		return nil, err
	}
	response, err := node.WaitTables(ctx, request)
	done(err)
	return response, err
}
