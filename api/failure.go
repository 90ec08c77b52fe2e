package api

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var reasonCodes = map[Reason]codes.Code{
	Reason_REASON_NO_SUCH_KEY:       codes.NotFound,
	Reason_REASON_NO_SUCH_TABLE:     codes.NotFound,
	Reason_REASON_NO_SUCH_JOB:       codes.NotFound,
	Reason_REASON_BEING_RESTORED:    codes.FailedPrecondition,
	Reason_REASON_RESTORE_FAILED:    codes.FailedPrecondition,
	Reason_REASON_FROZEN:            codes.FailedPrecondition,
	Reason_REASON_REFUSED:           codes.FailedPrecondition,
	Reason_REASON_GAVE_UP:           codes.FailedPrecondition,
	Reason_REASON_UNAVAILABLE:       codes.Unavailable,
	Reason_REASON_NOT_LEADER:        codes.Unavailable,
	Reason_REASON_WRONG_NODE:        codes.Unavailable,
	Reason_REASON_OUTCOME_UNKNOWN:   codes.Unknown,
	Reason_REASON_INVALID:           codes.InvalidArgument,
	Reason_REASON_DISK_FULL:         codes.ResourceExhausted,
	Reason_REASON_CONDITION_FAILED:  codes.Aborted,
	Reason_REASON_PERMISSION_DENIED: codes.PermissionDenied,
}

// Errorf returns a gRPC status error that carries reason.
func Errorf(reason Reason, format string, args ...any) error {
	return (&Failure{Reason: reason}).Errorf(format, args...)
}

// NotLeader returns the error that sends a caller on to leader, which may be empty.
func NotLeader(leader string) error {
	return (&Failure{Reason: Reason_REASON_NOT_LEADER, Leader: leader}).Errorf("unavailable: not the leader")
}

// Errorf returns a gRPC status error that carries f.
func (f *Failure) Errorf(format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	// gRPC drops the details of a status whose message is not UTF-8.
	s, err := status.New(reasonCodes[f.Reason], strings.ToValidUTF8(message, "?")).WithDetails(f)
	if err != nil {
		panic(err) // only a reason without a code gets here
	}
	return s.Err()
}

// FailureOf returns the Failure that err carries. It is nil, and its reason
// unspecified, if err did not come from a Longshore server.
func FailureOf(err error) *Failure {
	for _, detail := range status.Convert(err).Details() {
		if f, ok := detail.(*Failure); ok {
			return f
		}
	}
	return nil
}

// ReasonOf returns the reason that err carries.
func ReasonOf(err error) Reason { return FailureOf(err).GetReason() }

// NewFailedPart returns a part, as yet with no positions, that has failed with the gRPC status err.
func NewFailedPart(err error) *FailedPart {
	s := status.Convert(err)
	return &FailedPart{Failure: FailureOf(err), Message: strings.ToValidUTF8(s.Message(), "?"), Code: uint32(s.Code())}
}

// Err returns the part's error as a gRPC status.
func (p *FailedPart) Err() error {
	if _, known := reasonCodes[p.Failure.GetReason()]; known {
		return p.Failure.Errorf("%s", p.Message)
	}
	return status.Error(codes.Code(p.Code), p.Message)
}
