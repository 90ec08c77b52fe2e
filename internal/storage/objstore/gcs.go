package objstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	gcsEndpoint = "https://storage.googleapis.com"
	gcsAdvice   = "check this process's Google credentials and the bucket's permissions and retention policy"
	// maxGCSReply is far above a listing of 1,000 objects with the longest names.
	maxGCSReply = 64 << 20
)

// gcsBucket speaks Google Cloud Storage's JSON API. It needs only four of its calls, for which Google's client
// library would add 7 to 20 MB to the program.
type gcsBucket struct {
	objectsURL, uploadURL string
	transport             *transport
	tokens                credentials[string]
}

// gcsObject is the API's description of an object.
type gcsObject struct {
	Name string `json:"name"`
	Size int64  `json:"size,string"`
}

func openGCS(_ context.Context, at location, t *transport) (bucket, error) {
	endpoint := cmp.Or(at.options["endpoint"], strings.TrimRight(os.Getenv("STORAGE_EMULATOR_HOST"), "/"), gcsEndpoint)
	if !strings.Contains(endpoint, "://") { // the variable may be host:port
		endpoint = "http://" + endpoint
	}
	fetch := fetchGoogleToken
	if !needsGoogleToken(endpoint) {
		fetch = fetchNoToken
	}
	objects := "/storage/v1/b/" + at.bucket + "/o"
	return &gcsBucket{endpoint + objects, endpoint + "/upload" + objects, t, newCredentials(at, fetch)}, nil
}

func (g *gcsBucket) endpoint() string { return g.objectsURL }

func (g *gcsBucket) reloadCredentials() { g.tokens.reload() }

func (g *gcsBucket) newRequest(ctx context.Context, method, url string, body io.Reader) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	return req, setBearer(req, g.tokens)
}

func (g *gcsBucket) objectURL(key string) string {
	return g.objectsURL + "/" + strings.ReplaceAll(url.QueryEscape(key), "+", "%20") // PathEscape leaves reserved characters
}

// get returns an object's bytes as they are stored, as the other clouds do. Google decompresses one that is labelled
// as gzip, and ignores the range, unless the request accepts gzip. Only then does it, or a gateway might compress others.
func (g *gcsBucket) get(ctx context.Context, key string, offset, length int64) (Object, error) {
	req, err := g.newRequest(ctx, http.MethodGet, g.objectURL(key)+"?alt=media", nil)
	if err != nil {
		return Object{}, err
	}
	setRange(req, offset, length)
	resp, err := g.download(req)
	if err == nil && resp.Header.Get("X-Goog-Stored-Content-Encoding") == "gzip" && resp.Header.Get("Content-Encoding") == "" {
		_ = resp.Body.Close() // it has nothing of use
		req = req.Clone(ctx)
		req.Header.Set("Accept-Encoding", "gzip")
		resp, err = g.download(req)
	}
	if err != nil {
		return Object{}, err
	}
	if !isServed(resp) {
		defer resp.Body.Close()
		return Object{}, g.objectRefusal(ctx, key, resp)
	}
	object, err := servedObject(resp, offset, length)
	object.Generation, _ = strconv.ParseInt(resp.Header.Get("X-Goog-Generation"), 10, 64) // a gateway may drop it
	return object, err
}

// download sends a request, and follows the redirect with which the API may send it elsewhere. The token goes along,
// so the target must be the same object, at the same endpoint or another of Google's.
func (g *gcsBucket) download(req *http.Request) (*http.Response, error) {
	resp, err := g.transport.Do(req)
	if err != nil {
		return nil, err
	}
	to, err := resp.Location()
	if err != nil || resp.StatusCode/100 != 3 {
		return resp, nil //nolint:nilerr // it is no redirect
	}
	googles := func(u *url.URL) bool { return u.Scheme == "https" && strings.HasSuffix(u.Host, ".googleapis.com") }
	trusted := to.Scheme == req.URL.Scheme && to.Host == req.URL.Host || googles(to) && googles(req.URL)
	if !trusted || !strings.HasSuffix(to.Path, req.URL.Path) {
		return resp, nil
	}
	_ = resp.Body.Close() // it has nothing of use
	req = req.Clone(req.Context())
	req.URL, req.Host = to, to.Host
	return g.transport.Do(req)
}

// put sends a multipart upload, whose first part holds the checksum that the store verifies.
func (g *gcsBucket) put(ctx context.Context, key string, body io.ReadSeeker, mode putMode) error {
	size, endErr := body.Seek(0, io.SeekEnd)
	_, startErr := body.Seek(0, io.SeekStart)
	sum, sumErr := checksum(crc32.New(crc32.MakeTable(crc32.Castagnoli)), body)
	if err := errors.Join(endErr, startErr, sumErr); err != nil {
		return err
	}
	query := "?uploadType=multipart"
	switch mode {
	case putIfAbsent:
		query += "&ifGenerationMatch=0"
	case putCorrupt:
		sum[0]++
	}
	contentType, head, tail := gcsUploadFrame(map[string]string{"name": key, "crc32c": base64.StdEncoding.EncodeToString(sum)})
	req, err := g.newRequest(ctx, http.MethodPost, g.uploadURL+query, io.MultiReader(bytes.NewReader(head), body, bytes.NewReader(tail)))
	if err != nil {
		return err
	}
	req.ContentLength = int64(len(head)+len(tail)) + size
	req.Header.Set("Content-Type", contentType)
	var stored gcsObject
	if err = g.call(req, &stored); err == nil && stored != (gcsObject{key, size}) {
		return errForeignAnswer
	}
	return err
}

// gcsUploadFrame returns what goes before and after an object's bytes in a multipart upload.
func gcsUploadFrame(metadata map[string]string) (contentType string, head, tail []byte) {
	var frame bytes.Buffer // writes to it cannot fail
	parts := multipart.NewWriter(&frame)
	first, _ := parts.CreatePart(textproto.MIMEHeader{"Content-Type": {"application/json; charset=UTF-8"}})
	_ = json.NewEncoder(first).Encode(metadata)
	_, _ = parts.CreatePart(textproto.MIMEHeader{"Content-Type": {"application/octet-stream"}})
	headBytes := frame.Len()
	_ = parts.Close()
	return "multipart/related; boundary=" + parts.Boundary(), frame.Bytes()[:headBytes], frame.Bytes()[headBytes:]
}

func (g *gcsBucket) delete(ctx context.Context, key string) error {
	req, err := g.newRequest(ctx, http.MethodDelete, g.objectURL(key), nil)
	if err != nil {
		return err
	}
	resp, err := g.transport.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusNoContent:
		return nil
	case http.StatusOK: // from an emulator
		return decodeGCSReply(resp, new(struct{}))
	}
	return g.objectRefusal(ctx, key, resp)
}

func (g *gcsBucket) list(ctx context.Context, prefix, after, token string) (page []Entry, next string, err error) {
	query := url.Values{"fields": {"kind,nextPageToken,items(name,size,etag,updated,generation)"}, "prettyPrint": {"false"}}
	for name, value := range map[string]string{"prefix": prefix, "startOffset": after, "pageToken": token} {
		if value != "" {
			query.Set(name, value)
		}
	}
	req, err := g.newRequest(ctx, http.MethodGet, g.objectsURL+"?"+query.Encode(), nil)
	if err != nil {
		return nil, "", err
	}
	var reply struct {
		Kind, NextPageToken string
		Items               []struct {
			gcsObject
			ETag       string
			Updated    time.Time
			Generation json.Number
		}
	}
	if err := g.call(req, &reply); err != nil {
		return nil, "", err
	}
	if reply.Kind != "storage#objects" {
		return nil, "", errForeignAnswer
	}
	for _, o := range reply.Items {
		generation, _ := o.Generation.Int64()                                                                                       // an emulator may give none
		page = append(page, Entry{Name: o.Name, Size: o.Size, ETag: o.ETag, Written: unixNanos(o.Updated), Generation: generation}) // every storage class can be read at once
	}
	return page, reply.NextPageToken, nil
}

// call sends a request about the bucket, and decodes its answer into reply.
func (g *gcsBucket) call(req *http.Request, reply any) error {
	resp, err := g.transport.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return decodeGCSReply(resp, reply)
	}
	reason, message := readGCSError(resp)
	if resp.StatusCode == http.StatusNotFound && reason == "notFound" {
		return errCheckBucket
	}
	return gcsRefusal(resp.StatusCode, reason, message)
}

func decodeGCSReply(resp *http.Response, reply any) error {
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxGCSReply))
	if err == nil && json.Unmarshal(text, reply) != nil {
		return errForeignAnswer
	}
	return err
}

// objectRefusal sorts the failure of a read or deletion. A missing object and a missing bucket have the same status
// and reason, and the message is no part of the API, so a listing decides unless that is the usual one.
func (g *gcsBucket) objectRefusal(ctx context.Context, key string, resp *http.Response) error {
	reason, message := readGCSError(resp)
	if resp.StatusCode != http.StatusNotFound {
		return gcsRefusal(resp.StatusCode, reason, message)
	}
	if strings.HasPrefix(message, "No such object") {
		return errNoObject
	}
	page, _, err := g.list(ctx, key, "", "")
	if len(page) > 0 && page[0].Name == key {
		return fmt.Errorf("404 for an object that is listed: %w", errForeignAnswer)
	}
	return cmp.Or(err, errNoObject)
}

// readGCSError returns the reason and message of an error. A failed download has only a message.
func readGCSError(resp *http.Response) (reason, message string) {
	var reply struct {
		Error struct {
			Message string
			Errors  []struct{ Reason string }
		}
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBody)) // without a reason, the status decides
	if json.Unmarshal(text, &reply) != nil || len(reply.Error.Errors) == 0 {
		return "", string(text)
	}
	return reply.Error.Errors[0].Reason, reply.Error.Message
}

// gcsRefusal sorts an error. It never quotes the message, which names the caller.
func gcsRefusal(status int, reason, message string) error {
	switch {
	case reason == "rateLimitExceeded" || reason == "userRateLimitExceeded": // with status 403 as well as 429
		return throttled(status, reason)
	case reason == "orgPolicyConstraintFailed" || status == http.StatusPreconditionFailed && strings.Contains(message, "constraints/"):
		// A policy's refusal has the status of a name that is taken, and sometimes its reason too.
		return fmt.Errorf("%w: an organization policy forbids the request", ErrDenied)
	case reason == "userProjectMissing":
		return fmt.Errorf("%w: the bucket has Requester Pays on, which gs:// URLs do not support", ErrDenied)
	case strings.HasPrefix(reason, "cloudKms") || reason == "resourceIsEncryptedWithCustomerEncryptionKey": // with status 400
		return statusRefusal(http.StatusForbidden, reason, "check the encryption key of the object or the bucket")
	}
	return statusRefusal(status, reason, gcsAdvice)
}
