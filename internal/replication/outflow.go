package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

// A snapshot outlasts the connection that it began on. The sender keeps the last bytes that it has sent. After a break it asks
// the receiver (inflow.go) how many have arrived, and sends the rest. Both give up after snapshotSilence without progress.

const (
	snapshotPath = "/raft/snapshot"
	// restPath is for a snapshot that has begun. GET returns its offset, POST goes on from there, and DELETE gives it up.
	restPath = "/raft/snapshot/rest"
	// snapshotSilence is how long a snapshot may pause, in beats.
	snapshotSilence = 120

	// The chunks that are kept are more than the sockets on both sides hold.
	keptChunks, chunkBytes = 64, 256 << 10
)

var (
	errAway       = errors.New("its node is away")
	errRestIsGone = errors.New("its connection broke, and too much was lost with it")
)

// A refusal is the receiver's last word on a snapshot.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// replayBuffer reads a source once, and can return its latest bytes again.
type replayBuffer struct {
	mu     sync.Mutex // the HTTP client may still read a request's body after it has returned
	source io.Reader
	chunks [keptChunks][]byte
	end    int64
	err    error // of source, at end
}

// readAt may return fewer bytes than it was asked for.
func (b *replayBuffer) readAt(p []byte, offset int64) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if offset > b.end || offset/chunkBytes <= b.end/chunkBytes-keptChunks {
		return 0, errRestIsGone
	}
	chunk := &b.chunks[offset/chunkBytes%keptChunks]
	if *chunk == nil {
		*chunk = make([]byte, chunkBytes)
	}
	rest := (*chunk)[offset%chunkBytes:]
	if offset == b.end && b.err == nil {
		var n int
		n, b.err = b.source.Read(rest)
		b.end += int64(n)
	}
	if offset == b.end {
		return 0, b.err
	}
	return copy(p, rest[:min(int64(len(rest)), b.end-offset)]), nil
}

// replayReader is the body of one request.
type replayReader struct {
	buffer *replayBuffer
	offset int64
	fail   context.CancelCauseFunc
}

func (r *replayReader) Read(p []byte) (int, error) {
	n, err := r.buffer.readAt(p, r.offset)
	if r.offset += int64(n); err != nil && !errors.Is(err, io.EOF) {
		r.fail(err)
	}
	return n, err
}

// An outflow is a snapshot on its way to a peer.
type outflow struct {
	to     *peer
	id     uint64
	buffer replayBuffer
	slot   *sendSlot
	// broke is told of each connection that fails although the peer is live.
	broke func(error)
}

// send returns once the peer has taken the snapshot, or it is given up.
func (o *outflow) send(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err := o.sendInParts(ctx, fail)
	if _, refused := errors.AsType[refusal](err); err == nil || refused {
		return err
	}
	o.withdraw()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (o *outflow) sendInParts(ctx context.Context, fail context.CancelCauseFunc) error {
	h := o.to.host
	var offset int64
	_, err := o.call(ctx, http.MethodPost, snapshotPath, 0, &replayReader{&o.buffer, 0, fail})
	deadline := time.Now().Add(h.span(snapshotSilence))
	for {
		if _, refused := errors.AsType[refusal](err); err == nil || refused || ctx.Err() != nil {
			return err
		}
		away := !o.to.live.Load()
		if !away {
			o.broke(err)
		} else if !o.awaitPeer(ctx, deadline) {
			return err
		}
		arrived, askErr := o.askOffset(ctx)
		h.config.Log.Debug("snapshot interrupted", "to", o.to.node, "error", err, "arrived", arrived, "asking", askErr)
		_, refused := errors.AsType[refusal](askErr)
		switch {
		case askErr == nil && arrived > offset:
			offset, deadline = arrived, time.Time{}
		case refused, time.Now().After(deadline), !away && o.to.live.Load():
			return err
		}
		if askErr == nil {
			_, err = o.call(ctx, http.MethodPost, restPath, offset, &replayReader{&o.buffer, offset, fail})
		} else {
			h.sleep(ctx, 1)
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(h.span(snapshotSilence))
		}
	}
}

// awaitPeer waits for the peer to be live again, unless its process has ended. Meanwhile others may use the host's slot.
func (o *outflow) awaitPeer(ctx context.Context, deadline time.Time) bool {
	o.slot.pause()
	for !o.to.live.Load() {
		if o.to.hasEnded() || time.Now().After(deadline) || !o.to.host.sleep(ctx, 0.2) {
			return false
		}
	}
	return o.slot.resume(ctx) == nil
}

func (p *peer) hasEnded() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hungUp && p.refuses != nil && p.refuses()
}

func (o *outflow) askOffset(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, o.to.host.span(callBeats))
	defer cancel()
	o.to.host.config.Pool.HTTP().CloseIdleConnections() // they have probably broken too
	reply, err := o.call(ctx, http.MethodGet, restPath, 0, nil)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(reply, 10, 64)
}

// withdraw lets the receiver delete what it has without waiting for the rest.
func (o *outflow) withdraw() {
	h := o.to.host
	if !h.enter() {
		return
	}
	go func() {
		defer h.running.Done()
		ctx, cancel := context.WithTimeout(h.ctx, h.span(callBeats))
		defer cancel()
		_, _ = o.call(ctx, http.MethodDelete, restPath, 0, nil) // it also gives up by itself
	}()
}

// call makes one request, and returns the body of its reply. It fails if the peer is not live meanwhile.
func (o *outflow) call(ctx context.Context, method, path string, offset int64, body io.Reader) (string, error) {
	h, node := o.to.host, o.to.node
	addr := h.config.Resolve(node)
	if addr == "" {
		return "", fmt.Errorf("the address of %s is not known", node)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for o.to.live.Load() && h.sleep(ctx, 1) {
		}
		cancel(errAway)
	}()
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("https://%s%s?id=%d&offset=%d", addr, path, o.id, offset), body)
	if err != nil {
		return "", err
	}
	response, err := h.config.Pool.HTTP().Do(request)
	if err != nil {
		if failed, ok := errors.AsType[*url.Error](err); ok {
			err = failed.Err
		}
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch reply := string(bytes.TrimSpace(reply)); {
	case response.StatusCode == http.StatusNoContent:
		return "", nil
	case response.StatusCode == http.StatusOK:
		return reply, err
	case response.StatusCode == statusBroken:
		return "", fmt.Errorf("%s lost the connection: %s", node, reply)
	case reply == errBusyReceiving.Error():
		return "", refusal{fmt.Errorf("%s refused: %w", node, errBusyReceiving)}
	default:
		return "", refusal{fmt.Errorf("%s refused: %s", node, reply)}
	}
}

// A sendSlot is a snapshot's part of a peer's share, and of its host's slots unless it is paused.
// No peer gets all the slots, so that a slow one does not hold up snapshots to others.
type sendSlot struct {
	to     *peer
	active bool
}

func (p *peer) takeSendSlot(ctx context.Context) (*sendSlot, error) {
	select {
	case p.sendShare <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s := &sendSlot{to: p}
	if err := s.resume(ctx); err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}

func (s *sendSlot) resume(ctx context.Context) error {
	select {
	case s.to.host.sendSlots <- struct{}{}:
		s.active = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *sendSlot) pause() {
	if s.active {
		s.active = false
		<-s.to.host.sendSlots
	}
}

func (s *sendSlot) release() {
	s.pause()
	<-s.to.sendShare
}
