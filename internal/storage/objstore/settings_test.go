package objstore

import (
	"errors"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
)

// These tests only work out addresses. They send no request.

func TestGoogleTokensStayOffPlainHTTP(t *testing.T) {
	for _, named := range []string{"", "key.json"} {
		t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", named)
		for endpoint, want := range map[string]bool{"https://store.invalid": true, "http://store.invalid": false, "http://127.0.0.1:1": named != ""} {
			if got := needsGoogleToken(endpoint); got != want {
				t.Errorf("with the credentials %q, %s gets a token: %t", named, endpoint, got)
			}
		}
	}
}

func TestAzureSettingsChooseTheAddressAndTheCredentials(t *testing.T) {
	for _, c := range []struct {
		options, settings string
		want              string // empty for a denial
		token             bool
	}{
		{"", "ACCOUNT=one", "https://one.blob.core.windows.net/c", true},
		{"", "ACCOUNT=one SAS_TOKEN=?sig=x", "https://one.blob.core.windows.net/c?sig=x", false},
		{"?account=two", "KEY=eA==", "https://two.blob.core.windows.net/c", false},
		{"?account=two", "ACCOUNT=one SAS_TOKEN=sig=x", "https://two.blob.core.windows.net/c", true},
		{"", "CONNECTION_STRING=AccountName=one;AccountKey=eA==;EndpointSuffix=cloud.invalid", "https://one.blob.cloud.invalid/c", false},
		{"", "CONNECTION_STRING=BlobEndpoint=https://store.invalid/;SharedAccessSignature=sig=x", "https://store.invalid/c?sig=x", false},
		{"?endpoint=http://127.0.0.1:1", "ACCOUNT=one KEY=eA==", "http://127.0.0.1:1/one/c", false},
		{"?endpoint=http://127.0.0.1:1/one", "ACCOUNT=one KEY=eA==", "http://127.0.0.1:1/one/c", false},
		{"?endpoint=http://127.0.0.1:1", "ACCOUNT=one", "", false},
		{"", "ACCOUNT=one KEY=hunter2!", "", false},
		{"", "", "", false},
		{"?account=one", "CONNECTION_STRING=BlobEndpoint=https://one.blob.core.windows.net/;SharedAccessSignature=sig=x", "https://one.blob.core.windows.net/c?sig=x", false},
		{"?account=two", "CONNECTION_STRING=BlobEndpoint=https://one.blob.core.windows.net/;SharedAccessSignature=sig=x", "https://two.blob.core.windows.net/c", true},
		{"?account=two", "CONNECTION_STRING=BlobEndpoint=http://127.0.0.1:1/one;SharedAccessSignature=sig=x ACCOUNT=two SAS_TOKEN=sig=y", "https://two.blob.core.windows.net/c?sig=y", false},
		{"?account=two", "CONNECTION_STRING=BlobEndpoint=https://store.invalid/;SharedAccessSignature=sig=x", "", false},
		{"?account=two&endpoint=https://one.privatelink.blob.core.windows.net", "", "", false},
		{"", "CONNECTION_STRING=AccountName=one;SharedAccessSignature=sig=x ACCOUNT=two KEY=eA==", "https://one.blob.core.windows.net/c?sig=x", false},
	} {
		for setting := range strings.FieldsSeq("ACCOUNT= KEY= SAS_TOKEN= CONNECTION_STRING= " + c.settings) {
			name, value, _ := strings.Cut(setting, "=")
			t.Setenv("AZURE_STORAGE_"+name, value)
		}
		at, err := parseLocation("azblob://c/p" + c.options)
		if err != nil {
			t.Fatal(err)
		}
		client, token, err := newAzureClient(at, nil)
		if err != nil {
			if c.want != "" || !errors.Is(err, ErrDenied) || strings.Contains(err.Error(), "hunter2") {
				t.Errorf("%+v gave %v", c, err)
			}
		} else if client.URL() != c.want || token != c.token {
			t.Errorf("%+v gave %s, with a token: %t", c, client.URL(), token)
		}
	}
}

func TestEveryCodeForAWrongChecksumIsRecognised(t *testing.T) {
	for _, code := range wrongChecksumCodes {
		if refusal, _ := errors.AsType[badRequestError](azureRefusal(&azcore.ResponseError{StatusCode: 400, ErrorCode: code})); refusal.code != code {
			t.Errorf("%s became %q", code, refusal.code)
		}
	}
}

func TestOnlySomeOptionsChangeAPlace(t *testing.T) {
	for other, want := range map[string]bool{
		"s3://b/main?region=r&storage_class=STANDARD_IA": true, "s3://b/main?endpoint=https://store.invalid": false,
		"s3://b/other": false, "gs://b/main": false, "file:///b/main": false,
	} {
		if SamePlace("s3://b/main", other) != want {
			t.Errorf("%s is the same place: %t", other, !want)
		}
	}
}

func TestOnlyAzureRefusesABackslash(t *testing.T) {
	for url, want := range map[string]error{`azblob://c/a\b`: errURLBackslash, `s3://c/a\b`: nil} {
		if _, err := Normalize(url); !errors.Is(err, want) {
			t.Errorf("%s gave %v", url, err)
		}
	}
}
