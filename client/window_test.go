package client

import (
	"testing"
	"time"
)

func TestAWindowFitsItsLink(t *testing.T) {
	var w window
	for _, bytesPerSecond := range []int{20_000, 250_000, 100e6, 2e6} {
		for round := range 10 {
			size := w.size(lanes)
			took := time.Duration(lanes*size) * time.Second / time.Duration(bytesPerSecond)
			if took > DefaultTimeout {
				t.Fatalf("at %d B/s, round %d takes %v", bytesPerSecond, round, took)
			}
			w.note(lanes, size, took, DefaultTimeout)
			w.note(lanes, 10, time.Millisecond, DefaultTimeout)
		}
		if got := w.size(1); got < min(bytesPerSecond, maxWindow) {
			t.Errorf("at %d B/s, the window has only %d bytes", bytesPerSecond, got)
		}
	}
}
