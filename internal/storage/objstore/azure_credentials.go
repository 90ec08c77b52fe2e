package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
)

const azureScope = "https://storage.azure.com/.default"

// azureSettings says how to reach one storage account.
type azureSettings struct {
	account, endpoint string
	key, signature    string // secret; at most one is used
}

// loadAzureSettings reads the variables that the Azure CLI reads. The URL's options override them. Nothing is taken from
// the connection string, or from the other variables, if they are for another account.
func loadAzureSettings(at location) (s azureSettings, _ error) {
	connection, suffix := parseAzureConnection(os.Getenv("AZURE_STORAGE_CONNECTION_STRING"))
	variables := azureSettings{account: os.Getenv("AZURE_STORAGE_ACCOUNT"), key: os.Getenv("AZURE_STORAGE_KEY"), signature: os.Getenv("AZURE_STORAGE_SAS_TOKEN")}
	named := at.options["account"]
	s.endpoint = at.options["endpoint"]
	s.account = cmp.Or(named, azureAccountAt(s.endpoint), connection.account, variables.account)
	if named != "" && s.endpoint == "" && connection.endpoint != "" && connection.account == "" {
		return s, fmt.Errorf("%w: this process's Azure connection string does not say whether it is for the account %s: add AccountName to it, or endpoint= to the URL", ErrDenied, named)
	}
	for _, from := range []azureSettings{connection, variables} {
		if from.account != "" && from.account != s.account {
			continue
		}
		if s.endpoint = cmp.Or(s.endpoint, from.endpoint); s.key == "" && s.signature == "" {
			s.key, s.signature = from.key, strings.TrimPrefix(from.signature, "?")
		}
	}
	if reached := azureAccountAt(s.endpoint); reached != "" && reached != s.account {
		return s, fmt.Errorf("%w: the Azure endpoint belongs to another account than %s: correct the URL, or this process's connection string", ErrDenied, s.account)
	}
	if s.endpoint == "" && s.account != "" {
		s.endpoint = "https://" + s.account + ".blob." + cmp.Or(suffix, "core.windows.net")
	}
	return s, nil
}

// parseAzureConnection also returns the EndpointSuffix. The SDK's own parser is private, and allows no other endpoint.
func parseAzureConnection(text string) (_ azureSettings, suffix string) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(text, ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	endpoint := strings.TrimRight(fields["BlobEndpoint"], "/")
	return azureSettings{cmp.Or(fields["AccountName"], azureAccountAt(endpoint)), endpoint, fields["AccountKey"], fields["SharedAccessSignature"]}, fields["EndpointSuffix"]
}

// azureHost matches the names that Azure's clouds give to an account, with those of private links, DNS zones and secondary regions.
var azureHost = regexp.MustCompile(`^([a-z0-9]+)(-[a-z]+)?\.([a-z0-9]+\.)?blob\.(core|storage)\.`)

// azureAccountAt returns the account that an endpoint belongs to, or "" if it does not say.
func azureAccountAt(endpoint string) string {
	u, err := url.Parse(endpoint)
	if err != nil {
		return ""
	}
	if account := strings.Trim(u.Path, "/"); accountInPath(u) && !strings.Contains(account, "/") {
		return account
	}
	if parts := azureHost.FindStringSubmatch(strings.ToLower(u.Hostname())); parts != nil {
		return parts[1]
	}
	return ""
}

// accountInPath reports whether an endpoint's host cannot name the account, so that emulators expect it in the path.
func accountInPath(u *url.URL) bool {
	return u.Hostname() == "localhost" || net.ParseIP(u.Hostname()) != nil
}

// newAzureClient returns a client for the URL's container, and whether its requests still need a token.
// Its errors never quote the settings.
func newAzureClient(at location, options *container.ClientOptions) (_ *container.Client, needsToken bool, _ error) {
	s, err := loadAzureSettings(at)
	if err != nil {
		return nil, false, err
	}
	u, err := url.Parse(s.endpoint)
	if err != nil || u.Host == "" || s.key != "" && s.account == "" {
		return nil, false, fmt.Errorf("%w: the Azure storage account is not known: add account=NAME to the URL, or set AZURE_STORAGE_ACCOUNT for this process", ErrDenied)
	}
	if u.Path == "" && accountInPath(u) {
		u = u.JoinPath(s.account)
	}
	u = u.JoinPath(at.bucket)
	if s.key != "" {
		key, err := container.NewSharedKeyCredential(s.account, s.key)
		if err != nil {
			return nil, false, fmt.Errorf("%w: this process's Azure storage key is not base64", ErrDenied)
		}
		client, err := container.NewClientWithSharedKeyCredential(u.String(), key, options)
		return client, false, err
	}
	signature, err := url.ParseQuery(s.signature)
	if err != nil {
		return nil, false, fmt.Errorf("%w: this process's Azure shared access signature is not a URL query", ErrDenied)
	}
	if needsToken = len(signature) == 0; needsToken && u.Scheme != "https" {
		return nil, false, fmt.Errorf("%w: an Azure token is sent only over HTTPS: for an emulator, set AZURE_STORAGE_ACCOUNT and AZURE_STORAGE_KEY", ErrDenied)
	}
	u.RawQuery = signature.Encode()
	client, err := container.NewClientWithNoCredential(u.String(), options)
	return client, needsToken, err
}

// fetchAzureToken uses the SDK's default chain. It never quotes its errors, which can hold secrets.
func fetchAzureToken(ctx context.Context) (_ string, expiry time.Time, _ error) {
	var token azcore.AccessToken
	chain, err := azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{ClientOptions: azcore.ClientOptions{
		Retry:     policy.RetryOptions{MaxRetries: -1, TryTimeout: sourceTimeout},
		Telemetry: policy.TelemetryOptions{Disabled: true},
	}})
	if err == nil {
		token, err = chain.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{azureScope}})
	}
	if failed, ok := errors.AsType[*azidentity.AuthenticationFailedError](err); ok {
		status := valueOf(failed.RawResponse).StatusCode
		return "", expiry, sourceFailure("the source of Azure tokens", status, fmt.Sprint("status ", status),
			"check its managed identity, or its client id, tenant and secret")
	} else if err != nil {
		return "", expiry, fmt.Errorf("%w: no usable Azure credentials: give this process a managed identity or service principal, "+
			"run `az login` as its user, or set AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN", ErrDenied)
	}
	return token.Token, token.ExpiresOn, nil
}
