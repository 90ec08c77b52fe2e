package objstore_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func TestNormalize(t *testing.T) {
	t.Chdir("/")
	for in, want := range map[string]string{
		"backups/a b/":               "file:///backups/a%20b",
		"/x/50%?#":                   "file:///x/50%25%3F%23",
		"file:///x//y/":              "file:///x/y",
		"file://localhost/x":         "file:///x",
		"./s3:/x":                    "file:///s3:/x",
		"s3://b/a b/%23%25%3F%C3%A9": "s3://b/a%20b/%23%25%3F%C3%A9",
		"s3://bucket":                "s3://bucket",
		"S3://bucket/a@b:c/d/":       "s3://bucket/a@b:c/d",
		"s3://b/p?region=eu-west-1&endpoint=http%3A%2F%2F127.0.0.1:9000/": "s3://b/p?endpoint=http://127.0.0.1:9000&region=eu-west-1",
	} {
		got, err := objstore.Normalize(in)
		again, _ := objstore.Normalize(got)
		if err != nil || got != want || again != want {
			t.Errorf("Normalize(%q) = %q, %v, then %q; want %q", in, got, err, again, want)
		}
	}
}

func TestNormalizeRefusesWithoutEchoing(t *testing.T) {
	for _, in := range []string{
		"", "s3://", "s3:///hunter2", "ftp://hunter2/x", "file://hunter2/x", "file:///x?hunter2", "s3://b/../hunter2", "s3://b/p#hunter2",
		"s3://key:hunter2@b/p", "s3://key:12/hunter2@b/p", "s3://b/p?secret=hunter2", "s3://b/p?hunter2", "s3://b/%zzhunter2",
		"s3://b/p?endpoint=http://key:hunter2@127.0.0.1", "s3://b/p?endpoint=hunter2:9000", "s3://b/p?endpoint=http://127.0.0.1?hunter2",
		"file:///hunter2%e9", "hunter2\xe9", "s3://b/p?region=hunter2/x", "s3://b/p?region=a&region=hunter2",
	} {
		if got, err := objstore.Normalize(in); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Normalize(%q) = %q, %v", in, got, err)
		}
	}
}

func TestAnAmbiguousURLIsRefusedWithTheWayToWriteIt(t *testing.T) {
	for in, want := range map[string]string{
		"s3://b/build#42":              "%23",
		"s3://b/100%":                  "%25",
		"s3://b/at=02%3A00":            "write : for that character, or %253A",
		"s3://b/a%2Fb":                 "%252F",
		"s3://b/why?":                  "%3F",
		"s3://b/why?not":               "%3F",
		"file:///why?":                 "%3F",
		"s3://b//p":                    "single slashes",
		"s3:/b/p":                      "s3://",
		"S3:b":                         "s3://",
		" s3://b":                      "s3://",
		"s3://b?sse=kms":               "aws:kms",
		"s3://b?addressing=host":       "path or virtual",
		"s3://b?requester_pays=1":      "true or false",
		"s3://b?storage_class=GLACIER": "GLACIER_IR",
		"s3://b?sse=AES256&kms_key=k":  "remove one",
		"s3://b?addressing=virtual&endpoint=http://127.0.0.1": "IP address",
		"file:/x": "file://",
	} {
		if got, err := objstore.Normalize(in); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Normalize(%q) = %q, %v; want advice with %q", in, got, err, want)
		}
	}
}

// Jobs store their URLs in the canonical spelling.
func TestEveryCanonicalPrefixIsReadBack(t *testing.T) {
	for char := range rune(256) {
		canonical := (&url.URL{Scheme: "s3", Host: "b", Path: "/a" + string(char) + "z"}).String()
		if got, err := objstore.Normalize(canonical); got != canonical {
			t.Errorf("Normalize(%q) = %q, %v", canonical, got, err)
		}
	}
}

func TestATypedURLHasOnlyTheEscapesThatItNeeds(t *testing.T) {
	for in, want := range map[string]string{
		"s3://b/a%20b": "%2520", "S3://b/a%28b": "%2528", "s3://b/a%23%5B": "%255B", "s3://b/%C3%A9": "%25C3%25A9",
	} {
		if got, err := objstore.NormalizeTyped(in); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %q, %v; want advice with %q", in, got, err, want)
		}
	}
	for in, want := range map[string]string{
		"s3://b/a b/é":          "s3://b/a%20b/%C3%A9",
		"s3://b/%2520%23%3f%09": "s3://b/%2520%23%3F%09",
		"file:///a%20b":         "file:///a%20b",
		"s3://b/p?endpoint=http%3A%2F%2F127.0.0.1:9000": "s3://b/p?endpoint=http://127.0.0.1:9000",
	} {
		if got, err := objstore.NormalizeTyped(in); got != want {
			t.Errorf("%q gave %q, %v; want %q", in, got, err, want)
		}
	}
}

func TestAShownURLCanBeTypedAgain(t *testing.T) {
	for _, typed := range []string{
		"s3://b/münchen/a b (1)[x]", "s3://b/%2520é%23%3F%09%C2%85 ", `s3://b/"<>\^{|}*!'`, "s3://b/é?endpoint=http://h/a%2Bb&region=r", "file:///a%20b",
	} {
		canonical, err := objstore.NormalizeTyped(typed)
		if got := objstore.Typed(canonical); err != nil || got != typed {
			t.Errorf("%q is shown as %q, %v", typed, got, err)
		}
	}
}
