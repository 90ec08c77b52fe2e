package rpc_test

import (
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// openStream starts a stream that the server's handler never ends, and returns a check that it is cut off.
func openStream(t *testing.T, pool *rpc.Pool, addr string) (awaitCut func()) {
	stream, err := grpc_health_v1.NewHealthClient(pool.Conn(addr)).Watch(testContext(t), &grpc_health_v1.HealthCheckRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the stream ended with %v", err)
		}
	}
}

func TestARevocationReachesOpenConnections(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	folders := trusttest.Folders(t)
	server, addr := serve(t, folders.Node, func(*rpc.Server) {})
	connect := func(name string) *rpc.Pool {
		return newPool(t, folders.Issue(t, trust.Holder{Name: name, Role: trust.Monitor}, time.Hour), nil)
	}
	want := func(pool *rpc.Pool, code codes.Code, httpCode int) {
		t.Helper()
		got, gotHTTP := codes.Unavailable, 0
		// A revoked connection may be closed before it gets its answer.
		for ctx := testContext(t); (got == codes.Unavailable || gotHTTP == 0) && ctx.Err() == nil; {
			got = call(t, pool.Conn(addr), grpc_health_v1.Health_Check_FullMethodName)
			gotHTTP, _ = get(t, pool.HTTP(), "https://"+addr+"/metrics")
		}
		if got != code || gotHTTP != httpCode {
			t.Errorf("got %v and %d, want %v and %d", got, gotHTTP, code, httpCode)
		}
	}
	revoked, other := connect("a"), connect("b")
	want(revoked, codes.OK, http.StatusOK)
	want(other, codes.OK, http.StatusOK)
	awaitCut := openStream(t, revoked, addr)
	server.Revoke([]*api.Revocation{{Name: "a"}})
	want(revoked, codes.PermissionDenied, http.StatusForbidden)
	want(connect("a"), codes.PermissionDenied, http.StatusForbidden)
	awaitCut()
	want(other, codes.OK, http.StatusOK)
}

func TestAStreamEndsWithItsCertificate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	folders := trusttest.Folders(t)
	_, addr := serve(t, folders.Node, func(*rpc.Server) {})
	openStream(t, newPool(t, folders.Issue(t, trust.Holder{Role: trust.Client}, 10*time.Second), nil), addr)()
}

func TestARevocationOfAFormerNameHolds(t *testing.T) {
	folders := trusttest.Folders(t)
	server, addr := serve(t, folders.Node, func(*rpc.Server) {})
	server.Revoke([]*api.Revocation{{Name: "former"}})
	pool := newPool(t, folders.Issue(t, trust.Holder{Role: trust.Monitor, FormerNames: []string{"other", "former"}}, time.Hour), nil)
	got := codes.Unavailable
	for ctx := testContext(t); got == codes.Unavailable && ctx.Err() == nil; {
		got = call(t, pool.Conn(addr), grpc_health_v1.Health_Check_FullMethodName)
	}
	if got != codes.PermissionDenied {
		t.Errorf("got %v", got)
	}
	if names := server.Seen("other"); len(names) != 3 {
		t.Errorf("the server has seen the names %q", names)
	}
}
