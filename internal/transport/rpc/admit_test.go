package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

const largeValue = 8 << 20 // two fit in the least budget

// holdingKV keeps each large Put until released, and answers a Get of "large" with a large value.
type holdingKV struct {
	api.UnimplementedKVServer
	held, reads atomic.Int32
	release     chan struct{}
}

func (kv *holdingKV) Put(ctx context.Context, request *api.PutRequest) (*api.PutResponse, error) {
	if len(request.Value) == largeValue {
		kv.held.Add(1)
		select {
		case <-kv.release:
		case <-ctx.Done():
		}
	}
	return &api.PutResponse{}, nil
}

func (kv *holdingKV) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	if string(request.Key) == "waits" {
		kv.held.Add(1)
		<-ctx.Done()
	}
	reply := new(api.GetResponse)
	return reply, WithRoomForReply(ctx, func() error {
		if string(request.Key) == "large" {
			kv.reads.Add(1)
			reply.Value = make([]byte, largeValue)
		}
		return nil
	})
}

type limitedServer struct {
	*Server
	t       *testing.T
	folders trusttest.Set
	addr    string
	kv      *holdingKV
	closed  atomic.Int32 // see getLargeAgain
}

// newLimitedServer starts a server with the least budget and 64 descriptors, which has served a small read.
func newLimitedServer(t *testing.T) *limitedServer {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &limitedServer{t: t, folders: trusttest.Folders(t), addr: listener.Addr().String(), kv: &holdingKV{release: make(chan struct{})}}
	s.Server = NewServer(s.folders.Node, slog.New(slog.DiscardHandler))
	s.fromClients, s.fromNodes = newBudget(0), newBudget(0)
	s.slots.descriptors = func() int { return 64 }
	api.RegisterKVServer(s, s.kv)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(s.Close)
	if _, err := s.client(s.folders.Node, nil).Get(t.Context(), &api.GetRequest{Table: "small"}); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *limitedServer) client(folder *trust.Folder, dial DialFunc) api.KVClient {
	pool := NewPool(folder, dial)
	s.t.Cleanup(pool.Close)
	return api.NewKVClient(pool.Conn(s.addr))
}

// plainClient is like another language's: it has none of a Pool's additions.
func (s *limitedServer) plainClient(dial func(context.Context, string) (net.Conn, error)) api.KVClient {
	conn, err := grpc.NewClient("passthrough:///"+s.addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(s.folders.Client.ClientTLS())),
		grpc.WithContextDialer(dial), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessage)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = conn.Close() })
	return api.NewKVClient(conn)
}

func (s *limitedServer) await(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.t.Fatalf("it never came about that %s", what)
		}
	}
}

func (s *limitedServer) awaitEmptyBudget() {
	b := s.fromClients
	s.await("the budget is whole again", func() bool { return b.working.TryAcquire(b.limit) })
	s.await("nothing is on its way", func() bool { return b.moving.TryAcquire(2 * b.limit) })
	s.await("every call has ended", func() bool { return b.calls.TryAcquire(b.limit / allowance) })
}

func TestWritesPastTheBudgetAreRefusedWhileOthersGoOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newLimitedServer(t)
	ours := s.client(s.folders.Client, nil)
	plain := s.plainClient(nil)

	large := &api.PutRequest{Value: make([]byte, largeValue)}
	var writers sync.WaitGroup
	var refused atomic.Int32
	write := func(kv api.KVClient) {
		writers.Go(func() {
			if _, err := kv.Put(t.Context(), large); api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE {
				refused.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	write(ours)
	write(ours)
	s.await("two writes are held", func() bool { return s.kv.held.Load() == 2 })
	for range 4 {
		write(ours)
		write(plain)
	}
	if _, err := ours.Put(t.Context(), &api.PutRequest{Value: []byte("small")}); err != nil {
		t.Errorf("a small write: %v", err)
	}
	s.await("the rest are refused or held", func() bool { return refused.Load()+s.kv.held.Load() == 10 })
	if held := s.kv.held.Load(); held != 2 {
		t.Errorf("%d large writes were worked on at once", held)
	}
	write(s.client(s.folders.Node, nil))
	s.await("a forwarded write is admitted", func() bool { return s.kv.held.Load() == 3 })
	close(s.kv.release)
	writers.Wait()
	s.awaitEmptyBudget()
}

func TestIdleSocketsAreClosedAndLockNobodyOut(t *testing.T) {
	s := newLimitedServer(t)
	var idle []net.Conn
	for range 32 {
		conn, err := net.Dial("tcp", s.addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	for _, conn := range idle[:32-64/strangerShare] {
		_ = conn.SetDeadline(time.Now().Add(handshakeTimeout / 2))
		if _, err := io.Copy(new(bytes.Buffer), conn); err != nil {
			t.Fatalf("an idle socket past the share was kept: %v", err)
		}
	}
	if _, err := s.client(s.folders.Client, nil).Get(t.Context(), &api.GetRequest{}); err != nil {
		t.Error(err)
	}
}

func TestClientsCannotTakeTheConnectionsOfOthers(t *testing.T) {
	s := newLimitedServer(t)
	var pools []*Pool
	get := func(folder *trust.Folder) error {
		pool := NewPool(folder, nil)
		pools = append(pools, pool)
		t.Cleanup(pool.Close)
		_, err := api.NewKVClient(pool.Conn(s.addr)).Get(t.Context(), &api.GetRequest{})
		if err != nil {
			pool.Close() // or it would connect again by itself, and take the slot that is freed below
		}
		return err
	}
	for range 64 / clientShare {
		if err := get(s.folders.Client); err != nil {
			t.Fatal(err)
		}
	}
	if err := get(s.folders.Client); err == nil || !strings.Contains(err.Error(), errTooManyConnections.Error()) {
		t.Errorf("one client too many: %v", err)
	}
	if err := errors.Join(get(s.folders.Operator), get(s.folders.Node)); err != nil {
		t.Error(err)
	}
	pools[0].Close()
	s.await("the freed slot is used", func() bool { return get(s.folders.Client) == nil })
}

func TestOneClientLeavesConnectionsForAnother(t *testing.T) {
	s := newLimitedServer(t)
	for range 64 / clientShare {
		_, _ = s.client(s.folders.Client, nil).Get(t.Context(), &api.GetRequest{}) // a quota would refuse some
	}
	other := s.folders.Issue(t, trust.Holder{Role: trust.Client, Name: "other"}, time.Hour)
	_, err := s.client(other, nil).Get(t.Context(), &api.GetRequest{})
	knownbug.Expect(t, "One client can take the connections and budgets that all clients share", "too many connections", err)
}

// The request is never sent, so a server that read it first would not answer.
func TestACallerIsCheckedBeforeItsRequestIsRead(t *testing.T) {
	s := newLimitedServer(t)
	pool := NewPool(s.folders.Issue(t, trust.Holder{Role: trust.Monitor}, time.Hour), nil)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := pool.Conn(s.addr).NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, api.KV_Put_FullMethodName)
	if err == nil {
		err = stream.RecvMsg(new(api.PutResponse))
	}
	if api.ReasonOf(err) != api.Reason_REASON_PERMISSION_DENIED {
		t.Error(err)
	}
}
