package bench

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// Bursts have exponential lengths with the mean meanBurst, cut off at longestBurst.
	meanBurst    = 30 * time.Millisecond
	longestBurst = 5 * meanBurst
	debtInterval = 2 * time.Millisecond

	highestPriority = "-20"
)

// Contender takes part of a node's core in bursts, as a small virtual machine's network stack and hypervisor do.
type Contender struct {
	Node  int     // the id of the node's process
	Share float64 // of the core
	// Rate is the bytes a second that the node writes when the whole Share is taken. If it is zero, that is always taken.
	Rate int64
}

// Run runs up a debt of processor time and pays it in bursts, until its input or the node ends.
func (c Contender) Run(input io.Reader) error {
	node, err := procfs.NewProc(c.Node)
	if err != nil {
		return err
	}
	var ended atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, input) // an error ends it too
		ended.Store(true)
	}()
	var paid, burst time.Duration
	first, err := node.IO()
	for began := time.Now(); err == nil && !ended.Load(); time.Sleep(debtInterval) {
		var now procfs.ProcIO
		if now, err = node.IO(); err != nil {
			break
		}
		atFullRate := time.Since(began).Seconds()
		if c.Rate > 0 {
			atFullRate = float64(now.WChar-first.WChar) / float64(c.Rate)
		}
		if seconds(c.Share*atFullRate) >= paid+burst {
			spin(burst)
			time.Sleep(burst/4 - debtInterval) // so that bursts do not join up
			paid, burst = paid+burst, min(seconds(rand.ExpFloat64()*meanBurst.Seconds()), longestBurst)
		}
	}
	return err
}

// spin keeps the processor busy for d.
func spin(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		continue
	}
}

// contested calls f while a Contender with the given rate runs on each node's core, if the scenario has them.
func (r *run) contested(rate int64, f func() error) (err error) {
	if r.scenario.Contested == 0 {
		return f()
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for i, node := range r.Cluster.Nodes() {
		pid, pidErr := r.Cluster.Pid(node.Name)
		command := exec.Command("nice", "-n", highestPriority, executable, "lab", "contend",
			fmt.Sprint("--node=", pid), fmt.Sprint("--share=", r.scenario.Contested), fmt.Sprint("--rate=", rate))
		command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
		r.pin(i, command)
		input, inputErr := command.StdinPipe()
		if err := errors.Join(pidErr, inputErr, command.Start()); err != nil {
			return fmt.Errorf("contest a node's core: %w", err)
		}
		defer func() { err = errors.Join(err, input.Close(), command.Wait()) }()
		// Most kernels share a core among sessions first, and nice counts only within one.
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", command.Process.Pid), []byte(highestPriority), 0); err != nil && !os.IsNotExist(err) {
			return fmt.Errorf("contest a node's core, which needs root: %w", err)
		}
	}
	return f()
}
