package cli

import (
	"testing"
	"time"
)

func TestMinutesAloneAreNoRetention(t *testing.T) {
	for text, want := range map[string]time.Duration{"6m": 0, "1.5m": 0, "6M": 0, "1y6m": 0, "6m2d": 0, "0h6m": 6 * time.Minute, "2d": 48 * time.Hour} {
		if got, err := parseRetention(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
}
