package whole

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	port     = 7400
	diskSize = 64 << 30
)

// A Machine runs one node or coordinator. Its methods are safe for concurrent use.
//
// While the process runs, its disk is in memory. While it does not, the disk is the real folder Data,
// which a test may copy, damage, replace or remove.
type Machine struct {
	*Host
	Name, Role, Zone string
	Data, LogFile    string
	Credentials      string // the process's cluster folder
	// Configure, if set, may change the settings of each start.
	Configure func(*process.Config)
	// Context, if set, is the root of the contexts of each start.
	Context context.Context

	cluster    *Cluster
	rebooted   atomic.Bool // or given another disk
	rolledBack atomic.Bool

	mu           sync.Mutex
	changed      sync.Cond
	life         *life  // nil while no process runs
	powerOn      func() // set while the power is off
	resume       func() // set while the process is paused
	boots        int
	size, others int64
	syncDelay    time.Duration
	crash        *crash
	frozen       int // how many faults keep the disk from answering
}

// A life is one run of a process. Once it is over, its goroutines wind down with no effect on the world.
type life struct {
	program *Program
	disk    *memdisk.FS
	log     *os.File
	stop    context.CancelFunc // as SIGTERM does
	over    chan struct{}
}

// Address returns where the process listens.
func (m *Machine) Address() string { return fmt.Sprint(m.IP, ":", port) }

func (m *Machine) String() string { return m.Name }

// Running reports whether the process runs, even if it is paused.
func (m *Machine) Running() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.life != nil
}

// Start starts the process on what Data holds, unless it runs.
func (m *Machine) Start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life != nil {
		return
	}
	l := &life{program: m.NewProgram(), disk: memdisk.New(m.size), over: make(chan struct{})}
	l.disk.Resize(m.size, m.others)
	l.disk.Boot = fmt.Sprint(m.IP, " ", m.boots)
	l.disk.Before = func(sync bool) { m.awaitDisk(l, sync) }
	folder, err := trust.Load(m.Credentials)
	if err == nil {
		l.log, err = os.OpenFile(m.LogFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	if err := errors.Join(err, l.disk.Load(m.Data), os.RemoveAll(m.Data)); err != nil {
		m.cluster.Errorf("start %s: %v", m, err)
		return
	}
	config := process.Config{
		Name: m.Name, Data: m.Data, Advertise: m.Address(), Zone: m.Zone, Folder: folder, CleanStop: true,
		Listener: l.program.Listen(port), Dial: l.program.Dial, FS: l.disk, Log: newLog(l.log).With("process", m.Name),
	}
	if m.Configure != nil {
		m.Configure(&config)
	}
	if m.powerOn != nil {
		m.powerOn()
	}
	var ctx context.Context
	ctx, l.stop = context.WithCancel(cmp.Or(m.Context, context.Background()))
	m.life, m.powerOn = l, nil
	go m.serve(ctx, l, config)
}

func newLog(to io.Writer) *slog.Logger {
	return slog.New(slog.NewJSONHandler(to, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// serve does what `longshore serve` does once it has a configuration.
func (m *Machine) serve(ctx context.Context, l *life, config process.Config) {
	run := node.Run
	if m.Role == local.Coordinator {
		run = coordinator.Run
	}
	config.Log.Info("starting")
	err := process.RunUntilStopped(ctx, process.StopLimit, func() error { return run(ctx, config) })
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	if err != nil {
		_, _ = fmt.Fprintln(l.log, "longshore:", err) // the log of a killed process is closed
	} else {
		config.Log.Info("stopped")
	}
	if unasked := ctx.Err() == nil; m.end(l, memdisk.Loss{}) && unasked {
		m.cluster.Exited(m, err)
	}
}

// end ends a life, or the present one if l is nil, and reports whether that was still going on.
func (m *Machine) end(l *life, loss memdisk.Loss) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life == nil || l != nil && l != m.life {
		return false
	}
	m.endLocked(loss)
	return true
}

func (m *Machine) endLocked(loss memdisk.Loss) {
	l := m.life
	m.life = nil
	unplugged := loss != memdisk.Loss{}
	if unplugged {
		m.powerOn, m.boots = m.Silence(), m.boots+1
		m.rebooted.Store(true)
	}
	// The network goes first, so that nothing is confirmed which the saved disk lacks.
	l.program.end(unplugged)
	if err := errors.Join(l.log.Close(), l.disk.Save(m.Data, m.Data, loss)); err != nil {
		m.cluster.Errorf("stop %s: %v", m, err)
	}
	l.stop()
	m.unpause()
	m.changed.Broadcast()
	close(l.over)
}

// Kill ends the process as kill -9 does. Its connections close, and its disk keeps all that was written.
func (m *Machine) Kill() { m.end(nil, memdisk.Loss{}) }

// CutPower silences the machine until its next start. Its disk loses all that was not synced.
func (m *Machine) CutPower() { m.end(nil, memdisk.PowerCut) }

// Stop ends the process as SIGTERM does, and waits for that.
func (m *Machine) Stop() {
	m.mu.Lock()
	l := m.life
	m.unpause()
	m.mu.Unlock()
	if l != nil {
		l.stop()
		<-l.over
	}
}

// Pause holds up all that the process sends and is sent, until Resume. Unlike SIGSTOP, it leaves the process's timers running.
func (m *Machine) Pause() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life != nil && m.resume == nil {
		m.resume = m.Silence()
	}
}

// Resume ends a pause.
func (m *Machine) Resume() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unpause()
}

func (m *Machine) unpause() {
	if m.resume != nil {
		m.resume()
		m.resume = nil
	}
}
