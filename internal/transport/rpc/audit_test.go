package rpc

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestALoggedRequestHoldsNoSecret(t *testing.T) {
	for _, url := range []string{"s3://id:SECRET@bucket/p", `s3://id:a/"?@SECRET@bucket/p`, "azblob://bucket/p?sig=SECRET", "s3://bucket?a=b@c&sig=SECRET"} {
		got := describeRequest(&api.RestoreRequest{Url: url, Mirrors: []string{"s3://plain/p", url}, Id: "job"})
		if strings.Contains(got, "SECRET") || !strings.Contains(got, `"s3://plain/p"`) || !strings.Contains(got, `"job"`) {
			t.Errorf("%s is logged as %s", url, got)
		}
	}
}
