package rpc

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// A pausedConn neither sends nor delivers anything while its lock is held.
type pausedConn struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pause.RLock()
	defer c.pause.RUnlock()
	return n, err
}

func (c pausedConn) Write(p []byte) (int, error) {
	c.pause.RLock()
	defer c.pause.RUnlock()
	return c.Conn.Write(p)
}

func TestADrainAnswersAWriteThatArrivesLate(t *testing.T) {
	s := newLimitedServer(t)
	s.hearLimit = time.Hour
	var pause sync.RWMutex
	slow := NewPool(s.folders.Client, func(ctx context.Context, network, to string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, to)
		return pausedConn{conn, &pause}, err
	})
	defer slow.Close()
	conn := slow.link(s.addr).unchecked() // so that nothing but the server ends the call
	if _, err := api.NewKVClient(conn).Put(t.Context(), &api.PutRequest{}); err != nil {
		t.Fatal(err)
	}
	// This stream never ends, like those between nodes, and must not hold the drain up.
	pool := NewPool(s.folders.Node, nil)
	defer pool.Close()
	stream, err := grpc_health_v1.NewHealthClient(pool.Conn(s.addr)).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}

	pause.Lock()
	put, err := conn.NewStream(t.Context(), &grpc.StreamDesc{}, api.KV_Put_FullMethodName)
	if err == nil {
		err = put.SendMsg(&api.PutRequest{}) // which only queues it
	}
	if err != nil {
		pause.Unlock()
		t.Fatal(err)
	}
	var closed atomic.Bool
	go func() {
		s.Drain(t.Context())
		s.Close()
		closed.Store(true)
	}()
	time.Sleep(5 * drainQuiet) // the path's delay
	pause.Unlock()
	if err := put.RecvMsg(new(api.PutResponse)); err != nil {
		t.Errorf("the put gave %v", err)
	}
	s.await("the drain ends", closed.Load)
}

func TestAPausedCallerHoldsADrainUpOnlyBriefly(t *testing.T) {
	folder := trusttest.Folders(t).Node
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(folder, slog.New(slog.DiscardHandler))
		defer s.Close()
		s.takingCalls.Add(1)
		began := time.Now()
		s.Drain(t.Context())
		if waited := time.Since(began); waited < hearLimit || waited > hearLimit+2*drainQuiet {
			t.Errorf("the drain took %v", waited)
		}
	})
}

type discardingConn struct{ net.Conn }

func (discardingConn) Write(p []byte) (int, error) { return len(p), nil }

func TestTheLastGoAwayIsFoundHoweverWritesAreCut(t *testing.T) {
	frame := func(kind byte, payload []byte) []byte {
		return append([]byte{byte(len(payload) >> 16), byte(len(payload) >> 8), byte(len(payload)), kind, 0, 0, 0, 0, 0}, payload...)
	}
	goAway := frame(goAwayFrame, make([]byte, 8))
	before := slices.Concat(frame(0, nil), goAway, frame(0, slices.Repeat(goAway, 4000)), frame(0, nil))
	for size := 1; size < 2*len(before); size += 1 + size/8 {
		found := false
		c := &drainedConn{Conn: discardingConn{}, drained: func() { found = true }}
		for i, frames := range [][]byte{before, goAway} {
			for part := range slices.Chunk(frames, size) {
				_, _ = c.Write(part) // it never fails
			}
			if found != (i == 1) {
				t.Fatalf("in writes of %d bytes, found is %t after GOAWAY %d", size, found, i+1)
			}
		}
	}
}
