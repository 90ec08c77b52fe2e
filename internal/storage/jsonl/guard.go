package jsonl

import (
	"bytes"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

const (
	// atomicWrite is the most that Linux puts into a pipe whole or not at all.
	atomicWrite = 4096
	// A kill can cut a write to a file at the edge of any page, however small the write is. Small ones cost three times as much.
	fileWrite = 1 << 20
	// held is the end of a line: a closing brace and a newline.
	held = 2
	// failure ends output that is known to be a part. A Reader refuses it.
	failure = `{"export_failed":"the lines above are not all of the data"}` + "\n"
)

// A Guard passes lines on so that a part of them does not read as the whole. Until
// [Guard.Finish], what it has written ends inside a record, even if the process is killed.
// Something further on may yet cut the output at a line's end, as a full disk or a broken connection
// does. So output of several lines has [Marks], by which a [Reader] refuses a part of it.
type Guard struct {
	out     io.Writer
	pending []byte
	opened  bool
	ended   tally  // the lines that have ended
	crc     uint32 // of the line that has not
	id      uint16 // from the first line's CRC
	most    int    // bytes in one write
}

// NewGuard returns a Guard of out.
func NewGuard(out io.Writer) *Guard {
	g := &Guard{out: out, most: atomicWrite}
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			g.most = fileWrite
		}
	}
	return g
}

// Write takes any part of the lines.
func (g *Guard) Write(p []byte) (int, error) {
	g.add(p)
	rest := g.pending
	for {
		n := min(g.most, len(rest)-held)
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

// add takes more of the lines, and marks the first once a second has begun.
func (g *Guard) add(p []byte) {
	for part := range bytes.Lines(p) {
		text, ends := bytes.CutSuffix(part, []byte("\n"))
		if g.crc = crc32.Update(g.crc, castagnoli, text); g.ended.lines == 0 {
			g.id = uint16(g.crc)
		}
		if ends {
			g.ended, g.crc = g.ended.plus(tally{1, g.crc}), 0
		}
	}
	if g.pending = append(g.pending, p...); g.opened {
		return
	}
	if end := bytes.IndexByte(g.pending, '\n') + 1; end >= held && end < len(g.pending) {
		g.pending, g.opened = slices.Insert(g.pending, end-held, opening(g.id)...), true
	}
}

// Begun reports whether there is any output to finish.
func (g *Guard) Begun() bool { return len(g.pending) > 0 }

// FinishNone ends output that has no lines and is whole. It writes a tab, since no bytes at all are what a killed program leaves.
func (g *Guard) FinishNone() error {
	_, err := io.WriteString(g.out, "\t")
	return err
}

// Finish ends the output, with a line that a Reader refuses if cause is not nil.
// It returns cause, or else its own error.
func (g *Guard) Finish(cause error) error {
	if cause != nil {
		g.add([]byte(failure))
		_, _ = g.out.Write(g.pending) // it may be the output that failed
		return cause
	}
	if g.opened {
		g.pending = slices.Insert(g.pending, len(g.pending)-held, closing(g.id, g.ended)...)
	}
	_, err := g.out.Write(g.pending)
	return err
}
