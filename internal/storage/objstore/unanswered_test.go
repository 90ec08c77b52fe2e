package objstore

import (
	"net/http"
	"testing"
)

func TestOnlyADefiniteRefusalShowsThatARequestHadNoEffect(t *testing.T) {
	for _, c := range []struct {
		answer    error
		mayArrive bool
	}{
		{throttled(http.StatusInternalServerError, "OperationTimedOut"), true},
		{statusRefusal(http.StatusServiceUnavailable, "", ""), true},
		{gcsRefusal(http.StatusServiceUnavailable, "backendError", ""), true},
		{statusRefusal(http.StatusGatewayTimeout, "", ""), true},
		{refusal(&http.Response{StatusCode: http.StatusServiceUnavailable}, "SlowDown"), false},
		{statusRefusal(http.StatusServiceUnavailable, "ServerBusy", ""), false},
		{statusRefusal(http.StatusTooManyRequests, "", ""), false},
		{statusRefusal(http.StatusForbidden, "", ""), false},
	} {
		noted := false
		if _ = noteOutcome(OnUnanswered(t.Context(), func(string) { noted = true }), "name", c.answer); noted != c.mayArrive {
			t.Errorf("after %q, the request counts as under way: %v", c.answer, noted)
		}
	}
}
