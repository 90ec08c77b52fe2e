package export

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/limits"
)

const (
	firstWindow, widestWindow = 2, 64
	// slowPage is how long a page may take before fewer are read at once. Pages that share a slow
	// link all arrive late, and the output waits for one of them.
	slowPage = 2 * time.Second
)

// A gate decides which parts may read a page now. It goes by the pages that have arrived, since a
// table's listed size is that of its backup. The part that is being printed may always read, and
// the others in the order of the output.
type gate struct {
	mu       sync.Mutex
	printing int   // the number of that part
	held     int64 // bytes of lines that await printing, and those expected of the reads in flight
	expected int64 // of a page: it jumps to a larger one's size, and falls by an eighth
	reading  int
	window   int     // bounds reading
	narrow   bool    // the window stays small, since a page ran out of time
	waiting  []*turn // by part
}

// A turn is leave to read one page.
type turn struct {
	part     int
	granted  chan struct{}
	reserved int64
	began    time.Time
	narrow   bool // the gate was, as the turn began
}

func newGate() *gate { return &gate{window: firstWindow} }

// await returns once a part may read a page, which counts as at least so many bytes. The caller then calls
// arrived, unused or timedOut, unless ctx has ended.
func (g *gate) await(ctx context.Context, part int, least int64) (*turn, error) {
	t := &turn{part: part, reserved: least, granted: make(chan struct{})}
	g.change(func() {
		i, _ := slices.BinarySearchFunc(g.waiting, part, func(t *turn, part int) int { return t.part - part })
		g.waiting = slices.Insert(g.waiting, i, t)
	})
	select {
	case <-t.granted:
		return t, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// arrived ends a turn that brought so many bytes of lines, which are held until printed.
func (g *gate) arrived(t *turn, size int64) {
	g.change(func() {
		g.reading, g.held, g.expected = g.reading-1, g.held-t.reserved+size, max(size, g.expected-g.expected/8)
		if time.Since(t.began) > slowPage {
			g.window = max(g.window/2, 1)
		} else if g.narrow {
			g.window = firstWindow
		} else {
			g.window = min(g.window+1, widestWindow)
		}
	})
}

// unused ends a turn that brought no page.
func (g *gate) unused(t *turn) {
	g.change(func() { g.reading, g.held = g.reading-1, g.held-t.reserved })
}

// timedOut ends a turn whose page ran out of time, and reports whether to ask for it again. Small
// pages may have opened the window to more large ones than the link can carry together.
func (g *gate) timedOut(t *turn) (again bool) {
	g.change(func() { g.narrow, g.window = true, 1 })
	g.unused(t)
	return !t.narrow
}

func (g *gate) printed(size int64) { g.change(func() { g.held -= size }) }

func (g *gate) isPrinting(part int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return part == g.printing
}

// nextPart notes that the output has come to the end of a part.
func (g *gate) nextPart() { g.change(func() { g.printing++ }) }

// change runs f under the lock, and grants the turns that are then due.
func (g *gate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for f(); len(g.waiting) > 0; g.waiting = g.waiting[1:] {
		t := g.waiting[0]
		size := max(t.reserved, g.expected)
		if t.part != g.printing && (g.reading >= g.window || g.held+size > limits.Buffer(readAhead)) {
			return
		}
		t.reserved, t.began, t.narrow = size, time.Now(), g.narrow
		g.reading, g.held = g.reading+1, g.held+t.reserved
		close(t.granted)
	}
}
