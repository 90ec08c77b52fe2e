package objstore

import (
	"context"
	"errors"
	"syscall"
)

type unansweredKey struct{}

// OnUnanswered returns a context under which a [RetryingStore] calls note, perhaps from several goroutines, after each try
// at storing or deleting an object that may still take effect. That can be long after a later try has succeeded.
func OnUnanswered(ctx context.Context, note func(name string)) context.Context {
	return context.WithValue(ctx, unansweredKey{}, note)
}

// noteOutcome takes the outcome of one try at changing an object, and returns it. Only a definite refusal shows that it had no effect.
func noteOutcome(ctx context.Context, name string, err error) error {
	busy, isBusy := errors.AsType[throttledError](err)
	refused := Lasting(err) || isBusy && busy.turnedAway() ||
		errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if note, ok := ctx.Value(unansweredKey{}).(func(string)); ok && err != nil && !refused {
		note(name)
	}
	return err
}
