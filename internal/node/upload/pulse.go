package upload

import (
	"errors"
	"io"
	"sync/atomic"
)

// hangReports is how many reports in a row may find no sign of life in a copy: a minute's worth, or twice the timeout
// of its uploads if that is more. A request that stalls is given up sooner, so only a system call can take that long.
// Reports are counted, and not time, so that a node which was paused blames nobody.
const hangReports = 240

var errHung = errors.New("a copy hangs in a system call; check the node's disk and its mount of the store")

// A pulse tells a copy that hangs from one that is slow, paused or held to a rate.
type pulse struct {
	beaten atomic.Bool  // since the last look
	paced  atomic.Int32 // writers that wait for their turn
	missed int          // looks in a row that found neither
}

func (p *pulse) beat() { p.beaten.Store(true) }

// during counts all of a wait as life.
func (p *pulse) during(wait func() error) error {
	p.paced.Add(1)
	defer p.paced.Add(-1)
	defer p.beat()
	return wait()
}

// look returns how many looks in a row have found no life. Only one goroutine calls it.
func (p *pulse) look() int {
	if p.missed++; p.paced.Load() > 0 || p.beaten.Swap(false) {
		p.missed = 0
	}
	return p.missed
}

// pulsedBody counts each read of an upload as life.
type pulsedBody struct {
	io.ReadSeeker
	pulse *pulse
}

func (b pulsedBody) Read(p []byte) (int, error) {
	b.pulse.beat()
	return b.ReadSeeker.Read(p)
}
