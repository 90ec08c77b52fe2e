package schedule

import (
	"testing"
	"time"
)

func TestATypicalRateIgnoresAnOutageAndFollowsALastingChange(t *testing.T) {
	var m Meter
	for _, c := range []struct {
		seconds       int
		rate          int64
		mean, typical float64
	}{{200, 10, 10, 10}, {20, 0, 8, 10}, {20, 10, 8, 10}, {60, 20, 14, 20}} {
		for range c.seconds {
			m.Add(time.Second, c.rate)
		}
		mean, _ := m.Rate(100 * time.Second)
		if typical, _ := m.Typical(100 * time.Second); mean != c.mean || typical != c.typical {
			t.Errorf("%+v: the mean is %v, and the typical rate %v", c, mean, typical)
		}
	}
}
