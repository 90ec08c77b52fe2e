package upload

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// deadMount is a store whose writes ignore their context, until it is revived.
type deadMount struct {
	objstore.Store
	revived chan struct{}
}

func (m deadMount) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	<-m.revived
	return m.Store.Put(ctx, name, body)
}

// copyOrder plays a coordinator that asks for the one piece, under a rate limit.
type copyOrder struct {
	grpc.ServerStream
	asked bool
}

func (*copyOrder) Context() context.Context    { return context.Background() }
func (*copyOrder) Send(*pb.CopyResponse) error { return nil }

func (o *copyOrder) Recv() (*pb.CopyRequest, error) {
	if o.asked {
		return nil, io.EOF
	}
	o.asked = true
	return &pb.CopyRequest{Order: &pb.CopyOrder{Cut: 9, Id: "writer", FileSize: 1 << 20}, RateLimit: 1 << 20}, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serverOn returns a server with a cut of one piece, whose copies count as hung after two silent reports.
func serverOn(t *testing.T, store objstore.Store) (*Server, *cut) {
	disk := must(engine.Open(engine.Config{FS: vfs.NewMem(), Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = disk.Close() })
	span := keys.TableSpan(1)
	lease := must(disk.Claim(span))
	if err := lease.Put(keys.Encode(1, []byte("key")), nil); err != nil {
		t.Fatal(err)
	}
	s := New(Config{})
	t.Cleanup(s.Close)
	pinned := &pin{settled: make(chan struct{}), view: must(lease.View())}
	close(pinned.settled)
	s.mu.Lock()
	c := s.begin(9, 1)
	c.store, c.pins[1], s.maxSilence = store, pinned, 2
	c.pieces[0] = &piece{Piece: &pb.Piece{Start: span.Start, End: span.End, Tables: []*pb.PieceTable{{Id: 1}}}, pin: pinned}
	s.mu.Unlock()
	return s, c
}

// slowSync is a store whose writes each take six reports, whatever their context.
type slowSync struct{ objstore.Store }

func (slowSync) Put(context.Context, string, io.ReadSeeker) error {
	time.Sleep(6 * reportEvery)
	return nil
}

func (slowSync) Close() error { return nil }

func TestAStoreThatIsOnlyVerySlowTakesACopyInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverOn(t, slowSync{})
		err := s.Copy(&copyOrder{})
		for tries := 0; err != nil && tries < 20; tries++ {
			time.Sleep(time.Second)
			err = s.Copy(&copyOrder{})
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// The board gives the pieces of a node whose copies fail to their other holders.
func TestACopyThatHangsFails(t *testing.T) {
	mount := deadMount{must(objstore.Open(t.Context(), t.TempDir(), objstore.Options{})), make(chan struct{})}
	defer close(mount.revived)
	s, c := serverOn(t, mount)
	for range 3 {
		if err := s.Copy(&copyOrder{}); !errors.Is(err, errHung) || c.hung.Load() > 1 {
			t.Fatalf("the copy gave %v, and %d hang", err, c.hung.Load())
		}
	}
	if _, err := s.Release(t.Context(), &pb.CutName{Cut: 9}); err != nil {
		t.Errorf("a cancel got %v", err)
	}
}

func TestACopyThatWaitsOrSendsDoesNotHang(t *testing.T) {
	var p pulse
	p.look()
	_ = p.during(func() error {
		if missed := p.look() + p.look(); missed > 0 {
			t.Errorf("a wait for the pace missed %d looks", missed)
		}
		return nil
	})
	if first, second := p.look(), p.look(); first != 0 || second != 1 {
		t.Errorf("after the wait, looks gave %d and %d", first, second)
	}
	m := &meter{Store: must(objstore.Open(t.Context(), t.TempDir(), objstore.Options{})), pulse: &p}
	if err := m.Put(t.Context(), "file", io.NewSectionReader(nil, 0, 0)); err != nil || p.look() != 0 {
		t.Errorf("an upload gave %v, and was not seen", err)
	}
}

// silentStore answers no read, or sends only the head of the answer.
type silentStore struct {
	objstore.Store
	sendsHead bool
}

func (s silentStore) Read(ctx context.Context, _ string, _, _ int64) (objstore.Object, error) {
	if !s.sendsHead {
		<-ctx.Done()
		return objstore.Object{}, ctx.Err()
	}
	body, sender := io.Pipe()
	context.AfterFunc(ctx, func() { sender.CloseWithError(ctx.Err()) })
	return objstore.Object{ReadCloser: body}, nil
}

func TestAReadOfTheParentPointReportsASilentStore(t *testing.T) {
	for _, sendsHead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := &meter{Store: silentStore{sendsHead: sendsHead}, pulse: &pulse{}}
			go func() {
				if object, err := m.Read(t.Context(), "list", 0, 1); err == nil {
					_, _ = io.ReadAll(object)
				}
			}()
			synctest.Wait()
			m.report()
			if m.report(); m.report().StoreSilentMs == 0 {
				t.Errorf("with sendsHead %t, no silence is reported", sendsHead)
			}
		})
	}
}

// failingStore answers every read with an error.
type failingStore struct {
	objstore.Store
	err error
}

func (s failingStore) Read(context.Context, string, int64, int64) (objstore.Object, error) {
	return objstore.Object{}, s.err
}

func TestReadsThatKeepFailingAreSilenceAndTrouble(t *testing.T) {
	for answer, want := range map[error]bool{objstore.ErrThrottled: true, context.Canceled: true, fs.ErrNotExist: false} {
		m := &meter{Store: failingStore{err: answer}, pulse: &pulse{}}
		for range 2 * failingReads / reportEvery {
			_, _ = m.Read(t.Context(), "list", 0, 1)
			m.report()
		}
		if report := m.report(); (report.StoreSilentMs > 0) != want || (report.Trouble != "") != want {
			t.Errorf("after %q, the report is %v", answer, report)
		}
	}
}

func TestAHungUploadKeepsNoViewOfAnEndedCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mount := deadMount{slowSync{}, make(chan struct{})}
		defer close(mount.revived)
		s, c := serverOn(t, mount)
		if err := s.Copy(&copyOrder{}); !errors.Is(err, errHung) {
			t.Fatal(err)
		}
		s.Keep(1, nil)
		synctest.Wait()
		if err := c.pins[1].view.Each(t.Context(), keys.TableSpan(1), func(_, _ []byte) error { return nil }); !errors.Is(err, engine.ErrClosed) {
			t.Errorf("reading the view gives %v", err)
		}
	})
}
