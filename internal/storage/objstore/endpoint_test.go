package objstore_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// No request is sent.
func TestAStoresEndpointFollowsTheProcessesSettings(t *testing.T) {
	for _, c := range []struct{ url, variable, before, after string }{
		{"s3://bucket/p", "AWS_ENDPOINT_URL", "", ""},
		{"s3://bucket/p", "AWS_ENDPOINT_URL_S3", "", ""},
		{"gs://bucket/p", "STORAGE_EMULATOR_HOST", "", ""},
		{"azblob://bucket/p", "AZURE_STORAGE_CONNECTION_STRING", "BlobEndpoint=", "/account;SharedAccessSignature=sig=secret"},
	} {
		t.Run(c.variable, func(t *testing.T) {
			objstoretest.SetEnv(t)
			for _, server := range []string{"http://127.0.0.1:1", "http://127.0.0.1:2"} {
				t.Setenv(c.variable, c.before+server+c.after)
				if got := objstore.Retrying(open(t, c.url)).Endpoint(); !strings.HasPrefix(got, server) || strings.Contains(got, "secret") {
					t.Errorf("with %s, the endpoint is %q", server, got)
				}
			}
		})
	}
}
