package process

import (
	"context"
	"fmt"
	"time"
)

const (
	// StopLimit bounds a clean stop. It is under the ten seconds after which `longshore down` and most
	// container runtimes kill a process.
	StopLimit = 7 * time.Second
	// handOverLimit is for handing leaderships to other processes.
	handOverLimit = 5 * time.Second
	// drainLimit is for answering the requests in progress.
	drainLimit = 2 * time.Second
	// closeMargin is kept back from those two steps, for closing connections and storage.
	closeMargin = time.Second
)

// RunUntilStopped returns what run does, or an error once run has outlasted ctx by limit, as it may in a call
// on a hung or full disk. The caller then ends the process, which loses no more than a crash: nothing confirmed.
func RunUntilStopped(ctx context.Context, limit time.Duration, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(limit):
		return fmt.Errorf("ended %v after it was asked to stop, with work still waiting; check its disk and any backup's folder", limit)
	}
}

// BeforeStop runs the steps of a clean stop that wait for other processes. Their contexts end in time
// for this process to close within StopLimit, however slow the others are. drain may be nil.
func (c Config) BeforeStop(handOver, drain func(context.Context)) {
	if !c.CleanStop {
		return
	}
	both, cancel := context.WithTimeout(context.Background(), StopLimit-closeMargin)
	defer cancel()
	run := func(step func(context.Context), limit time.Duration) {
		ctx, cancel := context.WithTimeout(both, limit)
		defer cancel()
		step(ctx)
	}
	run(handOver, handOverLimit)
	if drain != nil {
		run(drain, drainLimit)
	}
}
