package cli

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	// reachTimeout is how long a command looks for a leading coordinator before it gives up.
	reachTimeout = 20 * time.Second
	// pollTimeout bounds one call of a command that polls, so that it can say that it is waiting.
	pollTimeout = 5 * time.Second
	retryPause  = 200 * time.Millisecond
)

// admin is an operator's connection to a cluster. Its calls are repeated until their context ends
// for as long as the cluster is unavailable, which the protocol makes safe.
type admin struct {
	api.AdminClient
	directory    api.DirectoryClient
	pool         *rpc.Pool
	coordinators []string
	folder       *trust.Folder
}

// connect opens the cluster that the user named. The caller closes the pool.
func (env *environment) connect(needs access.Right) (*admin, error) {
	folder, err := env.folder()
	if err != nil {
		return nil, err
	}
	if err := access.GrantTo(folder.Holder).Require(needs, "this command"); err != nil {
		if needs != access.Observe {
			return nil, err
		}
		return nil, fmt.Errorf("permission denied: this command needs the operator role, and the cluster folder has the %s role; "+
			"use the folder from `longshore up`, `init` or `cert issue --role operator`", folder.Role)
	}
	pool := rpc.NewPool(folder, env.dial)
	leader := persistent{rpc.NewLeader(pool, folder.Coordinators)}
	return &admin{api.NewAdminClient(leader), api.NewDirectoryClient(leader), pool, folder.Coordinators, folder}, nil
}

// requireOperator refuses a monitor before it asks for a change, so that the outcome is known.
func (a *admin) requireOperator() error {
	return access.GrantTo(a.folder.Holder).Require(access.Operate, "this command")
}

// permit refuses a change that the cluster would, for the same reason.
func (a *admin) permit(request api.Command) error {
	if _, ofTables := request.(*api.ChangeTableRequest); ofTables {
		return access.GrantTo(a.folder.Holder).Check(access.ManageTables, "this command", request)
	}
	return a.requireOperator()
}

// withAdmin makes a command's RunE from a function that uses the cluster.
func (env *environment) withAdmin(run func(ctx context.Context, a *admin, args []string) error) func(*cobra.Command, []string) error {
	return env.withRight(access.Observe, run)
}

// withRight is withAdmin for a command that needs another right than seeing the cluster's state.
func (env *environment) withRight(needs access.Right, run func(ctx context.Context, a *admin, args []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		a, err := env.connect(needs)
		if err != nil {
			return err
		}
		defer a.pool.Close()
		if err = run(env.explainWaits(command.Context(), a.pool.CertificateExpires()), a, args); err == nil {
			a.noteFounded(command.Context())
		}
		return err
	}
}

// persistent adds to a Leader the repeating of calls that the leader itself could not finish.
type persistent struct{ *rpc.Leader }

func (p persistent) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	for began := time.Now(); ; {
		err := p.Leader.Invoke(ctx, method, request, reply, options...)
		if status.Code(err) != codes.Unavailable || !parallel.Sleep(ctx, retryPause) {
			return err
		}
		if err := rpc.ReportWait(ctx, err, began); err != nil {
			return err
		}
	}
}

// unavailable reports whether a call that failed with err may succeed when repeated.
func unavailable(err error) bool {
	return status.Code(err) == codes.Unavailable || api.ReasonOf(err) == api.Reason_REASON_OUTCOME_UNKNOWN
}

type method[Request, Reply any] func(context.Context, Request, ...grpc.CallOption) (Reply, error)

// ask makes a call that is answered at once, or else fails after timeout.
func ask[Request, Reply any](ctx context.Context, timeout time.Duration, call method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, request)
}

// reach returns the catalog's revision, or fails unless a coordinator leads within reachTimeout.
func (a *admin) reach(ctx context.Context) (revision uint64, _ error) {
	if a.folder.Role == trust.Client { // it may not list jobs
		reply, err := ask(ctx, reachTimeout, a.directory.ListServers, &api.ListServersRequest{})
		return reply.GetRevision(), err
	}
	reply, err := ask(ctx, reachTimeout, a.ListJobs, &api.ListJobsRequest{From: math.MaxUint64})
	return reply.GetRevision(), err
}

// await makes a call that may take long. It fails if the cluster is unavailable from the start, and
// otherwise outlasts any outage.
func await[Request, Reply any](ctx context.Context, a *admin, call method[Request, Reply], request Request) (Reply, error) {
	if _, err := a.reach(ctx); err != nil {
		var none Reply
		return none, err
	}
	return call(ctx, request)
}

// change is await for a call that changes something. Only the cluster's own refusal shows that nothing
// happened. After any other failure the error says that the outcome is unknown, and ends with check,
// which tells the user how to find out.
func change[Request api.Command, Reply any](ctx context.Context, a *admin, call method[Request, Reply], request Request, check string) (Reply, error) {
	var none Reply
	if _, err := proto.Marshal(request); err != nil {
		return none, usagef("names, patterns and ids must be valid UTF-8")
	}
	if err := a.permit(request); err != nil {
		return none, err
	}
	revision, err := a.reach(ctx)
	if err != nil {
		return none, fmt.Errorf("%w; nothing was changed", err)
	}
	request = proto.CloneOf(request)
	api.SetSince(request, revision)
	reply, err := call(ctx, request)
	switch {
	case status.Code(err) == codes.PermissionDenied: // revoked meanwhile, perhaps after an earlier try was accepted
	case err == nil || api.FailureOf(err) != nil && status.Code(err) != codes.Unavailable:
		return reply, err
	case ctx.Err() != nil:
		return none, fmt.Errorf("outcome unknown: interrupted before the cluster answered; %s", check)
	}
	return none, fmt.Errorf("outcome unknown: %w; %s", err, check)
}

// checkJobs is the advice after a submit whose outcome is unknown.
const checkJobs = "`longshore jobs` shows whether the job started"

// collect returns all of a stream's messages. It starts again if the leader changes midway, so that
// the result is never a part of the whole.
func collect[Request, Page any](ctx context.Context, a *admin, call method[Request, grpc.ServerStreamingClient[Page]], request Request) ([]*Page, error) {
	const attempts = 10
	for attempt := 1; ; attempt++ {
		stream, err := await(ctx, a, call, request)
		if err != nil {
			return nil, err
		}
		var pages []*Page
		if err = rpc.Receive(stream, func(page *Page) { pages = append(pages, page) }); err == nil {
			return pages, nil
		}
		if !unavailable(err) || attempt == attempts || !parallel.Sleep(ctx, time.Duration(attempt)*retryPause) {
			return nil, err
		}
	}
}
