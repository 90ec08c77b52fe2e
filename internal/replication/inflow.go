package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// statusBroken answers a request whose snapshot may go on in another.
const statusBroken = http.StatusRequestTimeout

var (
	errBusyReceiving = errors.New("it is receiving too many snapshots")
	errNoSuchInflow  = errors.New("it is not receiving that snapshot")
	errPausedTooLong = errors.New("the snapshot has paused for too long")
)

// An inflow reads one snapshot from the bodies of successive requests: see outflow.go.
type inflow struct {
	host   *Host
	ctx    context.Context
	cancel context.CancelFunc
	// resumable is whether its sender can go on after a break, which earlier releases cannot.
	resumable bool
	sender    atomic.Pointer[string] // once the header has been checked

	parts    chan *part
	received int64 // only Read uses it, until done is closed

	mu      sync.Mutex
	current *part // only Read and end change it

	done    chan struct{}
	outcome error
}

// A part is one request. Its body belongs to the inflow until ended is closed.
type part struct {
	body      io.Reader // nil if it only asks for the offset
	offset    int64
	interrupt func()
	ended     chan struct{}
	err       error // why the snapshot must go on in another part, if it must
}

// newPart returns a request as a part, whose reads fail if it pauses too long.
func (h *Host) newPart(w http.ResponseWriter, request *http.Request) *part {
	offset, _ := strconv.ParseInt(request.URL.Query().Get("offset"), 10, 64) // earlier releases give none
	ctx, cancel := context.WithCancel(request.Context())
	control := http.NewResponseController(w)
	return &part{
		body: deadlineReader{ctx, request.Body, control, h.span(snapshotSilence)}, offset: offset, ended: make(chan struct{}),
		interrupt: func() {
			cancel()
			_ = control.SetReadDeadline(time.Now())
		},
	}
}

func (f *inflow) Read(p []byte) (int, error) {
	for {
		if err := f.awaitPart(); err != nil {
			return 0, err
		}
		n, err := f.current.body.Read(p)
		if f.received += int64(n); err == nil || errors.Is(err, io.EOF) || !f.resumable || f.ctx.Err() != nil || errors.Is(err, errPausedTooLong) {
			return n, err
		}
		if f.endPart(err); n > 0 {
			return n, nil
		}
	}
}

// awaitPart returns once there is a part that goes on where the last one broke.
func (f *inflow) awaitPart() error {
	for f.current == nil {
		select {
		case next := <-f.parts:
			f.mu.Lock()
			f.current = next
			f.mu.Unlock()
			if next.body == nil || next.offset != f.received {
				next.offset = f.received
				f.endPart(fmt.Errorf("the snapshot goes on at byte %d", f.received))
			}
		case <-time.After(f.host.span(snapshotSilence)):
			return errPausedTooLong
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
	return f.ctx.Err()
}

func (f *inflow) endPart(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != nil {
		f.current.err = err
		close(f.current.ended)
		f.current = nil
	}
}

func (f *inflow) interruptPart() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != nil {
		f.current.interrupt()
	}
}

// abandon makes all reads fail.
func (f *inflow) abandon() {
	f.cancel()
	f.interruptPart()
}

// add makes p the next part, and waits for its end. It reports whether the whole snapshot has ended instead.
func (f *inflow) add(ctx context.Context, p *part) (over bool) {
	f.interruptPart() // its sender has given it up, and its connection may be silent
	select {
	case f.parts <- p:
		<-p.ended
		return p.err == nil
	case <-f.done:
		return true
	case <-ctx.Done():
		p.err = ctx.Err()
		return false
	}
}

// run receives the snapshot. ctx has the credentials of the first request.
func (f *inflow) run(ctx context.Context) {
	h := f.host
	defer f.cancel()
	defer context.AfterFunc(h.ctx, f.abandon)()
	f.outcome = h.receiveSnapshot(f.ctx, bufio.NewReader(f), func(from string) error {
		f.sender.Store(&from)
		return h.config.Server.CheckPeer(ctx, from)
	}, f.abandon)
	close(f.done)
	f.endPart(nil)
}

// serveSnapshot begins to receive a snapshot.
func (h *Host) serveSnapshot(w http.ResponseWriter, request *http.Request) {
	release, ok := h.takeReceiveSlot()
	defer release()
	if !ok {
		answer(w, errBusyReceiving, http.StatusServiceUnavailable)
		return
	}
	if !h.enter() {
		answer(w, ErrClosed, http.StatusServiceUnavailable)
		return
	}
	id, first, caller := request.URL.Query().Get("id"), h.newPart(w, request), context.WithoutCancel(request.Context())
	f := &inflow{host: h, resumable: id != "", current: first, parts: make(chan *part), done: make(chan struct{})}
	if f.ctx, f.cancel = context.WithCancel(caller); f.resumable {
		h.inflows.Store(id, f)
	}
	go func() {
		defer h.running.Done()
		f.run(caller)
		// The sender may miss the answer, and would otherwise send it all again.
		time.AfterFunc(h.span(snapshotSilence), func() { h.inflows.CompareAndDelete(id, f) })
	}()
	<-first.ended
	f.answer(w, first, first.err == nil)
}

// serveRest serves restPath.
func (h *Host) serveRest(w http.ResponseWriter, request *http.Request) {
	f, err := h.findInflow(request)
	if err != nil {
		answer(w, err, http.StatusNotFound)
		return
	}
	p := h.newPart(w, request)
	switch request.Method {
	case http.MethodPost:
		// It was admitted when it began, so it goes on without a slot if others have taken them during its pause.
		release, _ := h.takeReceiveSlot()
		defer release()
		f.answer(w, p, f.add(request.Context(), p))
	case http.MethodGet:
		p.body = nil
		switch over := f.add(request.Context(), p); {
		case !over:
			_, _ = fmt.Fprint(w, p.offset) // the sender asks again
		case f.outcome == nil:
			_, _ = fmt.Fprint(w, f.received) // its next request gets the outcome
		default:
			answer(w, f.outcome, http.StatusServiceUnavailable)
		}
	case http.MethodDelete:
		f.abandon()
		answer(w, nil, 0)
	default:
		w.WriteHeader(http.StatusMethodNotAllowed)
	}
}

// findInflow returns the snapshot that a request names, if that is its caller's. One whose header has not arrived begins again.
func (h *Host) findInflow(request *http.Request) (*inflow, error) {
	found, ok := h.inflows.Load(request.URL.Query().Get("id"))
	if !ok {
		return nil, errNoSuchInflow
	}
	f := found.(*inflow)
	sender := f.sender.Load()
	if sender == nil {
		f.abandon()
		return nil, errNoSuchInflow
	}
	return f, h.config.Server.CheckPeer(request.Context(), *sender)
}

func (h *Host) takeReceiveSlot() (release func(), ok bool) {
	select {
	case h.receiveSlots <- struct{}{}:
		return func() { <-h.receiveSlots }, true
	default:
		return func() {}, false
	}
}

// answer replies to a part that has ended, or whose snapshot is over.
func (f *inflow) answer(w http.ResponseWriter, p *part, over bool) {
	if over {
		answer(w, f.outcome, http.StatusServiceUnavailable)
	} else {
		answer(w, p.err, statusBroken)
	}
}

func answer(w http.ResponseWriter, err error, status int) {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Connection", "close") // so that the reply does not wait for the body
	http.Error(w, err.Error(), status)
}

// deadlineReader fails when a body pauses too long or ctx ends.
type deadlineReader struct {
	ctx     context.Context
	body    io.Reader
	control *http.ResponseController
	limit   time.Duration
}

func (r deadlineReader) Read(p []byte) (int, error) {
	deadline := time.Now().Add(r.limit)
	if err := errors.Join(r.control.SetReadDeadline(deadline), r.ctx.Err()); err != nil {
		return 0, err
	}
	n, err := r.body.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) && !time.Now().Before(deadline) {
		err = errPausedTooLong
	}
	return n, err
}
