package objstore

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"regexp"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const maxErrorBody = 16 << 10

var (
	codePattern    = regexp.MustCompile(`^([A-Za-z.]|Md5|MD5|SHA256|Crc64|CRC32|S3){1,48}$`) // other digits may be part of a secret
	errCheckBucket = fmt.Errorf("%w: check the bucket's name and the endpoint", ErrNoBucket)
	// errConditionFailed means that a name is taken only as the answer to putIfAbsent.
	errConditionFailed = errors.New("the store answered that a precondition failed")
)

// readRefusal turns an S3 error response into an error.
func readRefusal(resp *http.Response) error {
	var reply struct{ Code string }
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBody))
	_ = xml.Unmarshal(text, &reply) // without a code, the status decides
	return refusal(resp, reply.Code)
}

// sdkRefusal does the same for an error from the SDK's client.
func sdkRefusal(err error) error {
	if failed, ok := errors.AsType[credentialError](err); ok {
		return failed
	}
	failed, ok := errors.AsType[*smithyhttp.ResponseError](err)
	if !ok {
		return err
	}
	if failed.Response.StatusCode < http.StatusMultipleChoices {
		return failed.Err // no answer at all
	}
	return refusal(failed.Response.Response, errorCode(err))
}

// errorCode returns the code in an error from an AWS service, or "".
func errorCode(err error) string {
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok && codePattern.MatchString(apiErr.ErrorCode()) {
		return apiErr.ErrorCode()
	}
	return ""
}

// refusal sorts an S3 error by its status and code. The rest of the reply is never quoted: S3 echoes
// access key ids and session tokens there.
func refusal(resp *http.Response, code string) error {
	status := resp.StatusCode
	if _, known := awsretry.DefaultThrottleErrorCodes[code]; known {
		return throttled(status, code)
	}
	switch code {
	case "NoSuchKey":
		return errNoObject
	case "NoSuchBucket":
		return errCheckBucket
	case "ExpiredToken", "TokenRefreshRequired":
		return fmt.Errorf("%w: renew them in this process's AWS settings", ErrExpired)
	case "InvalidObjectState":
		return fmt.Errorf("%w: restore it from cold storage first", ErrArchived)
	case "PermanentRedirect", "TemporaryRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException":
		if region := resp.Header.Get("X-Amz-Bucket-Region"); regionPattern.MatchString(region) {
			return fmt.Errorf("%w: the bucket is in another region: add region=%s to the URL", ErrDenied, region)
		}
		return fmt.Errorf("%w (%s): check the URL's region", ErrDenied, code)
	case "SecondLevelDomainForbidden", "PathStyleDomainForbidden", "VirtualHostDomainRequired":
		return fmt.Errorf("%w (%s): the store wants the bucket in the host's name: add addressing=virtual to the URL", ErrDenied, code)
	case "RequestTimeTooSkewed":
		return fmt.Errorf("%w (%s): set this machine's clock", ErrDenied, code)
	case "AccessDenied":
		return fmt.Errorf("%w (%s): check this process's AWS credentials and the bucket's policy; "+
			"S3 without s3:ListBucket also says this of a missing object, and some other stores always do", ErrDenied, code)
	case "KeyTooLongError":
		return fmt.Errorf("%w: the object's name passes the store's limit: use a shorter prefix", fs.ErrInvalid)
	case "InvalidToken":
		status = http.StatusForbidden
	case "ServiceUnavailable": // a 503 that fewer requests will not cure
		return fmt.Errorf("the store answered %d %s", status, code)
	}
	return statusRefusal(status, code, "check this process's AWS credentials and the bucket's policy")
}

// statusRefusal sorts any cloud's error by its status, once its code has said nothing more exact. A status alone
// never shows that an object is missing. The advice is for a denial.
func statusRefusal(status int, code, advice string) error {
	if !codePattern.MatchString(code) {
		code = http.StatusText(status)
	}
	switch status {
	case http.StatusNotFound:
		return fmt.Errorf("404 %s, but not the code for a missing object: %w", code, errForeignAnswer)
	case http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%w (%s): %s", ErrDenied, code, advice)
	case http.StatusPreconditionFailed:
		return errConditionFailed
	case http.StatusNotImplemented:
		return badRequestError{fmt.Errorf("%w: the store does not implement this request", fs.ErrInvalid), code}
	case http.StatusRequestedRangeNotSatisfiable:
		return ErrOutOfRange
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return throttled(status, code)
	}
	if status/100 == 3 { // a gateway may redirect to its own page for a while, so this is no lasting refusal
		return fmt.Errorf("the store redirects the request (%d %s): check the URL's endpoint and region", status, code)
	}
	err := fmt.Errorf("the store answered %d %s", status, code)
	if status == http.StatusBadRequest && code != "RequestTimeout" { // S3's word for a body that did not arrive
		return badRequestError{err, code}
	}
	return err
}

// throttled returns an error that matches ErrThrottled. Its text only quotes the answer, because some stores
// give the same one for an object that they cannot read.
func throttled(status int, code string) error {
	return throttledError{status, code}
}

type throttledError struct {
	status int
	code   string
}

// turnedAway reports whether the answer says that the request was not carried out. A timeout does not, and nor does a bare 503.
func (e throttledError) turnedAway() bool {
	return e.status < http.StatusInternalServerError || e.code == "SlowDown" || e.code == "ServerBusy"
}

func (e throttledError) Error() string {
	return fmt.Sprintf("the store answered %d %s", e.status, e.code)
}
func (throttledError) Is(target error) bool { return target == ErrThrottled }

// badRequestError marks an answer that finds fault with what was asked, and not with the caller, the path or the store.
type badRequestError struct {
	error
	code string
}

func (e badRequestError) Unwrap() error { return e.error }
