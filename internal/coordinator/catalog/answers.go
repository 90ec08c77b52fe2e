package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// An operator's command may reach the catalog several times, because its client repeats it after a
// timeout while the first try is still under way. The first try to be applied or refused answers the
// command, and every later one is skipped. So a command takes effect at most once, and never after
// a refusal.

// keptAnswers is how many answers are remembered by their tokens.
const keptAnswers = 4096

var (
	// ErrAnswered skips a try of a command that has already been applied or refused.
	ErrAnswered = errors.New("another try of this command was answered first")
	// ErrForgotten skips a try of a command that is older than every answer that is remembered.
	ErrForgotten = fmt.Errorf("outcome unknown: over %d other commands were answered while this one was tried", keptAnswers)
)

// Answer returns the answer to the command with this token, or nil if it has none.
func (c *Catalog) Answer(token uint64) *pb.Answer {
	for _, answer := range slices.Backward(c.header.Answers) {
		if answer.Token == token {
			return answer
		}
	}
	return nil
}

// applyOnce carries out a batch that has a token. It counts as applied if any of its commands is.
func (c *Catalog) applyOnce(batch *pb.Batch) []error {
	if c.Answer(batch.Token) != nil {
		return slices.Repeat([]error{ErrAnswered}, len(batch.Commands))
	}
	if batch.Since != 0 && c.mayHaveForgotten(batch.Since) {
		return slices.Repeat([]error{ErrForgotten}, len(batch.Commands))
	}
	if refusal := batch.Commands[0].GetRefuse(); refusal != nil {
		c.recordAnswer(&pb.Answer{Token: batch.Token, Refusal: refusal})
		return []error{nil}
	}
	errs := c.applyAll(batch.Commands)
	if slices.Contains(errs, nil) {
		c.recordAnswer(&pb.Answer{Token: batch.Token})
	}
	return errs
}

// mayHaveForgotten reports whether a command that began after this revision may have lost its answer.
func (c *Catalog) mayHaveForgotten(since uint64) bool { return since < c.header.ForgottenRevision }

func (c *Catalog) recordAnswer(answer *pb.Answer) {
	h := c.header
	answer.Revision = h.Revision
	if f := c.followed[answer.Token]; f != nil {
		f.answer = answer
	}
	if h.Answers = append(h.Answers, answer); len(h.Answers) > keptAnswers {
		h.ForgottenRevision, h.Answers = h.Answers[0].Revision, h.Answers[1:]
	}
}
