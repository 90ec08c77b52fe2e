package chaos

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/races"
)

// raceCommands is Run for Options.Commands.
func raceCommands(ctx context.Context, o Options, dir string) (r Result, err error) {
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return Result{}, err
		}
	}
	began := time.Now()
	tally, failures, err := races.Run(ctx, races.Options{Seed: o.Seed, Duration: o.Duration, Dir: dir, Binary: o.Binary})
	if ctx.Err() != nil {
		return Result{}, errors.Join(ctx.Err(), os.RemoveAll(dir))
	}
	r = Result{Seed: o.Seed, Seconds: time.Since(began).Seconds(), Commands: &tally, Violations: []history.Violation{}}
	if r.Faults = tally.Faults; err != nil {
		r.Violations = append(r.Violations, history.Violation{Promise: "run", Text: err.Error()})
	}
	for _, text := range failures {
		r.Violations = append(r.Violations, history.Violation{Promise: "commands", Text: text})
	}
	if r.Passed = len(r.Violations) == 0; r.Passed && !o.Keep {
		return r, os.RemoveAll(dir)
	}
	r.Dir = dir
	return r, nil
}
