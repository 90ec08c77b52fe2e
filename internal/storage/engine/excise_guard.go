package engine

import (
	"fmt"
	"runtime"
	"strings"
	"time"
)

// To excise part of a table, Pebble seeks to the keys on either side of that part. It takes a failed seek for "no keys",
// and drops that side for good. checkEdges avoids that for damage that is there beforehand, but the excise
// reads again, and may meet a table that is newer than the check. Once such a read has failed, nothing
// can make Pebble give the excise up. So the process ends there, before anything is recorded. At its next
// start the table is whole, and checkEdges sees it. See journal/bugs/failed-read-in-a-cut.md.

const (
	// A read for an excise is worth repeating for a while, although the whole database waits for it.
	exciseRetries    = 30
	exciseRetryPause = 100 * time.Millisecond
)

// calledFromExcise reports whether Pebble has called the caller from one of those seeks. It gives no other sign
// of whose read it is. TestAFailedReadInACutRemovesNothing fails if these names change.
func calledFromExcise() bool {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.HasSuffix(frame.Function, ".determineLeftTableBounds") || strings.HasSuffix(frame.Function, ".determineRightTableBounds") {
			return true
		}
	}
	return false
}

// guardExcise is called with each failure to read a table, and does not return if an excise would take it for "no keys".
func guardExcise(err error) {
	if calledFromExcise() {
		panic(fatalError{fmt.Sprintf("stopping, since a read failed while a table was being divided; no data is lost, so start again: %v", err), err})
	}
}

// readTable makes one read of a table's file.
func readTable(read func() error) error {
	err := read()
	if err == nil || !calledFromExcise() {
		return err
	}
	for range exciseRetries {
		time.Sleep(exciseRetryPause)
		if err = read(); err == nil {
			return nil
		}
	}
	guardExcise(err)
	return err
}
