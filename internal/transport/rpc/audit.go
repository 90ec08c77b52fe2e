package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strings"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/transport/access"
)

// loggedLength bounds the characters of a request or an error in the log.
const loggedLength = 4096

// logAction records an operator's action before it begins, so that no crash leaves one unrecorded.
func (s *Server) logAction(ctx context.Context, action, request string) {
	s.callerLog(ctx).Info("operator action", "action", action, "request", request)
}

// logOutcome records how a call ended, if it was an operator's action.
func (s *Server) logOutcome(ctx context.Context, right access.Right, action string, request any, err error) {
	if access.IsAction(right, request) {
		s.callerLog(ctx).Info("operator action answered", "action", action, "code", status.Code(err).String())
	}
}

func (s *Server) logDenial(ctx context.Context, err error) {
	s.logDenied.Do(func() {
		s.callerLog(ctx).Info("request denied", "reason", fmt.Sprintf("%.*s", loggedLength, status.Convert(err).Message()))
	})
}

func (s *Server) callerLog(ctx context.Context) *slog.Logger {
	from, _ := peer.FromContext(ctx)
	return s.log.With("credentials", Caller(ctx).Name, "peer", from.Addr.String())
}

// afterScheme matches the rest of a JSON string that holds a URL.
var afterScheme = regexp.MustCompile(`://(?:[^"\\]|\\.)*`)

// describeRequest returns a request as JSON, without the users and queries of its URLs. One that holds a secret
// is refused, but only after it has been logged.
func describeRequest(request any) string {
	message, _ := request.(proto.Message)
	text := afterScheme.ReplaceAllStringFunc(protojson.MarshalOptions{UseProtoNames: true}.Format(message), func(rest string) string {
		from, to := max(len("://"), strings.LastIndex(rest, "@")+1), strings.IndexAny(rest+"?", "?#")
		return "://" + rest[min(from, to):to]
	})
	return fmt.Sprintf("%.*s", loggedLength, text)
}
