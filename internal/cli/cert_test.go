package cli

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func TestRenewingUnnamedCredentialsKeepsTheirNameAndLimits(t *testing.T) {
	authority, app := t.TempDir(), t.TempDir()
	transcribe(t.Context(), t, "init", "--dir", authority, "--coordinators", "a:1,b:1,c:1").want(0)
	issue := []string{"cert", "issue", "--cluster", authority, "--role", "client", "--to", app}
	transcribe(t.Context(), t, issue...).want(0)
	first, err := trust.Load(app)
	if err != nil {
		t.Fatal(err)
	}
	transcribe(t.Context(), t, issue...).want(0, first.Name)
	for _, option := range []string{"--name=app", "--read-only"} {
		transcribe(t.Context(), t, append(issue, option)...).want(1, "renewing keeps the name and limits")
	}
}

func TestShowNamesExpiredCredentials(t *testing.T) {
	authority, app := t.TempDir(), t.TempDir()
	transcribe(t.Context(), t, "init", "--dir", authority, "--coordinators", "a:1,b:1,c:1").want(0)
	if err := trust.IssueTo(authority, trust.Holder{Role: trust.Client, Name: "app", ReadOnly: true}, -time.Hour, app); err != nil {
		t.Fatal(err)
	}
	transcribe(t.Context(), t, "cert", "show", "--cluster", app).want(1, `read-only client credentials "app"`, "expired at", "renew it")
}

func (f *fakeAdmin) Revoke(_ context.Context, r *api.RevokeRequest) (*api.RevokeResponse, error) {
	return scripted[api.RevokeResponse](f, r)
}

func TestRevokeSucceedsOnlyIfEveryProcessWasAsked(t *testing.T) {
	f := newFakeAdmin(t, &api.RevokeResponse{}, &api.RevokeResponse{AskedAll: true})
	f.run(t, "cert", "revoke", "app").want(1, "is revoked", "cannot tell")
	f.run(t, "cert", "revoke", "app").want(0)
}
