package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyauth "github.com/aws/smithy-go/auth"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	defaultRegion   = "us-east-1"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	// afterKey starts the token of a page that the store gave none for. The last key follows it.
	// XML cannot carry this character, so no store's token starts with it.
	afterKey = "\x00"
)

var coldClasses = []types.ObjectStorageClass{
	types.ObjectStorageClassGlacier, types.ObjectStorageClassDeepArchive, types.ObjectStorageClassIntelligentTiering,
}

// s3Bucket writes through the SDK's client. It reads with the SDK's endpoint rules and signer but a
// plain HTTP request, which takes under half of the CPU and half of the header bytes.
type s3Bucket struct {
	at              location
	bucketURL       string // without a trailing slash
	service, region string // that requests are signed for
	checksums       bool
	payer           types.RequestPayer
	client          *s3.Client
	transport       *transport
	signer          *v4.Signer
	credentials     credentials[aws.Credentials]
}

func checkS3Options(options map[string]string) error {
	endpoint, _ := url.Parse(options["endpoint"]) // checked already
	switch class := types.StorageClass(options["storage_class"]); {
	case class == types.StorageClassGlacier || class == types.StorageClassDeepArchive:
		return errors.New("a backup is read back as it is written, which the URL's storage_class does not allow: use GLACIER_IR, or a lifecycle rule")
	case options["kms_key"] != "" && options["sse"] == string(types.ServerSideEncryptionAes256):
		return errors.New("the backup URL has a kms_key, which sse=AES256 does not use: remove one of them")
	case options["addressing"] == "virtual" && net.ParseIP(endpoint.Hostname()) != nil:
		return errors.New("addressing=virtual puts the bucket in the host's name, so the backup URL's endpoint cannot be an IP address")
	}
	return nil
}

func openS3(ctx context.Context, at location, t *transport) (bucket, error) {
	cfg, err := loadAWSSettings(ctx, at)
	if err != nil {
		return nil, err
	}
	if roots := awsAuthorities(cfg); roots != nil {
		t.trust(roots)
		t.authorities = func(ctx context.Context) (*x509.CertPool, error) {
			cfg, err := loadAWSSettings(ctx, at)
			if err != nil {
				return nil, err
			}
			return awsAuthorities(cfg), nil
		}
	}
	s := &s3Bucket{
		at:          at,
		service:     "s3",
		region:      cfg.Region,
		checksums:   cfg.RequestChecksumCalculation == aws.RequestChecksumCalculationWhenSupported,
		transport:   t,
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		credentials: newCredentials(at, func(ctx context.Context) (aws.Credentials, time.Time, error) { return fetchAWSKeys(ctx, at) }),
	}
	if at.options["requester_pays"] == "true" {
		s.payer = types.RequestPayerRequester
	}
	s.client = s3.NewFromConfig(cfg, func(o *s3.Options) {
		if endpoint := at.options["endpoint"]; endpoint != "" {
			o.BaseEndpoint = &endpoint
		}
		addressing := at.options["addressing"]
		o.UsePathStyle = addressing == "path" || addressing == "" && o.BaseEndpoint != nil
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		o.Credentials = aws.CredentialsProviderFunc(s.credentials.get)
		o.DisableS3ExpressSessionAuth = new(true) // a directory bucket also takes the signature that reads use
		o.HTTPClient = t
		o.APIOptions = append(o.APIOptions, omitAcceptEncoding)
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

// omitAcceptEncoding keeps the SDK from sending and signing that header, which Google's S3 interface changes before it checks
// the signature. The transport asks for no compression anyway.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // it fails only for a request that has no such step
	return nil
}

func (s *s3Bucket) endpoint() string { return aws.ToString(s.client.Options().BaseEndpoint) }

func (s *s3Bucket) reloadCredentials() { s.credentials.reload() }

func (s *s3Bucket) get(ctx context.Context, key string, offset, length int64) (Object, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.bucketURL+"/"+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return Object{}, err
	}
	keys, err := s.credentials.get(ctx)
	if err != nil {
		return Object{}, err
	}
	req.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if s.payer != "" {
		req.Header.Set("X-Amz-Request-Payer", string(s.payer))
	}
	if err := s.signer.SignHTTP(ctx, keys, req, unsignedPayload, s.service, s.region, time.Now()); err != nil {
		return Object{}, err
	}
	req.Header.Set("User-Agent", "") // omits the header
	setRange(req, offset, length)
	resp, err := s.transport.Do(req)
	if err != nil {
		return Object{}, err
	}
	if !isServed(resp) {
		defer resp.Body.Close()
		return Object{}, readRefusal(resp)
	}
	return servedObject(resp, offset, length)
}

func (s *s3Bucket) put(ctx context.Context, key string, body io.ReadSeeker, mode putMode) error {
	request := &s3.PutObjectInput{
		Bucket: &s.at.bucket, Key: &key, Body: body, RequestPayer: s.payer,
		StorageClass:         types.StorageClass(s.at.options["storage_class"]),
		ServerSideEncryption: types.ServerSideEncryption(s.at.options["sse"]),
	}
	if kmsKey := s.at.options["kms_key"]; kmsKey != "" {
		request.SSEKMSKeyId = &kmsKey
		request.ServerSideEncryption = cmp.Or(request.ServerSideEncryption, types.ServerSideEncryptionAwsKms)
	}
	switch mode {
	case putIfAbsent:
		request.IfNoneMatch = new("*")
	case putCorrupt:
		request.ContentMD5 = new(base64.StdEncoding.EncodeToString(make([]byte, md5.Size)))
	}
	// Left to the SDK, the checksum would follow the body over TLS, in a framing that some stores
	// refuse and others keep as part of the object.
	if s.checksums {
		sum, err := checksum(crc32.NewIEEE(), body)
		if err != nil {
			return err
		}
		request.ChecksumCRC32 = new(base64.StdEncoding.EncodeToString(sum))
	}
	reply, err := s.client.PutObject(ctx, request, knownPayloadHash(ctx)...)
	if err == nil && hasBody(reply.ResultMetadata) {
		err = errForeignAnswer
	} else if err == nil && !acknowledges(reply.ResultMetadata) {
		return s.checkHolds(ctx, key, body)
	}
	return sdkRefusal(err)
}

// checkHolds proves a write by reading it back, when its answer could have been anyone's.
func (s *s3Bucket) checkHolds(ctx context.Context, key string, body io.ReadSeeker) error {
	if _, err := body.Seek(0, io.SeekStart); err != nil {
		return err
	}
	want, err := checksum(sha256.New(), body)
	if err != nil {
		return err
	}
	stored, err := s.get(ctx, key, 0, -1)
	if err != nil {
		return errForeignAnswer // and not that error, which would pass for the write's own
	}
	defer stored.Close()
	got := sha256.New()
	if _, err := io.Copy(got, stored); err != nil || !bytes.Equal(got.Sum(nil), want) {
		return errForeignAnswer
	}
	return nil
}

type sha256Key struct{}

// WithSHA256 returns a context for a Put whose body has a known SHA-256. S3 then checks the body against it,
// and without TLS the client is spared computing it.
func WithSHA256(ctx context.Context, sum []byte) context.Context {
	return context.WithValue(ctx, sha256Key{}, sum)
}

func knownPayloadHash(ctx context.Context) []func(*s3.Options) {
	sum, _ := ctx.Value(sha256Key{}).([]byte)
	if len(sum) == 0 {
		return nil
	}
	set := middleware.InitializeMiddlewareFunc("KnownPayloadHash",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			return next.HandleInitialize(v4.SetPayloadHash(ctx, hex.EncodeToString(sum)), in)
		})
	return []func(*s3.Options){s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Initialize.Add(set, middleware.Before) })}
}

// hasBody reports whether an answer came with a body, as S3's to a write or a deletion never does.
// An answer of unknown length counts as having one, unless it has an ETag.
func hasBody(reply middleware.Metadata) bool {
	resp := awsmiddleware.GetRawResponse(reply).(*smithyhttp.Response)
	return resp.ContentLength > 0 || resp.ContentLength < 0 && resp.Header.Get("Etag") == ""
}

// acknowledges reports whether the answer to a write has a header that only a store would send. A gateway may drop one of them.
func acknowledges(reply middleware.Metadata) bool {
	header := awsmiddleware.GetRawResponse(reply).(*smithyhttp.Response).Header
	return header.Get("Etag") != "" || header.Get("X-Amz-Request-Id") != ""
}

func (s *s3Bucket) delete(ctx context.Context, key string) error {
	reply, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.at.bucket, Key: &key, RequestPayer: s.payer})
	if err == nil && hasBody(reply.ResultMetadata) {
		err = errForeignAnswer
	}
	return sdkRefusal(err)
}

func (s *s3Bucket) list(ctx context.Context, prefix, after, token string) (page []Entry, next string, err error) {
	request := &s3.ListObjectsV2Input{Bucket: &s.at.bucket, Prefix: &prefix, RequestPayer: s.payer}
	if key, ok := strings.CutPrefix(token, afterKey); ok {
		request.StartAfter = &key
	} else if token != "" {
		request.ContinuationToken = &token
	} else if after != "" {
		request.StartAfter = &after
	}
	reply, err := s.client.ListObjectsV2(ctx, request)
	if err == nil && reply.IsTruncated == nil && reply.Name == nil { // the SDK takes any markup for an empty listing
		err = errForeignAnswer
	}
	if err != nil {
		return nil, "", sdkRefusal(err)
	}
	for _, o := range reply.Contents {
		page = append(page, Entry{aws.ToString(o.Key), aws.ToInt64(o.Size), slices.Contains(coldClasses, o.StorageClass), aws.ToString(o.ETag), unixNanos(aws.ToTime(o.LastModified)), 0})
	}
	switch next = aws.ToString(reply.NextContinuationToken); {
	case !aws.ToBool(reply.IsTruncated):
		return page, "", nil
	case next != "":
		return page, next, nil
	case len(page) > 0:
		return page, afterKey + page[len(page)-1].Name, nil
	}
	return nil, "", errListingStuck
}
