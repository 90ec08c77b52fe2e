package rpc

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/bounds"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
)

// A middlebox may reset or silence each connection once it has carried so many bytes. New connections then work, so the route
// does not stay suspect. But a member also resets connections, as when it refuses an upload, and falls silent when it is busy.
// So such ends only start a test, which sends as much as the lesser of those connections carried.

const (
	cutsPerTest = 2
	// A test sends testMargin more than that. Connections that carry over mostTested can deliver any message.
	testMargin, mostTested = 64 << 10, 3 * MaxMessage
	// silence is how long a connection must have been stuck when it is closed, and how long a test waits for an echo.
	silence = ticksToQuit * watchTick
	// testPause follows each test.
	testPause = 10 * time.Second
)

var errPathCuts = errors.New("the path resets or silences connections that have carried much data")

// cuts is what a link knows of how its direct connections ended. The link's lock guards it.
type cuts struct {
	carried []int64 // by the latest ones that were cut
	testing bool
	proven  bool // the direct path has failed its last test
}

// wear is what one connection has been through.
type wear struct {
	sent, received atomic.Int64
	moved          atomic.Int64 // when it last showed progress, in Unix nanoseconds
	reset          atomic.Bool
}

// note takes the result of a read or write. gRPC goes on writing its probes to a dead connection, so its writes show no progress.
func (w *wear) note(total *atomic.Int64, n int, err error, progress bool) {
	total.Add(int64(n))
	if n > 0 && progress {
		w.moved.Store(time.Now().UnixNano())
	}
	if err != nil && errors.Is(err, syscall.ECONNRESET) {
		w.reset.Store(true)
	}
}

// wasCut reports whether a connection that is being closed was reset or stuck. One that was merely idle has been quiet for longer.
func (w *wear) wasCut() bool {
	quiet := time.Since(time.Unix(0, w.moved.Load()))
	return w.reset.Load() || quiet >= silence && quiet < idleTimeout/2
}

// noteEndLocked counts a direct connection that was cut, and starts a test once there are enough.
func (l *link) noteEndLocked(c *trackedConn) {
	carried := max(c.wear.sent.Load(), c.wear.received.Load())
	if c.via != "" || !c.wear.wasCut() || carried > mostTested || l.pool.ctx.Err() != nil {
		return
	}
	latest := append(l.cuts.carried, carried)
	l.cuts.carried = latest[max(len(latest)-cutsPerTest, 0):]
	if len(l.cuts.carried) == cutsPerTest && !l.cuts.testing {
		go l.relayWhilePathCuts(slices.Min(l.cuts.carried) + testMargin)
		l.cuts = cuts{testing: true}
	}
}

// relayWhilePathCuts leaves the direct path for as long as it cannot carry size bytes, and a relay can.
func (l *link) relayWhilePathCuts(size int64) {
	via, member := l.relayThatCarries(size)
	if via != "" {
		l.leaveDirect(via, member)
	}
	for parallel.Sleep(l.pool.ctx, testPause) && l.avoidsDirect() {
		if passed, _ := l.carry("", size); passed >= size {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts.testing, l.cuts.proven = false, false
}

// relayThatCarries returns a relay that has carried size bytes, between two direct connections that were each cut at about the
// same count. A member that is busy or stopping does neither. It returns "" if there is none, or no need for one.
func (l *link) relayThatCarries(size int64) (via string, _ Member) {
	done, err := l.pool.tests.take(l.pool.ctx, false)
	if err != nil {
		return "", Member{}
	}
	costly := !l.isSuspect()
	defer done(costly)
	if !costly {
		return "", Member{}
	}
	first, _ := l.carry("", size)
	if first < 0 || first >= size {
		return "", Member{}
	}
	candidates, request := l.pool.relayCandidates(l, true)
	for _, via := range candidates {
		ctx, cancel := context.WithTimeout(l.pool.ctx, checkTimeouts.First)
		err := l.pool.askToRelay(ctx, via, request)
		cancel()
		if err != nil {
			continue
		}
		relayed, member := l.carry(via, size)
		if relayed < size {
			continue
		}
		if again, _ := l.carry("", size); again >= 0 && again < size && max(first, again) <= 2*min(first, again)+testMargin/4 {
			return via, member
		}
		break
	}
	return "", Member{}
}

// leaveDirect makes a relay the link's route, and closes the direct connections, which would be cut in their turn.
func (l *link) leaveDirect(via string, member Member) {
	l.mu.Lock()
	l.suspect, l.cuts.proven = true, true
	l.mu.Unlock()
	l.works(via, member)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeLocked(slices.DeleteFunc(l.openLocked(), func(c *trackedConn) bool { return c.via != "" })...)
}

// carry echoes size bytes over a connection of its own, and returns how many came back before it failed. The echoes grow slowly. It
// returns -1 if the member answers nothing, or one echo slowly: a full link silences connections too, and the test would add to that.
func (l *link) carry(via string, size int64) (passed int64, member Member) {
	p := l.pool
	ctx, cancel := context.WithTimeout(p.ctx, checkTimeouts.First)
	defer cancel()
	raw, err := p.dialRaw(ctx, l.addr, via)
	if err != nil {
		return -1, member
	}
	conn, member, err := p.open(ctx, l.addr, raw, &rpcpb.Opening{Use: rpcpb.Opening_GRPC})
	if err != nil {
		return -1, member
	}
	defer closeAtOnce(conn)
	if p.checkMember(l.addr, member) != nil || p.checkFoldersCluster(ctx, l.addr, member.welcome) != nil {
		return -1, member
	}
	unused := make(chan net.Conn, 1)
	unused <- conn
	close(unused)
	channel := newChannel(func(context.Context, string) (net.Conn, error) {
		if conn, ok := <-unused; ok {
			return conn, nil
		}
		return nil, net.ErrClosed
	})
	defer channel.Close()

	for next := int64(0); passed < size; next = min(max(passed/4, longRequest), bounds.MaxEcho) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(p.ctx, silence)
		_, err := rpcpb.NewPathsClient(channel).Echo(ctx, &rpcpb.Padding{Padding: make([]byte, next)})
		cancel()
		if err != nil && next > 0 {
			break
		}
		if err != nil || time.Since(began) > watchTick {
			return -1, member
		}
		passed += next
	}
	return passed, member
}

func (l *link) avoidsDirect() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.avoidsDirectLocked() && len(l.conns) > 0
}

// avoidsDirectLocked reports whether the direct path has failed that test, and its relay still works. Without a relay, small
// calls still get through there.
func (l *link) avoidsDirectLocked() bool {
	return l.via != "" && !l.suspect && l.cuts.proven
}
