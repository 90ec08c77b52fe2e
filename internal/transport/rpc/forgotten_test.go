package rpc_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// These callers do not use Watch. Without the pool's own check, they would wait 20 s for gRPC's keepalive.

func TestOneUnansweredCallGetsAForgottenConnectionReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberA, memberB})
	n.epoch.Add(1)
	_, err := api.NewKVClient(n.pools[memberA].Conn(memberB)).Get(testContext(t), &api.GetRequest{})
	if err == nil || strings.Contains(err.Error(), "keepalive") {
		t.Errorf("the call ended with %v", err)
	}
	if silences := n.reach(memberA, memberB); silences > 0 {
		t.Errorf("%d more calls were sent over the dead connection", silences)
	}
}

func TestCallsWithShortDeadlinesGetAForgottenConnectionReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	const deadline, limit = 200 * time.Millisecond, 75 // a keepalive takes 90 such calls
	n := newNetwork(t, []string{memberA, memberB})
	n.epoch.Add(1)
	calls := 0
	n.eventually("a call is answered", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		defer cancel()
		_, err := api.NewKVClient(n.pools[memberA].Conn(memberB)).Get(ctx, &api.GetRequest{})
		calls++
		return err == nil
	})
	if calls > limit {
		t.Errorf("%d calls were sent over the dead connection", calls)
	}
}

func TestAnUploadLeavesAForgottenConnectionThoughGRPCWorks(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberB})
	n.pool(memberA, n.folders.Node)
	if body := n.upload(memberA, memberB); body != memberB { // leaves an idle connection
		t.Fatal(body)
	}
	n.epoch.Add(1)
	n.reach(memberA, memberB) // on a new connection
	if body := n.upload(memberA, memberB); strings.Contains(body, "deadline") {
		t.Fatalf("only its caller ended the upload: %s", body)
	}
	if body := n.upload(memberA, memberB); body != memberB {
		t.Errorf("the next upload gave %q", body)
	}
}

func TestAnUploadMayTakeLong(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberA, memberB})
	body, w := io.Pipe()
	time.AfterFunc(10*time.Second, func() { _ = w.Close() }) // longer than a server may be silent
	request, _ := http.NewRequestWithContext(testContext(t), http.MethodPost, "https://"+memberB+"/upload", body)
	response, err := n.pools[memberA].HTTP().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); string(answer) != memberB {
		t.Errorf("the answer is %q", answer)
	}
}
