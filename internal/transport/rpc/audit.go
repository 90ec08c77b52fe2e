package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/transport/access"
)

// These bound the characters of each text in the log, and the items of each list.
const (
	loggedLength = 4096
	loggedItems  = 100
)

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

// callerLog returns a logger that names the caller, and that no --log-level turns off.
func (s *Server) callerLog(ctx context.Context) *slog.Logger {
	from, _ := peer.FromContext(ctx)
	return slog.New(unfiltered{s.log.With("credentials", Caller(ctx).Name, "peer", from.Addr.String()).Handler()})
}

// unfiltered is a handler that takes records of every level.
type unfiltered struct{ slog.Handler }

func (unfiltered) Enabled(context.Context, slog.Level) bool { return true }

// SetURLCheck gives the check that a backup's URL must pass to be logged. It must refuse any that holds credentials. Call it before Serve.
func (s *Server) SetURLCheck(normalize func(url string) (string, error)) { s.normalizeURL = normalize }

// urlFields are the fields of requests that hold backups' URLs.
var urlFields = []string{"url", "mirrors", "from"}

// describeRequest returns a request as JSON. Each field is shortened by itself, so that a long one cannot hide the others.
func (s *Server) describeRequest(request any) string {
	var fields map[string]any
	if message, ok := request.(proto.Message); ok {
		encoded, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message) // it has been decoded, so it is valid
		_ = json.Unmarshal(encoded, &fields)
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(s.loggable("", fields))
	return strings.TrimSpace(text.String())
}

// loggable returns what the log shows of a field's JSON value.
func (s *Server) loggable(field string, value any) any {
	switch v := value.(type) {
	case map[string]any:
		for name, inner := range v {
			v[name] = s.loggable(name, inner)
		}
	case []any:
		for i := range v {
			if i == loggedItems {
				return append(v[:i], fmt.Sprintf("(and %d more)", len(v)-i))
			}
			v[i] = s.loggable(field, v[i])
		}
	case string:
		if slices.Contains(urlFields, field) && !s.validURL(v) {
			return "(not a valid URL)" // the request will be refused, and a secret may be anywhere in it
		} else if shown := fmt.Sprintf("%.*s", loggedLength, v); shown != v {
			return fmt.Sprintf("%s (and %d more bytes)", shown, len(v)-len(shown))
		}
	}
	return value
}

func (s *Server) validURL(url string) bool {
	if s.normalizeURL == nil {
		return false
	}
	_, err := s.normalizeURL(url)
	return err == nil
}
