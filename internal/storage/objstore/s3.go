package objstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyauth "github.com/aws/smithy-go/auth"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// idleConnections is above any caller's concurrency. Paced downloads come in bursts, and a smaller
	// pool would close and redial connections between them.
	idleConnections = 2048
	defaultRegion   = "us-east-1"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// s3Store writes through the SDK's client. It reads with the SDK's endpoint rules and signer but a
// plain HTTP request, which takes under half of the CPU and half of the header bytes.
type s3Store struct {
	at              location
	bucketURL       string // without a trailing slash
	service, region string // that requests are signed for
	checksums       bool
	client          *s3.Client
	transport       namingTransport
	signer          *v4.Signer
	credentials     *credentials
}

func openS3(ctx context.Context, at location, o Options) (*s3Store, error) {
	cfg, err := loadSettings(ctx, at.region)
	if err != nil {
		return nil, fmt.Errorf("%w: the AWS settings cannot be read: %w", ErrDenied, err)
	}
	s := &s3Store{
		at:          at,
		service:     "s3",
		region:      cfg.Region,
		checksums:   cfg.RequestChecksumCalculation == aws.RequestChecksumCalculationWhenSupported,
		transport:   newNamingTransport(cfg.HTTPClient.(*awshttp.BuildableClient).GetTransport()), // carries any AWS_CA_BUNDLE
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		credentials: &credentials{region: at.region, provider: cfg.Credentials},
	}
	s.transport.MaxConnsPerHost = 0
	s.transport.MaxIdleConns = idleConnections
	s.transport.MaxIdleConnsPerHost = idleConnections
	s.transport.DisableCompression = true
	s.transport.Protocols = new(http.Protocols)
	s.transport.Protocols.SetHTTP1(true) // stores cap each connection, so do not share one
	s.transport.TLSClientConfig.NextProtos, s.transport.TLSNextProto = nil, nil
	s.transport.DialContext = newSpreadingDialer(o, s.transport.CloseIdleConnections).DialContext
	s.client = s3.NewFromConfig(cfg, func(o *s3.Options) {
		if at.endpoint != "" {
			o.BaseEndpoint = &at.endpoint
		}
		o.UsePathStyle = o.BaseEndpoint != nil
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		o.Credentials = s.credentials
		o.DisableS3ExpressSessionAuth = new(true) // a directory bucket also takes the signature that reads use
		o.HTTPClient = &http.Client{
			Transport:     s.transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	})
	options := s.client.Options()
	endpoint, err := options.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket:                      &at.bucket,
		Region:                      &s.region,
		Endpoint:                    options.BaseEndpoint,
		ForcePathStyle:              &options.UsePathStyle,
		DisableS3ExpressSessionAuth: options.DisableS3ExpressSessionAuth,
		UseFIPS:                     new(options.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack:                new(options.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return nil, fmt.Errorf("find the address of bucket %s: %w", at.bucket, err)
	}
	s.bucketURL = strings.TrimSuffix(endpoint.URI.String(), "/")
	schemes, _ := smithyauth.GetAuthOptions(&endpoint.Properties)
	for _, scheme := range schemes {
		service, _ := smithyhttp.GetSigV4SigningName(&scheme.SignerProperties)
		region, _ := smithyhttp.GetSigV4SigningRegion(&scheme.SignerProperties)
		s.service, s.region = cmp.Or(service, s.service), cmp.Or(region, s.region)
	}
	return s, nil
}

func (s *s3Store) key(name string) string { return path.Join(s.at.prefix, name) }

// isRange reports whether a read needs a Range header. Only such a read can be out of range.
func isRange(offset, length int64) bool { return offset > 0 || length > 0 }

func (s *s3Store) Read(ctx context.Context, name string, offset, length int64) (Object, error) {
	if err := checkName(name); err != nil {
		return Object{}, err
	}
	resp, err := s.get(ctx, name, offset, length)
	if err != nil {
		return Object{}, s.fail("read", name, err)
	}
	size, err := objectSize(resp, offset)
	if err != nil {
		return Object{}, s.fail("read", name, errors.Join(err, resp.Body.Close()))
	}
	if length >= 0 && (resp.ContentLength > length || size == UnknownSize) {
		return Object{body{io.LimitReader(resp.Body, length), resp.Body}, size}, nil
	}
	return Object{resp.Body, size}, nil
}

func (s *s3Store) get(ctx context.Context, name string, offset, length int64) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.bucketURL+"/"+httpbinding.EscapePath(s.key(name), false), nil)
	if err != nil {
		return nil, err
	}
	keys, err := s.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	req.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if err := s.signer.SignHTTP(ctx, keys, req, unsignedPayload, s.service, s.region, time.Now()); err != nil {
		return nil, err
	}
	req.Header.Set("User-Agent", "") // omits the header
	if length > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	return s.transport.RoundTrip(req)
}

// objectSize checks that resp is a body that starts at offset, and returns the whole object's size.
func objectSize(resp *http.Response, offset int64) (int64, error) {
	// An object may have any type, but S3 sends each with an ETag.
	if resp.StatusCode == http.StatusOK && resp.Header.Get("Etag") == "" && strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html") {
		return 0, errForeignAnswer
	}
	contentRange := resp.Header.Get("Content-Range")
	switch {
	case resp.StatusCode == http.StatusOK && contentRange == "":
		if offset == 0 {
			return max(resp.ContentLength, UnknownSize), nil
		}
	case resp.StatusCode == http.StatusOK, resp.StatusCode == http.StatusPartialContent: // rclone sends a range with 200
		span, total, _ := strings.Cut(contentRange, "/")
		size, err := strconv.ParseInt(total, 10, 64)
		if err == nil && strings.HasPrefix(span, "bytes "+strconv.FormatInt(offset, 10)+"-") {
			return size, nil
		}
	default:
		return 0, readRefusal(resp)
	}
	return 0, errors.New("the store answered with another range than was asked for")
}

func (s *s3Store) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.put(ctx, name, body, &s3.PutObjectInput{})
}

func (s *s3Store) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.put(ctx, name, body, &s3.PutObjectInput{IfNoneMatch: new("*")})
}

// put completes request, which has only its conditions, and sends it.
func (s *s3Store) put(ctx context.Context, name string, body io.ReadSeeker, request *s3.PutObjectInput) error {
	if err := checkName(name); err != nil {
		return err
	}
	request.Bucket, request.Key, request.Body = &s.at.bucket, new(s.key(name)), body
	_, err := body.Seek(0, io.SeekStart)
	if err == nil && s.checksums {
		request.ChecksumCRC32, err = checksum(body)
	}
	if err != nil {
		return s.fail("write", name, err)
	}
	reply, err := s.client.PutObject(ctx, request)
	if err == nil && hasBody(reply.ResultMetadata) {
		err = errForeignAnswer
	}
	return s.fail("write", name, sdkRefusal(err))
}

// hasBody reports whether an answer came with a body, as S3's to a write or a deletion never does.
// An answer of unknown length counts as having one, unless it has an ETag.
func hasBody(reply middleware.Metadata) bool {
	resp := awsmiddleware.GetRawResponse(reply).(*smithyhttp.Response)
	return resp.ContentLength > 0 || resp.ContentLength < 0 && resp.Header.Get("Etag") == ""
}

// checksum returns the header for body, and rewinds it. Left to the SDK, the checksum would follow
// the body over TLS, in a framing that some stores refuse and others keep as part of the object.
func checksum(body io.ReadSeeker) (*string, error) {
	sum := crc32.NewIEEE()
	_, readErr := io.Copy(sum, body)
	_, seekErr := body.Seek(0, io.SeekStart)
	return new(base64.StdEncoding.EncodeToString(sum.Sum(nil))), errors.Join(readErr, seekErr)
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	reply, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.at.bucket, Key: new(s.key(name))})
	if err == nil && hasBody(reply.ResultMetadata) {
		err = errForeignAnswer
	}
	if err = sdkRefusal(err); errors.Is(err, errNoObject) {
		return nil
	}
	return s.fail("delete", name, err)
}

func (s *s3Store) Close() error {
	s.transport.CloseIdleConnections()
	return nil
}

// fail names the object in a non-nil err, and has refused credentials read again.
func (s *s3Store) fail(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrExpired) || errors.Is(err, ErrDenied) {
		s.credentials.distrust()
	}
	return fmt.Errorf("%s s3://%s/%s: %w", verb, s.at.bucket, s.key(name), err)
}
