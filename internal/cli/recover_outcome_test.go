package cli

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestRecoverCallsARefusalFinalOnlyIfNoTryMayHaveActed(t *testing.T) {
	refused := api.Errorf(api.Reason_REASON_REFUSED, "node-1 is live")
	f := newFakeAdmin(t, &api.RecoverResponse{}, refused, &api.RecoverResponse{}, errBroken, refused)
	if said := f.run(t, "recover", "--gone", "node-1", "--yes").want(1, "is live").stderr; strings.Contains(said, "unknown") {
		t.Errorf("a first try that was refused said %q", said)
	}
	f.run(t, "recover", "--gone", "node-1", "--yes").want(1, "outcome unknown", "is live")
}
