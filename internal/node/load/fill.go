package load

import (
	"errors"
	"io"
	"time"
)

// CountFill returns the body to read of a snapshot for a shard's late replica. Its bytes count as the job's traffic
// between nodes, and are reported as the replica's progress while they arrive.
func (l *Loader) CountFill(shard uint64, body io.Reader) io.Reader {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.replicas[shard]
	if r == nil || !r.sealed() {
		return body
	}
	j := r.job
	var arrived int64
	var reported time.Time
	return readerFunc(func(p []byte) (int, error) {
		n, err := body.Read(p)
		j.fillBytes.Add(int64(n))
		if arrived += int64(n); err != nil && !errors.Is(err, io.EOF) {
			arrived = 0 // the next snapshot starts over
		}
		if err != nil || time.Since(reported) >= reportEvery {
			reported = time.Now()
			l.locked(func() {
				r.arrived = min(arrived, r.shard.GetStoredBytes())
				l.report(r)
			})
		}
		return n, err
	})
}
