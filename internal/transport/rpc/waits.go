package rpc

import (
	"context"
	"time"
)

// A WaitObserver is told why a call has to be tried again, and for how long it has been tried.
// If it returns an error, the call ends with that error.
type WaitObserver func(cause error, waited time.Duration) error

type waitObserverKey struct{}

// ObserveWaits returns a context whose calls tell observer about their failed tries.
func ObserveWaits(ctx context.Context, observer WaitObserver) context.Context {
	return context.WithValue(ctx, waitObserverKey{}, observer)
}

// ReportWait tells the context's observer, if it has one, about a failed try of a call. Every loop
// that outlasts an outage calls it, and stops if it returns an error.
func ReportWait(ctx context.Context, cause error, began time.Time) error {
	if observer, ok := ctx.Value(waitObserverKey{}).(WaitObserver); ok {
		return observer(cause, time.Since(began))
	}
	return nil
}
