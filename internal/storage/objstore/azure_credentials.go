package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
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

// loadAzureSettings reads the variables that the Azure CLI reads. The URL's options override them.
// The SDK's own parser of connection strings is private, and allows no other endpoint.
func loadAzureSettings(at location) azureSettings {
	connection := map[string]string{}
	for field := range strings.SplitSeq(os.Getenv("AZURE_STORAGE_CONNECTION_STRING"), ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		connection[name] = value
	}
	s := azureSettings{
		account:   cmp.Or(connection["AccountName"], os.Getenv("AZURE_STORAGE_ACCOUNT")),
		endpoint:  strings.TrimRight(connection["BlobEndpoint"], "/"),
		key:       cmp.Or(connection["AccountKey"], os.Getenv("AZURE_STORAGE_KEY")),
		signature: strings.TrimPrefix(cmp.Or(connection["SharedAccessSignature"], os.Getenv("AZURE_STORAGE_SAS_TOKEN")), "?"),
	}
	account := cmp.Or(at.options["account"], s.account)
	if s.account != "" && s.account != account {
		s = azureSettings{} // they belong to another account
	}
	s.account, s.endpoint = account, cmp.Or(at.options["endpoint"], s.endpoint)
	if s.endpoint == "" && account != "" {
		s.endpoint = "https://" + account + ".blob." + cmp.Or(connection["EndpointSuffix"], "core.windows.net")
	}
	return s
}

// newAzureClient returns a client for the URL's container, and whether its requests still need a token.
// Its errors never quote the settings.
func newAzureClient(at location, options *container.ClientOptions) (_ *container.Client, needsToken bool, _ error) {
	s := loadAzureSettings(at)
	u, err := url.Parse(s.endpoint)
	if err != nil || u.Host == "" || s.key != "" && s.account == "" {
		return nil, false, fmt.Errorf("%w: the Azure storage account is not known: add account=NAME to the URL, or set AZURE_STORAGE_ACCOUNT for this process", ErrDenied)
	}
	if u.Path == "" && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()) != nil) {
		u = u.JoinPath(s.account) // such a host cannot name the account, so emulators expect it here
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
