package client

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
)

// Test for these with [errors.Is]. An error matches at most one of them, unless it is a [WriteError].
// One that a deadline or a cancellation caused also matches the context's error.
var (
	// ErrNoSuchKey means that the table is ready and does not hold the key.
	ErrNoSuchKey = errors.New("no such key")
	// ErrNoSuchTable means that the table does not exist, or was replaced, dropped or
	// renamed in the middle of a scan.
	ErrNoSuchTable = errors.New("no such table")
	// ErrTableExists means that [Client.CreateTable] found the name taken.
	ErrTableExists = errors.New("table already exists")
	// ErrBeingRestored means that the table is not whole yet. [OpensIn] says how long that may last.
	ErrBeingRestored = errors.New("table is being restored")
	// ErrRestoreFailed means that a table that was waited for has failed, or that its
	// restore was cancelled. It stays so until an operator acts.
	ErrRestoreFailed = errors.New("restore failed")
	// ErrUnavailable means that time ran out and nothing was changed. The request
	// is safe to repeat.
	ErrUnavailable = errors.New("unavailable")
	// ErrOutcomeUnknown means that a write was sent and not answered. It may have
	// taken effect, may do so later, or may never. Repeating it is safe only if
	// applying it twice is harmless, even with other clients' writes in between.
	ErrOutcomeUnknown = errors.New("unavailable: outcome unknown")
	// ErrConditionFailed means that a write changed nothing, because a key did not meet its condition.
	// That is a linearizable read of the key. [FailedCondition] says which condition of a batch it was.
	ErrConditionFailed = errors.New("condition failed")
	// ErrInvalid means that a name, key, value or pattern is malformed or too long, or that a [Batch] cannot be atomic.
	ErrInvalid = errors.New("invalid request")
	// ErrDiskFull means that a put was refused, and changed nothing, because the
	// disks that hold its key are nearly full. Gets and deletes still work.
	ErrDiskFull = errors.New("disk full")
	// ErrFrozen means that a write was refused, and changed nothing, because an operator has frozen the cluster. Reads still work.
	ErrFrozen = errors.New("the cluster is frozen")
	// ErrPermissionDenied means that the credentials do not allow the request, have been revoked, or have expired on an open connection.
	// Nothing was changed.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrClosed means that the client was closed before the request.
	ErrClosed = errors.New("the client is closed")
)

var sentinels = map[api.Reason]error{
	api.Reason_REASON_NO_SUCH_KEY:       ErrNoSuchKey,
	api.Reason_REASON_NO_SUCH_TABLE:     ErrNoSuchTable,
	api.Reason_REASON_BEING_RESTORED:    ErrBeingRestored,
	api.Reason_REASON_RESTORE_FAILED:    ErrRestoreFailed,
	api.Reason_REASON_UNAVAILABLE:       ErrUnavailable,
	api.Reason_REASON_GAVE_UP:           ErrUnavailable,
	api.Reason_REASON_OUTCOME_UNKNOWN:   ErrOutcomeUnknown,
	api.Reason_REASON_INVALID:           ErrInvalid,
	api.Reason_REASON_FROZEN:            ErrFrozen,
	api.Reason_REASON_DISK_FULL:         ErrDiskFull,
	api.Reason_REASON_CONDITION_FAILED:  ErrConditionFailed,
	api.Reason_REASON_PERMISSION_DENIED: ErrPermissionDenied,
}

// failure is the cluster's message, matching the sentinel for its reason.
type failure struct {
	message   string
	causes    []error
	opensIn   time.Duration
	condition int
}

// FailedCondition returns the position of a condition that did not hold, counting a batch's calls of
// [Batch.If] from 0. It returns false unless err is an [ErrConditionFailed].
func FailedCondition(err error) (position int, failed bool) {
	if f, ok := errors.AsType[*failure](err); ok && errors.Is(f, ErrConditionFailed) {
		return f.condition, true
	}
	return 0, false
}

// OpensIn returns about how long the table of an [ErrBeingRestored] error will take to become ready.
// It returns false for any other error, and if the cluster does not know yet or the job is paused.
func OpensIn(err error) (wait time.Duration, known bool) {
	if f, ok := errors.AsType[*failure](err); ok {
		wait = f.opensIn
	}
	return wait, wait > 0
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (f *failure) Error() string   { return f.message }
func (f *failure) Unwrap() []error { return f.causes }

// translate turns a gRPC status into one of this package's errors.
func translate(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	sentinel := sentinelOf(err)
	if sentinel == nil {
		return err
	}
	f := &failure{message: status.Convert(err).Message(), causes: []error{sentinel}, opensIn: duration(api.FailureOf(err).GetSecondsLeft())}
	f.condition = int(api.FailureOf(err).GetCondition())
	if !strings.Contains(f.message, strings.TrimPrefix(sentinel.Error(), "table is ")) {
		f.message = sentinel.Error() + ": " + f.message
	}
	ended := ctx.Err()
	if deadline, ok := ctx.Deadline(); ended == nil && ok && !time.Now().Before(deadline) {
		ended = context.DeadlineExceeded // the server's copy of the deadline can fire before ours
	}
	if ended != nil && (sentinel == ErrUnavailable || sentinel == ErrOutcomeUnknown) { //nolint:errorlint // never wrapped
		f.causes = append(f.causes, ended)
	}
	return f
}

func sentinelOf(err error) error {
	if sentinel := sentinels[api.ReasonOf(err)]; sentinel != nil {
		return sentinel
	}
	// The router gives every failed write a reason, so these come only from reads.
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return ErrUnavailable
	case codes.ResourceExhausted: // the request does not fit in a message
		return ErrInvalid
	default:
		return nil
	}
}
