package rpc

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

var logged = (&Server{normalizeURL: objstore.Normalize}).describeRequest

func TestALoggedRequestHoldsNoSecret(t *testing.T) {
	for _, url := range []string{
		"s3://id:SECRET@bucket/p", `s3://id:a/"?@SECRET@bucket/p`, "azblob://bucket/p?sig=SECRET", "s3://bucket?a=b@c&sig=SECRET",
		"https:/host/p?sig=SECRET", "s3://bucket?endpoint=https://id:SECRET@host", "azblob://bucket?endpoint=https://host/%3Fsig%3DSECRET",
	} {
		got := logged(&api.RestoreRequest{Url: url, Mirrors: []string{"s3://plain/p", url}, Id: "job"}) + logged(&api.ControlJobRequest{From: url})
		if strings.Contains(got, "SECRET") || !strings.Contains(got, `"s3://plain/p"`) || !strings.Contains(got, `"job"`) {
			t.Errorf("%s is logged as %s", url, got)
		}
	}
}

func TestALoggedRequestNamesWhatItActsOn(t *testing.T) {
	for _, url := range []string{"file:///home/@/mnt/nightly", "s3://mine/@backups/nightly", "s3://backups/nightly?endpoint=https://elsewhere&region=r"} {
		const table = "a://b@c?d"
		padding := slices.Repeat([]string{strings.Repeat("t", 100)}, 1000)
		got := logged(&api.RestoreRequest{Url: url, Tables: padding, Exclude: []string{table}, Replace: true})
		for _, want := range []string{`"` + url + `"`, `"` + table + `"`, `"replace":true`, "(and 900 more)"} {
			if !strings.Contains(got, want) {
				t.Errorf("the log lacks %s: %.200s", want, got)
			}
		}
	}
}
