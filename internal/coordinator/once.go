package coordinator

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// keptRefusalBytes bounds the message that the catalog keeps for a repeat of a refused command.
const keptRefusalBytes = 1024

// refusalReasons are the reasons that tell a caller that its command had no effect and never will.
var refusalReasons = []api.Reason{
	api.Reason_REASON_REFUSED, api.Reason_REASON_INVALID, api.Reason_REASON_NO_SUCH_TABLE, api.Reason_REASON_NO_SUCH_JOB,
	api.Reason_REASON_FROZEN, api.Reason_REASON_BEING_RESTORED, api.Reason_REASON_GAVE_UP,
}

// keepsTrueReasons is the cluster version from which a refusal can be kept with GAVE_UP, or with the mark of a taken name.
const keepsTrueReasons = 7

// keptRefusal returns what the catalog keeps of a refusal, for the repeats of its command.
func keptRefusal(err error, clusterVersion uint32) *pb.Refusal {
	failure, message := api.FailureOf(err), status.Convert(err).Message()
	kept := &pb.Refusal{Reason: failure.Reason, Message: pb.Sendable(message[:min(len(message), keptRefusalBytes)])}
	if clusterVersion >= keepsTrueReasons {
		kept.NameTaken = failure.NameTaken
	} else if kept.Reason == api.Reason_REASON_GAVE_UP {
		kept.Reason = api.Reason_REASON_REFUSED
	}
	return kept
}

// once runs one try of an operator's command, and makes its refusal final. An earlier try that the
// client has given up may still be under way, here or on another coordinator, so the refusal is
// committed under the command's token before it is returned. If that earlier try commits first, the
// command is not refused.
//
// try must make its change under the same token, and succeed if the change has already been made.
func once[Reply any](ctx context.Context, l *leader, r api.Command, try func() (Reply, error)) (Reply, error) {
	var none Reply
	token := r.GetToken()
	defer l.follow(r)()
	answer := l.host.Answer(token)
	if answer == nil {
		reply, err := try()
		if err = l.explain(ctx, err); !slices.Contains(refusalReasons, api.ReasonOf(err)) {
			return reply, err
		}
		refuse := keptRefusal(err, l.versions.InUse())
		skipped := l.proposeOnce(r, &pb.Command{Kind: &pb.Command_Refuse{Refuse: refuse}})
		switch answer = l.host.Answer(token); {
		case skipped == nil:
			return none, err
		case answer == nil && errors.Is(skipped, catalog.ErrForgotten):
			return none, api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "%v", skipped)
		case answer == nil:
			return none, l.notLeader()
		}
	}
	if kept := answer.Refusal; kept != nil {
		return none, (&api.Failure{Reason: kept.Reason, NameTaken: kept.NameTaken}).Errorf("%s", kept.Message)
	}
	reply, err := try()
	if err = l.explain(ctx, err); slices.Contains(refusalReasons, api.ReasonOf(err)) {
		return none, api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN,
			"outcome unknown: the command was accepted, but its result cannot be found: %s", status.Convert(err).Message())
	}
	return reply, err
}

// explain turns the error of a try into one for its caller. A try that was cut short refuses nothing.
func (l *leader) explain(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case l.ctx.Err() != nil:
		return l.notLeader()
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	}
	return refusal(err)
}

// follow keeps track of r's answer until end is called, however many other commands are answered meanwhile.
func (l *leader) follow(r api.Command) (end func()) {
	defer l.lock()()
	if r.GetSince() == 0 {
		api.SetSince(r, l.view.Revision())
	}
	unfollow := l.view.Follow(r.GetToken(), r.GetSince())
	return func() {
		defer l.lock()()
		unfollow()
	}
}

// since returns the latest revision up to which r is known to have had no answer. The caller holds the lock.
func (l *leader) since(r api.Command) uint64 {
	if l.view.Unanswered(r.GetToken()) {
		return l.view.Revision()
	}
	return r.GetSince()
}

// overtaken reports whether a proposal of r failed with err only because so many others were applied
// while it was on its way. Nothing has come of r, and it can be proposed again.
func (l *leader) overtaken(r api.Command, err error) bool {
	defer l.rlock()()
	return errors.Is(err, catalog.ErrForgotten) && l.view.Unanswered(r.GetToken())
}
