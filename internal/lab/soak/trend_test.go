package soak

import "testing"

func TestOnlyLastingGrowthIsATrend(t *testing.T) {
	var rounds []Round
	for i := range 40 {
		figures := map[string]float64{
			"leak_mb": float64(100 + 2*i), "warming_mb": float64(20 * min(i, 9)), "spike_seconds": 2, "slowing_seconds": float64(10+i) / 10,
		}
		if i == 38 {
			figures["spike_seconds"] = 60
		}
		rounds = append(rounds, Round{Figures: figures})
	}
	trends := Trends(rounds)
	for _, trend := range trends {
		if want := trend.Figure == "warming_mb" || trend.Figure == "spike_seconds"; trend.Flat != want {
			t.Errorf("%+v, want flat to be %v", trend, want)
		}
	}
	if len(trends) != 4 {
		t.Errorf("%d trends for 4 figures", len(trends))
	}
}
