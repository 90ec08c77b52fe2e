package replication

import "testing"

func TestTheTimeoutFollowsRepeatedFalseAlarms(t *testing.T) {
	const late, restart = deadAfter + 1, -1
	onTime := func(beats int) (gaps []int) {
		for range beats / frameEvery {
			gaps = append(gaps, frameEvery)
		}
		return gaps
	}
	for name, test := range map[string]struct {
		gaps []int
		want int
	}{
		"no alarm":         {onTime(10), deadAfter},
		"one alarm":        {[]int{late}, deadAfter},
		"two alarms":       {[]int{late, 2, late}, 2 * late},
		"two, far apart":   {append(append([]int{late}, onTime(alarmMemory)...), late), deadAfter},
		"ever longer gaps": {[]int{late, late, 2 * late, longestGap}, longestGap},
		"calm again":       {append([]int{late, late}, onTime(alarmMemory)...), deadAfter},
		"an outage":        {[]int{late, late, longestGap + 1}, deadAfter},
		"a restart":        {[]int{late, late, restart}, deadAfter},
	} {
		var s silence
		for _, gap := range test.gaps {
			for range gap {
				s.beat()
			}
			s.end(gap == restart)
		}
		allowed := 0
		for s.beat(); s.heard(); s.beat() {
			allowed++
		}
		if allowed != test.want {
			t.Errorf("after %s, a peer may be silent for %d beats, want %d", name, allowed, test.want)
		}
	}
}
