package objstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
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

// errNoCredentials leaves out the provider's own error, which can quote the output of a credential process.
var errNoCredentials = fmt.Errorf("%w: no usable AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
	"or a profile or role, for this process", ErrDenied)

// credentials reads the standard AWS settings again after the store has refused what they gave.
// The SDK refreshes only credentials whose expiry it knows, which excludes keys in a shared file.
type credentials struct {
	region string

	mu       sync.Mutex
	provider aws.CredentialsProvider
	refused  bool
	reloaded time.Time
}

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
	return keys, errNoCredentials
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
