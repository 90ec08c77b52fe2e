package client

import (
	"context"
	"math/rand/v2"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/directory"
)

// CreateTable makes an empty table, or returns [ErrTableExists]. It needs an operator's credentials,
// or a client's from `longshore cert issue --manage-tables`. Any error but [ErrOutcomeUnknown] means that nothing was changed.
func (c *Client) CreateTable(ctx context.Context, name string) error {
	_, err := request(ctx, c, c.changeTable, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: name})
	if api.FailureOf(err).GetNameTaken() {
		return &failure{message: status.Convert(err).Message(), causes: []error{ErrTableExists}}
	}
	return err
}

// DropTable deletes a table and all its data, or returns [ErrNoSuchTable]. It is otherwise like [Client.CreateTable].
func (c *Client) DropTable(ctx context.Context, name string) error {
	_, err := request(ctx, c, c.changeTable, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Name: name})
	return err
}

// changeTable repeats a change until the cluster decides it. The token makes it take effect at most once.
func (c *Client) changeTable(ctx context.Context, r *api.ChangeTableRequest) (*api.ChangeTableResponse, error) {
	if err := backup.CheckTableName(r.Name); err != nil {
		return nil, api.Errorf(api.Reason_REASON_INVALID, "%v", err)
	}
	if err := c.grant.Check(access.ManageTables, "creating or dropping a table", r); err != nil {
		return nil, err
	}
	catalog, err := persist(ctx, c.leader.ListServers, &api.ListServersRequest{})
	if err != nil {
		return nil, err
	}
	r.Token, r.Since = rand.Uint64(), catalog.Revision
	response, err := persist(ctx, c.admin.ChangeTable, r)
	// Credentials may have been revoked after an earlier try was accepted.
	if code := status.Code(err); err != nil && (api.FailureOf(err) == nil || code == codes.Unavailable || code == codes.PermissionDenied) {
		return nil, api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "%s", status.Convert(err).Message())
	}
	return response, err
}

// persist repeats a call for as long as the cluster is unavailable and ctx lasts.
func persist[In, Out any](ctx context.Context, call func(context.Context, In, ...grpc.CallOption) (Out, error), in In) (Out, error) {
	for {
		out, err := call(ctx, in)
		if status.Code(err) != codes.Unavailable || !parallel.Sleep(ctx, max(directory.RetryAfter(err), relistPause)) {
			return out, err
		}
	}
}
