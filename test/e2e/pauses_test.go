package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
)

// These tests stop real processes with SIGSTOP. Unlike on a simulated clock, their timers stand still too.

// pause stops processes until resume is called.
func (o *operator) pause(names ...string) (resume func()) {
	o.Helper()
	for _, name := range names {
		o.must(o.processes().Pause(name))
	}
	return func() {
		for _, name := range names {
			o.must(o.processes().Resume(name))
		}
	}
}

// The woken leader finds a get and a put in its socket, from clients that know of no other leader.
func TestALeaderThatWakesFromAPauseGivesNoOldValueAndLosesNoWrite(t *testing.T) {
	o := newOperator(t)
	o.upWithValue("old")
	want := contents{"t": {"key": "old"}}
	for round, withCoordinator := range []bool{false, true} {
		reader, writer, value := o.client(), o.client(), fmt.Sprint("new ", round)
		_, err := reader.Get(o.ctx, "t", []byte("key"))
		o.must(err)
		o.must(writer.Put(o.ctx, "t", []byte("key"), []byte("old")))
		var sleepers []string
		o.eventually(func() error {
			sleepers = []string{o.shards()[0].Leader}
			return unless(sleepers[0] != "", "the shard has no leader")
		})
		if withCoordinator {
			sleepers = append(sleepers, o.leadingCoordinator())
		}
		resume := o.pause(sleepers...)
		o.eventually(func() error { return o.client().Put(o.ctx, "t", []byte("key"), []byte(value)) })

		read, written := make(chan error, 1), make(chan error, 1)
		go func() {
			got, err := reader.Get(o.ctx, "t", []byte("key"))
			read <- unless(string(got) == value, "a get gave %q and %v, after %q was confirmed", got, err, value)
		}()
		go func() { written <- writer.Put(o.ctx, "t", []byte(value), []byte("queued")) }()
		time.Sleep(50 * time.Millisecond)
		resume()
		o.must(<-read)
		if err := <-written; err != nil {
			o.must(unless(errors.Is(err, client.ErrOutcomeUnknown), "a put: %v", err))
			o.eventually(func() error { return writer.Put(o.ctx, "t", []byte(value), []byte("queued")) })
		}
		want["t"]["key"], want["t"][value] = value, "queued"
		o.awaitWhole()
		o.checkData(want)
	}
}

// Every process finds that its peers have been silent for long, as when a host of virtual machines stands still.
func TestARestoreOutlastsAPauseOfEveryProcess(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(4)
	restore := o.startHeld(s)
	var all []string
	for _, p := range o.processes().Processes() {
		all = append(all, p.Name)
	}
	resume := o.pause(all...)
	time.Sleep(12 * time.Second)
	resume()
	o.finishHeld()
	o.succeeds(restore)
	o.awaitWhole()
	o.checkData(s.contents)
}

// A service manager sends SIGTERM to a process that hangs, which takes it as it wakes, with its lead long gone.
func TestAPausedLeaderStopsCleanlyAsItWakes(t *testing.T) {
	o := newOperator(t)
	o.upWithValue("old")
	sleepers := []string{o.shards()[0].Leader, o.leadingCoordinator()}
	resume := o.pause(sleepers...)
	o.eventually(func() error { return o.client().Put(o.ctx, "t", []byte("key"), []byte("new")) })
	for _, name := range sleepers {
		pid, err := o.processes().Pid(name)
		o.must(errors.Join(err, unless(pid > 0, "%s does not run", name)))
		o.must(syscall.Kill(pid, syscall.SIGTERM))
	}
	resume()
	for _, name := range sleepers {
		o.eventually(func() error {
			pid, err := o.processes().Pid(name)
			return errors.Join(err, unless(pid == 0, "%s still runs", name))
		})
	}
	o.up(3)
	o.awaitWhole()
	o.checkData(contents{"t": {"key": "new"}})
}
