package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func TestAWaitEndsOnceItsOwnCertificateHasExpired(t *testing.T) {
	folder := trusttest.Folders(t).Operator
	pool := rpc.NewPool(folder, func(context.Context, string, string) (net.Conn, error) { return nil, errBroken })
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	env := &environment{stderr: io.Discard}
	calls := api.NewAdminClient(persistent{rpc.NewLeader(pool, folder.Coordinators)})
	_, err := calls.GetJob(env.explainWaits(ctx, time.Now().Add(-time.Second)), &api.GetJobRequest{Id: "j"})
	if ctx.Err() != nil || err == nil || unavailable(err) || !strings.Contains(err.Error(), "own certificate expired") {
		t.Errorf("the wait ended with %v", err)
	}
}
