package parallel

import "time"

// Backoff is a deadline or pause that doubles with each try, from First up to Most. A fixed
// deadline fails for ever once something ordinary beneath it takes longer, such as a resolver
// passing over a name server that is down.
type Backoff struct{ First, Most time.Duration }

// After returns the time to allow after so many earlier tries.
func (p Backoff) After(tries int) time.Duration {
	d := p.First
	for ; tries > 0 && d < p.Most; tries-- {
		d *= 2
	}
	return min(d, p.Most)
}
