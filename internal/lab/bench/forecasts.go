package bench

import (
	"context"
	"math"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// forecastOverAllowed is the worst error in a table's expected time, over a fifth of its true wait or 2 s.
	forecastOverAllowed = "forecast_over_allowed"
	forecastInterval    = 2 * time.Second
)

// A forecast is the wait that one listing gave for a restoring table, or zero if it gave none.
type forecast struct {
	table string
	at    time.Time
	wait  time.Duration
}

// collectForecasts lists the tables now and then, until ctx ends.
func (r *run) collectForecasts(ctx context.Context) (forecasts []forecast) {
	for parallel.Sleep(ctx, forecastInterval) {
		at := time.Now()
		for t, err := range r.Client.Tables(ctx) {
			if err == nil && t.State == client.StateRestoring {
				forecasts = append(forecasts, forecast{t.Name, at, t.OpensIn})
			}
		}
	}
	return forecasts
}

// judgeForecasts compares forecasts with the times at which the tables opened.
func judgeForecasts(forecasts []forecast, tables []*api.JobTable) map[string]float64 {
	opened := map[string]time.Time{}
	for _, t := range tables {
		opened[t.Name] = time.UnixMilli(t.OpenedUnixMs)
	}
	var given, within, worst float64
	for _, f := range forecasts {
		if f.wait == 0 {
			continue
		}
		wait := opened[f.table].Sub(f.at).Seconds()
		overAllowed := math.Abs(f.wait.Seconds()-wait) / max(wait/5, 2)
		if given, worst = given+1, max(worst, overAllowed); overAllowed <= 1 {
			within++
		}
	}
	if given == 0 {
		return map[string]float64{}
	}
	return map[string]float64{
		forecastOverAllowed: worst, "forecasts_within_share": within / given, "forecasts_given_share": given / float64(len(forecasts)),
	}
}
