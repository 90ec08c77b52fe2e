package rpc_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

func TestANodesCredentialsCanBeRevoked(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const check = grpc_health_v1.Health_Check_FullMethodName
	folders := trusttest.Folders(t)
	issue := func(name string) *trust.Folder {
		return folders.Issue(t, trust.Holder{Name: name, Role: trust.Node}, time.Hour)
	}
	for name, leaked := range map[string]*trust.Folder{"leaked": issue("leaked"), trust.SharedName: folders.Node} {
		sound := issue("sound")
		member, client := newPool(t, sound, nil), newPool(t, folders.Client, nil)
		server, addr := serve(t, sound, func(s *rpc.Server) { s.Introduce(rpc.Member{Name: "sound"}, member) })
		_, leakedAddr := serve(t, leaked, func(*rpc.Server) {})
		caller := newPool(t, leaked, nil)
		cuts := []func(){openStream(t, caller, addr), openStream(t, member, leakedAddr), openStream(t, client, leakedAddr)}

		server.Revoke([]*api.Revocation{{Name: name}})
		if code := call(t, client.Conn(addr), check); code == codes.Unavailable {
			t.Errorf("with %s revoked, another server answers %v", name, code)
		}
		for _, awaitCut := range cuts {
			awaitCut()
		}
		if code := call(t, newPool(t, leaked, nil).Conn(addr), check); code != codes.PermissionDenied {
			t.Errorf("as a caller, %s gets %v", name, code)
		}
		for _, pool := range []*rpc.Pool{member, client} {
			if _, err := pool.Identify(testContext(t), leakedAddr); err == nil || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("as a server, %s gives %v", name, err)
			}
		}
	}
}

func TestAClientHearsOfAsManyNamesAsCanBeRevoked(t *testing.T) {
	folders := trusttest.Folders(t)
	server, addr := serve(t, folders.Node, func(*rpc.Server) {})
	names := make([]*api.Revocation, 20_000)
	for i := range names {
		names[i] = &api.Revocation{Name: fmt.Sprint("client-", i)}
	}
	server.Revoke(names)
	if _, err := newPool(t, folders.Client, nil).Identify(testContext(t), addr); err != nil {
		t.Error(err)
	}
}

func TestAServerIsOnlyWhoItsCertificateSays(t *testing.T) {
	folders := trusttest.Folders(t)
	node := folders.Issue(t, trust.Holder{Name: "a@2", Role: trust.Node}, time.Hour)
	for claim, passes := range map[rpc.Member]bool{{Name: "a"}: true, {Name: "b"}: false, {Name: "a", Coordinator: true}: false} {
		_, addr := serve(t, node, func(s *rpc.Server) { s.Introduce(claim, newPool(t, node, nil)) })
		if _, err := newPool(t, folders.Client, nil).Identify(testContext(t), addr); (err == nil) != passes {
			t.Errorf("a server that claims to be %+v gives %v", claim, err)
		}
	}

	_, addr := serve(t, node, func(*rpc.Server) {})
	listing := *folders.Client
	listing.Coordinators = []string{addr}
	if _, err := newPool(t, &listing, nil).Identify(testContext(t), addr); err == nil {
		t.Error("a node that does not say who it is passes for a coordinator")
	}
}
