package pace

import (
	"testing"
	"time"
)

func TestAWriteWindowKeepsALogBusyAndItsQueueShort(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		rate             float64
		size             int64
		latency, longest time.Duration
	}{
		{2e6, 50e3, ms, 250 * ms},
		{500e6, 1e6, 2 * ms, 120 * ms},
		{50e6, 100, ms, 120 * ms},
		{50e6, 100e3, 300 * ms, 700 * ms},
		{50e6, 16e6, 10 * ms, 2 * time.Second},
	} {
		type pending struct {
			Write
			done time.Time
		}
		var w WriteWindow
		var log []pending
		var committed int64
		var took time.Duration
		began := time.Unix(1e9, 0)
		for now, free := began, began; now.Sub(began) < 10*time.Second; log = log[1:] {
			for w.Open(now) {
				if free.Before(now) {
					free = now
				}
				write := w.Enter(now, c.size)
				free = free.Add(time.Duration(float64(write.bytes) / c.rate * float64(time.Second)))
				log = append(log, pending{write, free.Add(c.latency)})
			}
			now, took = log[0].done, log[0].done.Sub(log[0].began)
			if w.Leave(now, log[0].Write, true); now.Sub(began) > 5*time.Second {
				committed += log[0].bytes
			}
		}
		if used := float64(committed) / c.rate / 5; used < 0.95 || took > c.longest {
			t.Errorf("%+v: writes used %.2f of the rate, and the last took %v", c, used, took)
		}
	}
}
