package pairs

import "io"

const (
	// atomicWrite is the most that Linux puts into a pipe whole or not at all.
	atomicWrite = 4096
	// held is the end of a line: a closing brace and a newline.
	held = 2
	// failure ends output that is known to be a part. A Reader refuses it.
	failure = `{"export_failed":"the lines above are not all of the data"}` + "\n"
)

// A Guard passes lines on so that a part of them does not read as the whole. Until
// [Guard.Finish], what it has written ends inside a record, even if the process is killed.
type Guard struct {
	out     io.Writer
	pending []byte
}

// NewGuard returns a Guard of out.
func NewGuard(out io.Writer) *Guard { return &Guard{out: out} }

// Write takes any part of the lines.
func (g *Guard) Write(p []byte) (int, error) {
	g.pending = append(g.pending, p...)
	rest := g.pending
	for {
		n := min(atomicWrite, len(rest)-held)
		for n > 0 && (rest[n-1] == '\n' || rest[n] == '\n') {
			n--
		}
		if n <= 0 {
			break
		}
		if _, err := g.out.Write(rest[:n]); err != nil {
			g.pending = nil
			return 0, err
		}
		rest = rest[n:]
	}
	g.pending = append(g.pending[:0], rest...)
	return len(p), nil
}

// Finish ends the output, with a line that a Reader refuses if cause is not nil.
// It returns cause, or else its own error. Output that is empty stays so.
func (g *Guard) Finish(cause error) error {
	if len(g.pending) == 0 {
		return cause
	}
	if cause != nil {
		_, _ = g.out.Write(append(g.pending, failure...)) // it may be the output that failed
		return cause
	}
	_, err := g.out.Write(g.pending)
	return err
}
