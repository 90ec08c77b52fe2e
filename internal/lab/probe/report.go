package probe

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

const reportEvery = 5 * time.Second

// A Tally sums requests up.
type Tally struct {
	Took          []time.Duration
	Failed, Wrong int
	FirstWrong    error
}

// Add counts a request.
func (t *Tally) Add(r Request) {
	t.Took, t.FirstWrong = append(t.Took, r.Took), cmp.Or(t.FirstWrong, r.Wrong)
	if r.Failed != nil {
		t.Failed++
	}
	if r.Wrong != nil {
		t.Wrong++
	}
}

// String gives the counts, and latencies in milliseconds.
func (t *Tally) String() string {
	text := fmt.Sprintf("n=%d failed=%d wrong=%d", len(t.Took), t.Failed, t.Wrong)
	if took := slices.Sorted(slices.Values(t.Took)); len(took) > 0 {
		at := func(percent int) int64 { return took[min(len(took)*percent/100, len(took)-1)].Milliseconds() }
		text += fmt.Sprintf(" p50=%d p99=%d max=%d", at(50), at(99), at(100))
	}
	return text
}

// Report runs the probe until stop ends. It writes a line for each period, which begins with the Unix time of its end, one
// for them all, and one for the last reading. It returns the first wrong answer.
func (p Probe) Report(stop context.Context, store Store, out io.Writer) error {
	var period, all, final Tally
	due := time.Now().Add(reportEvery)
	p.Run(context.WithoutCancel(stop), stop, store, func(r Request, last bool) {
		if last {
			final.Add(r)
			return
		}
		period.Add(r)
		if all.Add(r); time.Now().After(due) {
			_, _ = fmt.Fprintln(out, time.Now().Unix(), &period) // the last write reports a failure
			period, due = Tally{}, time.Now().Add(reportEvery)
		}
	})
	_, err := fmt.Fprintf(out, "all %v\nfinal %v\n", &all, &final)
	return cmp.Or(all.FirstWrong, final.FirstWrong, err)
}
