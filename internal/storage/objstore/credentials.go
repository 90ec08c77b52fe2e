package objstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/ssocreds"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
)

const (
	// reloadInterval keeps a flood of refused requests from becoming a flood of reloads.
	reloadInterval = time.Second
	// sourceTimeout bounds a request for credentials. The SDK sets no bound, ignores its callers'
	// contexts there, and has every later caller wait for the request in flight.
	sourceTimeout = 10 * time.Second
)

// loadSettings reads the standard AWS settings. A region that is not empty overrides theirs.
func loadSettings(ctx context.Context, region string) (aws.Config, error) {
	client := awshttp.NewBuildableClient().WithTimeout(sourceTimeout)
	return config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithDefaultRegion(defaultRegion),
		config.WithHTTPClient(client), config.WithLogger(logging.Nop{}),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }))
}

// credentialError says why there are no credentials to sign a request with.
type credentialError struct{ error }

func (e credentialError) Unwrap() error { return e.error }

// explainCredentials sorts a provider's error. It never quotes that error, which can hold a token or the output of a
// credential process.
func explainCredentials(err error) error {
	if _, ok := errors.AsType[*processcreds.ProviderError](err); ok {
		return fmt.Errorf("%w: the profile's credential_process failed: run it by hand as this process's user", ErrDenied)
	}
	if _, ok := errors.AsType[*ssocreds.InvalidTokenError](err); ok {
		return fmt.Errorf("%w: run `aws sso login` as this process's user", ErrExpired)
	}
	// The SDK keeps only the text of these errors.
	if text := err.Error(); strings.Contains(text, "failed to retrieve jwt") || strings.Contains(text, "failed to read authorization token") {
		return fmt.Errorf("%w: the role's token file cannot be read: check the file that AWS_WEB_IDENTITY_TOKEN_FILE, "+
			"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE or the profile names", ErrDenied)
	}
	call, ok := errors.AsType[*smithy.OperationError](err)
	if !ok || call.ServiceID == "ec2imds" { // the metadata service is the last resort when nothing is set
		return fmt.Errorf("%w: no usable AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or a profile or role, for this process", ErrDenied)
	}
	// With a chain of roles, the innermost call is the one that failed.
	for inner := call; ok; inner, ok = errors.AsType[*smithy.OperationError](inner.Err) {
		call = inner
	}
	source := fmt.Sprintf("the source of AWS credentials (%s %s)", call.ServiceID, call.OperationName)
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w: the certificate of %s is not trusted: name its authority in AWS_CA_BUNDLE", ErrDenied, source)
	}
	var status int
	if answer, ok := errors.AsType[interface {
		error
		HTTPStatusCode() int
	}](err); ok {
		status = answer.HTTPStatusCode()
	}
	code := cmp.Or(errorCode(err), http.StatusText(status))
	_, throttling := awsretry.DefaultThrottleErrorCodes[code]
	switch {
	case status == 0:
		return fmt.Errorf("%s does not answer: check that this process can reach it", source)
	case status/100 != 4 || status == http.StatusTooManyRequests || throttling || code == "IDPCommunicationError":
		return fmt.Errorf("%s failed (%s)", source, code)
	}
	return fmt.Errorf("%w: %s refused this process (%s): check the role's trust policy, and the keys or token that ask for the role", ErrDenied, source, code)
}

// credentials reads the standard AWS settings again after the store has refused what they gave.
// The SDK refreshes only credentials whose expiry it knows, which excludes keys in a shared file.
type credentials struct {
	region string

	mu       sync.Mutex
	provider aws.CredentialsProvider
	refused  bool
	reloaded time.Time
}

// distrust makes a later Retrieve read the settings again.
func (c *credentials) distrust() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused = true
}

func (c *credentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	keys, err := c.current(ctx).Retrieve(ctx)
	switch {
	case err == nil:
		return keys, nil
	case ctx.Err() != nil:
		return keys, context.Cause(ctx)
	}
	return keys, credentialError{explainCredentials(err)}
}

func (c *credentials) current(ctx context.Context) aws.CredentialsProvider {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refused && time.Since(c.reloaded) >= reloadInterval {
		c.reloaded = time.Now()
		// Settings that are being rewritten may not parse; the old keys stay until they do.
		if cfg, err := loadSettings(ctx, c.region); err == nil {
			c.provider, c.refused = cfg.Credentials, false
		}
	}
	return c.provider
}
