package whole

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// longest is how much simulated time a scenario may take.
	longest = 2 * time.Hour
	// The clock may stand for so many looks, which are real time apart, while goroutines work.
	looks, lookPause = 120, 5 * time.Second
)

// A watchdog ends a simulation that would never end, and saves its goroutines' stacks.
type watchdog struct {
	dir   string
	ticks atomic.Int64
}

func (d *watchdog) inside() {
	for d.ticks.Add(1) < int64(longest/time.Second) {
		time.Sleep(time.Second)
	}
	d.fail(stacks(), fmt.Sprint("the scenario has not ended in ", longest))
}

var (
	holdsClock = regexp.MustCompile(`(?m)^goroutine \d+ \[[^(\n]*synctest bubble.*(\n.+)*`) // all but those that are "(durable)"
	atMutex    = regexp.MustCompile(`^.*\[sync\.(RW)?Mutex`)
)

func (d *watchdog) outside(ctx context.Context) {
	var last int64
	for stood := 0; ctx.Err() == nil; time.Sleep(lookPause) {
		if now := d.ticks.Load(); now != last {
			last, stood = now, 0
			continue
		}
		all := stacks()
		holders := holdsClock.FindAllString(all, -1)
		working := len(holders) == 0 || slices.ContainsFunc(holders, func(stack string) bool { return !atMutex.MatchString(stack) })
		if stood++; stood > 1 && !working && !SlowDisks {
			d.fail(all, "a wait for a mutex has stopped the clock; only the flags of slowdisks.sh tell that from a deadlock:\n"+holders[0])
		} else if stood > looks {
			d.fail(all, "the simulated clock has stopped for these goroutines:\n"+strings.Join(holders, "\n\n"))
		}
	}
}

func stacks() string {
	buffer := make([]byte, 64<<20)
	return string(buffer[:runtime.Stack(buffer, true)])
}

func (d *watchdog) fail(stacks, why string) {
	fmt.Println(why)
	if err := os.WriteFile(filepath.Join(d.dir, "goroutines.txt"), []byte(stacks), 0o600); err != nil {
		fmt.Println(err)
	}
	os.Exit(1)
}
