package process

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

const reopenPause = time.Second

// ErrLogCorrupt ends a run whose disk must be judged again, by opening it.
var ErrLogCorrupt = errors.New("the log database is corrupt or unreadable")

// ErrDismissed ends a run that may no longer take part, such as one that a copy of the process has superseded.
// The next run starts like any restarted process: it waits to be admitted, and then recovers.
var ErrDismissed = errors.New("this run is no longer part of the cluster")

// ErrRestart ends a run that has changed its disk for the next one, which starts at once.
var ErrRestart = errors.New("this run must make way for another")

// Run calls serve until ctx ends, and closes cfg.Listener. It calls it again after ErrDismissed or ErrRestart, and after a full disk, a lack
// of descriptors or a corrupt or unreadable log database, found at the start or later, so that none of them needs an operator.
func Run(ctx context.Context, cfg Config, serve func(context.Context, Config) error) error {
	door := openDoor(cfg.Listener)
	defer door.close()
	aborted, abort := context.WithCancelCause(context.Background())
	defer abort(nil)
	for cfg.Abort = abort; ; {
		cfg.Listener = door.listener()
		ended := make(chan error, 1)
		go func() { ended <- serve(ctx, cfg) }()
		var err error
		select {
		case err = <-ended:
		case <-aborted.Done():
			return context.Cause(aborted)
		}
		corrupt := errors.Is(err, ErrLogCorrupt) || pebble.IsCorruptionError(err)
		switch {
		case errors.Is(err, ErrRestart):
			cfg.Log.Info("starting again", "reason", err)
			continue
		case errors.Is(err, ErrDismissed):
			cfg.Log.Error("starting again", "error", err)
		case errors.Is(err, engine.ErrUnreadable):
			cfg.giveUpIfSpared(ctx, err)
		case corrupt || errors.Is(err, engine.ErrDiskFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE):
			cfg.Log.Error("the storage failed; opening it again", "error", err)
		default:
			return err
		}
		if !parallel.Sleep(ctx, reopenPause) {
			return nil
		}
	}
}

// A door lends one listener to one server after another, so that the process keeps
// its port while it reopens its storage.
type door struct {
	net.Listener
	arrivals chan arrival
	closed   chan struct{}
	accepts  sync.WaitGroup
}

type arrival struct {
	conn net.Conn
	err  error
}

func openDoor(l net.Listener) *door {
	d := &door{Listener: l, arrivals: make(chan arrival), closed: make(chan struct{})}
	d.accepts.Go(func() {
		for {
			conn, err := l.Accept()
			select {
			case d.arrivals <- arrival{conn, err}:
			case <-d.closed:
				if err == nil {
					conn.Close()
				}
				return
			}
		}
	})
	return d
}

func (d *door) close() {
	close(d.closed)
	d.Close()
	d.accepts.Wait()
}

func (d *door) listener() net.Listener {
	l := &lentListener{door: d}
	l.open, l.end = context.WithCancel(context.Background())
	return l
}

type lentListener struct {
	*door
	open context.Context
	end  context.CancelFunc
}

func (l *lentListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *lentListener) Close() error {
	l.end()
	return nil
}
