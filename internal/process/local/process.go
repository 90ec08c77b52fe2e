package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A process inherits an exclusive lock on its run file, which the kernel drops when it dies. So the
// pid in a locked run file is that process's, and never a zombie's or a stranger's that reused it.

const (
	pollInterval = 5 * time.Millisecond
	stopGrace    = 10 * time.Second
	pidWidth     = 32 // of a run file
)

// runDescriptor is where a process finds its run file.
const runDescriptor = 3

// KeepLock is for a server to call as it starts. A program that it runs later, such as a credential
// helper, would otherwise hold its lock too, and vouch for its pid after it has died.
func KeepLock() { syscall.CloseOnExec(runDescriptor) }

// Pid returns a process's pid, or zero if it is not running. A paused process is running.
func (c *Cluster) Pid(name string) (int, error) {
	file, err := os.Open(c.runFile(name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// The file is locked but blank for the moment that a start takes.
	for deadline := time.Now().Add(stopGrace); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if free, err := tryLock(file, syscall.LOCK_SH); err != nil || free {
			return 0, err
		}
		text, err := io.ReadAll(io.NewSectionReader(file, 0, pidWidth))
		if err != nil {
			return 0, err
		}
		if pid, _ := strconv.Atoi(strings.TrimSpace(string(text))); pid > 0 {
			return pid, nil
		}
	}
	return 0, fmt.Errorf("%s is running, but %s lacks its pid; stop it by hand", name, file.Name())
}

func tryLock(file *os.File, kind int) (bool, error) {
	err := syscall.Flock(int(file.Fd()), kind|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}

// Start starts a process unless it is running, and does not wait for it to be ready.
func (c *Cluster) Start(name string) error {
	p, err := c.process(name)
	if err != nil {
		return err
	}
	_, err = c.start(p)
	return err
}

func (c *Cluster) start(p Process) (started bool, err error) {
	if err := os.MkdirAll(filepath.Join(c.dir, runDir), 0o700); err != nil {
		return false, err
	}
	run, err := os.OpenFile(c.runFile(p.Name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	defer run.Close()
	for ; ; time.Sleep(pollInterval) {
		if locked, err := tryLock(run, syscall.LOCK_EX); err != nil {
			return false, err
		} else if locked {
			break
		}
		// The lock is the process's, or that of someone who is only looking.
		if pid, err := c.Pid(p.Name); err != nil {
			return false, err
		} else if pid != 0 {
			return false, c.writePid(p.Name, pid)
		}
	}
	// Unlike truncating, this keeps the block that a full disk would not give back.
	if _, err := run.WriteAt([]byte(strings.Repeat(" ", pidWidth)), 0); err != nil {
		return false, err
	}
	log, err := os.OpenFile(c.LogFile(p.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return false, err
	}
	defer log.Close()
	command, err := c.command(p)
	if err != nil {
		return false, err
	}
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{run}
	if err := command.Start(); err != nil {
		return false, fmt.Errorf("start %s: %w", p.Name, err)
	}
	pid := command.Process.Pid
	if _, err = fmt.Fprintln(run, pid); err != nil {
		_ = command.Process.Kill() // Nobody could stop it later.
	}
	go func() { _ = command.Wait() }()
	return true, errors.Join(err, c.writePid(p.Name, pid))
}

func (c *Cluster) writePid(name string, pid int) error {
	text := fmt.Sprintln(pid)
	if present, _ := os.ReadFile(c.pidFile(name)); string(present) == text {
		return nil
	}
	if err := os.WriteFile(c.pidFile(name), []byte(text), 0o644); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil // the file is only for the operator, who needs the cluster to free space
}

func (c *Cluster) command(p Process) (*exec.Cmd, error) {
	binary := c.options.Binary
	if binary == "" {
		var err error
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	command := exec.Command(binary, "serve", p.Role,
		"--cluster", c.credentials(p.Name), "--data", c.DataDir(p.Name),
		"--name", p.Name, "--zone", p.Zone, "--listen", p.Listen, "--advertise", p.Advertise)
	if p.Role == Node {
		// Each Go runtime would otherwise keep threads and caches for every core of the machine.
		// This comes first so that the user's own setting wins.
		command.Env = []string{fmt.Sprint("GOMAXPROCS=", nodeCores(runtime.GOMAXPROCS(0), c.options.Nodes))}
	}
	command.Env = append(command.Env, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.options.Attached {
		dieWithParent(command.SysProcAttr)
	}
	if c.options.Launch != nil {
		c.options.Launch(p, command)
	}
	return command, nil
}

// nodeCores returns how many cores each node may use at once. In a crowd, a second one is never
// free, and waking a thread to look for work on it only costs CPU.
func nodeCores(cores, nodes int) int {
	if nodes > 8*cores {
		return 1
	}
	return min(cores, max(2, 4*cores/nodes))
}

// signal sends signals to a process, if it is running, and returns its pid or zero.
func (c *Cluster) signal(name string, signals ...syscall.Signal) (int, error) {
	if _, err := c.process(name); err != nil {
		return 0, err
	}
	pid, err := c.Pid(name)
	if pid == 0 {
		return 0, err
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return pid, fmt.Errorf("signal %s: %w", name, err)
		}
	}
	return pid, nil
}

// Pause freezes a process, as SIGSTOP does.
func (c *Cluster) Pause(name string) error {
	_, err := c.signal(name, syscall.SIGSTOP)
	return err
}

// Resume wakes a paused process.
func (c *Cluster) Resume(name string) error {
	_, err := c.signal(name, syscall.SIGCONT)
	return err
}

// Kill ends a process as a crash would, and waits until it is gone.
func (c *Cluster) Kill(name string) error {
	return c.end(context.Background(), name, syscall.SIGKILL)
}

// Stop asks a process to end, and kills it after ten seconds or when ctx ends.
func (c *Cluster) Stop(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	if err := c.end(ctx, name, syscall.SIGTERM, syscall.SIGCONT); err == nil || ctx.Err() == nil {
		return err
	}
	return c.Kill(name)
}

func (c *Cluster) end(ctx context.Context, name string, signals ...syscall.Signal) error {
	target, err := c.signal(name, signals...)
	pid := target
	for pause := time.Millisecond; err == nil && pid == target && pid != 0; pause = min(2*pause, 20*pollInterval) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(pause)
		pid, err = c.Pid(name)
	}
	if err != nil || pid != 0 { // Someone has started it again.
		return err
	}
	if err := os.Remove(c.pidFile(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Down stops every process, as Stop does, and keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	// Coordinators go first, so that they do not set about replacing the nodes.
	var errs []error
	for _, processes := range [][]Process{c.Coordinators(), c.Nodes()} {
		var group errgroup.Group
		for _, p := range processes {
			group.Go(func() error { return c.Stop(ctx, p.Name) })
		}
		errs = append(errs, group.Wait())
	}
	return errors.Join(errs...)
}
