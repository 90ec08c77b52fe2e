package links

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

const (
	// Small buffers let a sender feel the cap soon. They need segments well below loopback's 64 KiB,
	// which also keeps the kernel from growing the buffers at the far end.
	socketBuffer = 64 << 10
	segmentSize  = 16 << 10

	firstBuffer = 2 << 10 // most connections only ever carry small messages

	// answerWait is how long a connection outlasts its caller's end if the host has never answered.
	answerWait = 2 * time.Second
)

func dialOptions(_, _ string, c syscall.RawConn) error {
	return errors.Join(
		setOption(c, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		setOption(c, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		setOption(c, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize))
}

func listenOptions(network, addr string, c syscall.RawConn) error {
	return errors.Join(dialOptions(network, addr, c), setOption(c, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}

func setOption(c syscall.RawConn, level, option, value int) error {
	var setErr error
	err := c.Control(func(fd uintptr) { setErr = unix.SetsockoptInt(int(fd), level, option, value) })
	return errors.Join(err, setErr)
}

// proxy joins each connection of l to a new one to the host.
func (n *Network) proxy(l net.Listener, h Host) {
	for {
		c, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Error("a link cannot accept a connection", "host", h.Listen, "err", err)
			time.Sleep(time.Second)
			continue
		}
		n.wg.Go(func() { n.relay(c.(*conn), n.target(h).Listen) })
	}
}

func (n *Network) relay(caller *conn, target string) {
	ctx, end := context.WithCancel(n.ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	if caller.await(caller.read, 0) != nil {
		return
	}
	dialer := net.Dialer{Control: dialOptions, KeepAlive: -1}
	host, err := dialer.DialContext(ctx, "tcp4", target)
	if err != nil {
		_ = caller.await(caller.write, 0) // even a refusal cannot cross a partition
		return
	}
	context.AfterFunc(ctx, func() { _ = host.Close() })

	// forward copies one direction, and passes on how it ended.
	forward := func(dst io.Writer, src io.Reader, d direction, to, from net.Conn) {
		var err error
		if n.state.queues {
			err = caller.pumpThroughQueue(to, from, d)
		} else {
			err = pump(dst, src, d.path)
		}
		if caller.await(d, 0) != nil || !errors.Is(err, io.EOF) || to.(*net.TCPConn).CloseWrite() != nil {
			_ = caller.await(caller.write, 0)
			end()
		}
	}
	var wg sync.WaitGroup
	answers := &notedConn{Conn: host}
	wg.Go(func() {
		forward(host, caller, caller.read, host, caller.Conn)
		// The kernel accepts connections for a paused host, which never ends them. Each redial would keep two descriptors.
		if !answers.spoke.Load() && parallel.Sleep(ctx, answerWait) && !answers.spoke.Load() {
			end()
		}
	})
	forward(caller, answers, caller.write, caller.Conn, answers)
	wg.Wait()
}

// A notedConn notes whether any read has returned.
type notedConn struct {
	net.Conn
	spoke atomic.Bool
}

func (c *notedConn) Read(p []byte) (int, error) {
	defer c.spoke.Store(true)
	return c.Conn.Read(p)
}

// pump copies until an error or io.EOF, through a buffer that grows to one chunk as it is filled.
func pump(dst io.Writer, src io.Reader, path Path) error {
	buffer := make([]byte, firstBuffer)
	for {
		n, err := src.Read(buffer)
		if err != nil {
			return err
		}
		if _, err := dst.Write(buffer[:n]); err != nil {
			return err
		}
		if chunk := path.chunk(); n == len(buffer) && n < chunk {
			buffer = make([]byte, min(4*n, chunk))
		}
	}
}
