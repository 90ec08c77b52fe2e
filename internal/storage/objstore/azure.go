package objstore

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
)

// azureBucket is a container of block blobs in Azure Blob Storage.
type azureBucket struct {
	client    *container.Client
	transport *transport
	tokens    credentials[string] // empty if the client has a key or a shared access signature
}

func openAzure(_ context.Context, at location, t *transport) (bucket, error) {
	a := &azureBucket{transport: t}
	client, needsToken, err := newAzureClient(at, &container.ClientOptions{ClientOptions: azcore.ClientOptions{
		Transport: a,
		Retry:     policy.RetryOptions{MaxRetries: -1},
		Telemetry: policy.TelemetryOptions{Disabled: true},
	}})
	if err != nil {
		return nil, err
	}
	fetch := fetchNoToken
	if needsToken {
		fetch = fetchAzureToken
	}
	a.client, a.tokens = client, newCredentials(at, fetch)
	return a, nil
}

// Do sends the SDK's requests. The token is added here, as the SDK would keep one that the store has denied.
func (a *azureBucket) Do(req *http.Request) (*http.Response, error) {
	if err := setBearer(req, a.tokens); err != nil {
		return nil, err
	}
	return a.transport.Do(req)
}

func (a *azureBucket) endpoint() string {
	unsigned, _, _ := strings.Cut(a.client.URL(), "?")
	return unsigned
}

func (a *azureBucket) reloadCredentials() { a.tokens.reload() }

func (a *azureBucket) get(ctx context.Context, key string, offset, length int64) (Object, error) {
	var resp *http.Response
	_, err := a.client.NewBlobClient(key).DownloadStream(policy.WithCaptureResponse(ctx, &resp),
		&blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: offset, Count: max(length, 0)}})
	if err != nil {
		return Object{}, azureRefusal(err)
	}
	if !isServed(resp) { // the SDK lets 304 pass
		return Object{}, errors.Join(errForeignAnswer, resp.Body.Close())
	}
	return servedObject(resp, offset, length)
}

func (a *azureBucket) put(ctx context.Context, key string, body io.ReadSeeker, mode putMode) error {
	sum, err := checksum(md5.New(), body)
	if err != nil {
		return err
	}
	var options blockblob.UploadOptions
	switch mode {
	case putIfAbsent:
		options.AccessConditions = &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}}
	case putCorrupt:
		sum[0]++
	}
	options.TransactionalValidation = blob.TransferValidationTypeMD5(sum)
	_, err = a.client.NewBlockBlobClient(key).Upload(ctx, streaming.NopCloser(body), &options)
	return azureRefusal(err)
}

func (a *azureBucket) delete(ctx context.Context, key string) error {
	_, err := a.client.NewBlobClient(key).Delete(ctx, nil)
	return azureRefusal(err)
}

func (a *azureBucket) list(ctx context.Context, prefix, after, token string) (page []Entry, next string, err error) {
	options := container.ListBlobsFlatOptions{Prefix: &prefix}
	if token != "" {
		options.Marker = &token
	} else if after != "" {
		options.StartFrom = &after
	}
	reply, err := a.client.NewListBlobsFlatPager(&options).NextPage(ctx)
	if err != nil {
		return nil, "", azureRefusal(err)
	}
	if reply.Segment == nil { // the SDK takes any markup for a listing
		return nil, "", errForeignAnswer
	}
	for _, item := range reply.Segment.BlobItems {
		// An account with a hierarchical namespace lists its directories too.
		if p := valueOf(item.Properties); valueOf(p.ResourceType) != "directory" {
			page = append(page, Entry{valueOf(item.Name), valueOf(p.ContentLength), valueOf(p.AccessTier) == blob.AccessTierArchive, string(valueOf(p.ETag)), unixNanos(valueOf(p.LastModified)), 0})
		}
	}
	return page, valueOf(reply.NextMarker), nil
}

// valueOf returns what p points to, or zero if it is nil.
func valueOf[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}

// azureRefusal sorts an error from the SDK. It never quotes the SDK's account of an answer, which can hold a signature.
func azureRefusal(err error) error {
	failed, ok := errors.AsType[*azcore.ResponseError](err)
	if !ok {
		return err
	}
	status, code := failed.StatusCode, failed.ErrorCode
	switch code {
	case "BlobNotFound":
		return errNoObject
	case "ContainerNotFound", "ContainerBeingDeleted":
		return errCheckBucket
	case "BlobAlreadyExists":
		return errConditionFailed
	case "BlobArchived", "BlobBeingRehydrated":
		return fmt.Errorf("%w: rehydrate it to an online tier first", ErrArchived)
	case "OperationTimedOut": // with status 500, from a partition at its limit
		return throttled(status, code)
	case "InvalidResourceName", "OutOfRangeInput":
		return fmt.Errorf("%w (%s): check the container's name, and the length of the prefix", fs.ErrInvalid, code)
	case "BlobImmutableDueToPolicy", "BlobImmutableDueToLegalHold", "LeaseIdMissing", "SnapshotsPresent":
		return fmt.Errorf("%w (%s): the blob is protected from changes", ErrDenied, code)
	case "ResourceNotFound", "InvalidAuthenticationInfo", "ContainerDisabled": // the first is a 404 that hides a private container
		status = http.StatusForbidden
	}
	return statusRefusal(status, code, "check this process's Azure credentials and clock, and the account's role assignments and firewall")
}
