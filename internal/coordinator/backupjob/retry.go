package backupjob

import (
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// The rest after a failed step grows to longestRest, or for a job that has ended to longestSweepRest.
	firstRest        = 250 * time.Millisecond
	longestRest      = 4 * time.Second
	longestSweepRest = 5 * time.Minute
	// sweepLimit outlasts an outage or a lapse of credentials, but not a store that has gone or forbids deleting.
	sweepLimit = 24 * time.Hour
)

// Retry returns how long a job rests after so many failed steps in a row, or
// false if it has ended and should give up deleting its objects.
func Retry(job *pb.JobRecord, failures int, now time.Time) (rest time.Duration, again bool) {
	rest = firstRest << min(failures-1, 16)
	if job.State == pb.JobRecord_RUNNING {
		return min(rest, longestRest), true
	}
	return min(rest, longestSweepRest), now.Sub(time.UnixMilli(job.EndedMs)) < sweepLimit
}
