package node

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/internal/engine"
	"github.com/longshore-db/longshore/internal/process"
)

const reopenPause = time.Second

var errLogCorrupt = errors.New("the log database is corrupt")

// Run serves as a node until ctx ends, and closes cfg.Listener. It outlasts a
// full disk, and starts again with an empty one if its log database is corrupt.
func Run(ctx context.Context, cfg process.Config) error {
	door := openDoor(cfg.Listener)
	defer door.close()
	for {
		err := serve(ctx, cfg, door)
		if !errors.Is(err, errLogCorrupt) && !errors.Is(err, engine.ErrDiskFull) && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		cfg.Log.Error("the node's storage failed; opening it again", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenPause):
		}
	}
}

func serve(ctx context.Context, cfg process.Config, door *door) error {
	n, err := open(ctx, cfg)
	if err != nil {
		return err
	}
	defer n.close()
	stopped := make(chan error, 1)
	n.tasks.Go(func() { stopped <- n.server.Serve(door.listener()) })
	select {
	case <-ctx.Done():
		return nil
	case <-n.engine.Broken():
		return errLogCorrupt
	case err := <-stopped:
		return err
	}
}

// A door lends one listener to one server after another, so that the node keeps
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
