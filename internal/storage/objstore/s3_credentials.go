package objstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"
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

// loadAWSSettings reads the standard AWS settings. The URL's region and profile override theirs.
func loadAWSSettings(ctx context.Context, at location) (aws.Config, error) {
	client := awshttp.NewBuildableClient().WithTimeout(sourceTimeout).
		WithTransportOptions(func(t *http.Transport) { t.DisableKeepAlives = true })
	cfg, err := config.LoadDefaultConfig(ctx, config.WithRegion(at.options["region"]), config.WithDefaultRegion(defaultRegion),
		config.WithSharedConfigProfile(at.options["profile"]), config.WithHTTPClient(client), config.WithLogger(logging.Nop{}),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }))
	if err != nil {
		return cfg, fmt.Errorf("%w: the AWS settings cannot be read: %w", ErrDenied, err)
	}
	return cfg, nil
}

// awsAuthorities returns those of AWS_CA_BUNDLE or the profile's ca_bundle, or nil if neither is set.
func awsAuthorities(cfg aws.Config) *x509.CertPool {
	return cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport().TLSClientConfig.RootCAs
}

func fetchAWSKeys(ctx context.Context, at location) (keys aws.Credentials, expiry time.Time, err error) {
	cfg, err := loadAWSSettings(ctx, at)
	if err != nil {
		return keys, expiry, err
	}
	if keys, err = cfg.Credentials.Retrieve(ctx); err != nil {
		return keys, expiry, explainAWSCredentials(err, aws.IsCredentialsProvider(cfg.Credentials, (*endpointcreds.Provider)(nil)))
	}
	if keys.CanExpire {
		expiry = keys.Expires
	}
	return keys, expiry, nil
}

// explainAWSCredentials sorts a provider's error. It never quotes that error, which can hold a token or the output of a
// credential process.
func explainAWSCredentials(err error, fromEndpoint bool) error {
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
	var status int
	if answer, ok := errors.AsType[interface {
		error
		HTTPStatusCode() int
	}](err); ok {
		status = answer.HTTPStatusCode()
	}
	code := cmp.Or(errorCode(err), http.StatusText(status))
	if _, throttling := awsretry.DefaultThrottleErrorCodes[code]; throttling || code == "IDPCommunicationError" || status == http.StatusTooManyRequests {
		status = http.StatusServiceUnavailable
	}
	source := "the container's endpoint"
	// The metadata service is the last resort when nothing is set, so only its own errors show that it is there.
	call, ok := errors.AsType[*smithy.OperationError](err)
	if !fromEndpoint && (!ok || call.ServiceID == "ec2imds" && status < http.StatusInternalServerError) {
		return fmt.Errorf("%w: no usable AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or a profile or role, for this process", ErrDenied)
	}
	// With a chain of roles, the innermost call is the one that failed.
	for ; ok; call, ok = errors.AsType[*smithy.OperationError](call.Err) {
		source = call.ServiceID + " " + call.OperationName
	}
	source = "the source of AWS credentials (" + source + ")"
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w: the certificate of %s is not trusted: name its authority in AWS_CA_BUNDLE", ErrDenied, source)
	}
	return sourceFailure(source, status, code, "check the role's trust policy, and the keys or token that ask for the role")
}
