package replication

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

const (
	snapshotPath = "/raft/snapshot"
	// snapshotSilence is how long a body may pause, in beats.
	snapshotSilence = 120
)

var errBusyReceiving = errors.New("it is receiving too many snapshots")

// beginSnapshot fills a member in the background, and tells the Raft node how it went.
func (r *replica) beginSnapshot(to uint64) {
	l := r.leadership
	if l == nil || l.of(to).cancelSnapshot != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	l.of(to).cancelSnapshot = cancel
	r.host.env.transfer(ctx, r.g, l, to, func(err error) {
		defer cancel()
		outcome := raft.SnapshotFinish
		if err != nil {
			outcome = raft.SnapshotFailure
			r.logger().Debug("snapshot not delivered", "to", to, "error", err)
		}
		r.g.post(func() {
			if r.leadership == l {
				l.of(to).cancelSnapshot, l.of(to).wantsSnapshot, l.heartbeat = nil, false, true
				l.of(to).mayWantSnapshot = true
				l.of(to).skipped = l.of(to).skipped && err != nil
				l.of(to).logFull = l.of(to).logFull && err != nil
				if err != nil {
					l.of(to).copying.from = 0
				}
				r.node.ReportSnapshot(to, outcome)
			}
		})
	})
}

// takeSendSlot waits for one of the host's slots. No peer gets them all, so that a slow one does not hold up snapshots to others.
func (p *peer) takeSendSlot(ctx context.Context) (release func(), err error) {
	select {
	case p.sendShare <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case p.host.sendSlots <- struct{}{}:
		return func() { <-p.host.sendSlots; <-p.sendShare }, nil
	case <-ctx.Done():
		<-p.sendShare
		return nil, ctx.Err()
	}
}

// sendSnapshot captures the machine only once it has a slot, so that waiting pins nothing.
func (g *Group) sendSnapshot(ctx context.Context, l *leadership, to uint64) error {
	h := g.host
	var receiver *peer
	g.call(func() { receiver = h.findPeer(g.replica.nodes[to]) })
	if receiver == nil {
		return errStopped
	}
	release, err := receiver.takeSendSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	header, image, err := g.capture(l, to)
	if err != nil {
		return err
	}
	defer image.Close()
	optional := header.Offer.GetOptional()
	if err := sizeOffer(ctx, header, image); err != nil {
		header.Offer = nil // the receiver then keeps to its usual limit
	}

	ctx, cancel := context.WithCancel(ctx)
	body, w := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.Close() })
	written := make(chan struct{})
	go func() {
		defer close(written)
		_ = w.CloseWithError(writeSnapshot(ctx, w, header, image))
	}()
	defer func() {
		cancel()
		<-written
	}()
	err = h.postSnapshot(ctx, header.To, body)
	if tracked, ok := image.(TrackedImage); ok && ctx.Err() == nil && !errors.Is(err, errBusyReceiving) && (err == nil || !optional) {
		tracked.Delivered(header.To, err)
	}
	return err
}

// capture pins the machine for a member, unless the leadership has ended.
func (g *Group) capture(l *leadership, to uint64) (header *wire.SnapshotHeader, image Image, err error) {
	err = errStopped
	g.call(func() {
		if g.replica.leadership == l {
			header, image, err = g.replica.capture(to)
		}
	})
	return header, image, err
}

func writeSnapshot(ctx context.Context, w io.Writer, header *wire.SnapshotHeader, image Image) error {
	if _, err := protodelim.MarshalTo(w, header); err != nil {
		return err
	}
	return image.Send(ctx, w)
}

func (h *Host) postSnapshot(ctx context.Context, node string, body io.Reader) error {
	addr := h.config.Resolve(node)
	if addr == "" {
		return fmt.Errorf("the address of %s is not known", node)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+snapshotPath, body)
	if err != nil {
		return err
	}
	response, err := h.config.Pool.HTTP().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		if reason = bytes.TrimSpace(reason); string(reason) == errBusyReceiving.Error() {
			return fmt.Errorf("%s refused: %w", node, errBusyReceiving)
		}
		return fmt.Errorf("%s refused: %s", node, reason)
	}
	return nil
}

func (r *replica) capture(to uint64) (*wire.SnapshotHeader, Image, error) {
	snapshot, err := r.log.Snapshot()
	if err != nil {
		return nil, nil, err
	}
	e := r.wrap(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(r.id), To: new(to), Term: new(r.term), Snapshot: snapshot})
	e.Group, e.From, e.To = r.log.group, r.id, to
	_, checkpoints := r.machine.(Checkpointer)
	image, err := r.machine.Capture()
	if err != nil {
		r.logger().Warn("cannot capture a snapshot", "error", err)
	}
	return &wire.SnapshotHeader{
		From: r.host.config.Name, To: r.nodes[to], Envelope: e, Roster: r.roster(), State: r.log.state(), Offer: r.describeOffer(to),
		Revision: r.host.basis.heard.Load(), Fills: r.leadership.of(to).logOnly && !checkpoints, Hurry: r.noteCapture(to),
	}, image, err
}

// An arrival is a snapshot being received.
type arrival struct {
	header  *wire.SnapshotHeader
	message *raftpb.Message
	staged  Staged // nil once its Install has been called
	failure error  // of that call
	abandon func() // makes the receiving fail
}

type snapshotServer struct{ host *Host }

func (s snapshotServer) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := s.receive(w, request); err != nil {
		w.Header().Set("Connection", "close") // so that the reply does not wait for the body
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s snapshotServer) receive(w http.ResponseWriter, request *http.Request) error {
	h := s.host
	select {
	case h.receiveSlots <- struct{}{}:
		defer func() { <-h.receiveSlots }()
	default:
		return errBusyReceiving
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	control := http.NewResponseController(w)
	body := bufio.NewReader(deadlineReader{ctx, request.Body, control, h.span(snapshotSilence)})
	return h.receiveSnapshot(ctx, body, func(from string) error { return h.config.Server.CheckPeer(ctx, from) }, func() {
		cancel()
		_ = control.SetReadDeadline(time.Now())
	})
}

// receiveSnapshot reads a snapshot and offers it to its replica. If that replica halts meanwhile, or is
// sent another snapshot, it calls interrupt, which must make reads of the body fail.
func (h *Host) receiveSnapshot(ctx context.Context, body *bufio.Reader, checkSender func(name string) error, interrupt func()) error {
	a := &arrival{header: new(wire.SnapshotHeader), message: new(raftpb.Message)}
	if err := protodelim.UnmarshalFrom(body, a.header); err != nil {
		return err
	}
	if err := checkSender(a.header.From); err != nil {
		return err
	}
	e := a.header.GetEnvelope()
	if err := proto.Unmarshal(e.GetRaft(), a.message); err != nil {
		return err
	}
	g := h.find(name{e.GetGroup(), e.GetTo()})
	if g == nil || a.header.To != h.config.Name || a.message.GetType() != raftpb.MsgSnap {
		return errors.New("it has no such replica")
	}
	h.HearOfRevision(a.header.Revision)
	r := g.replica
	wanted, abandon := context.WithCancel(r.ctx)
	defer abandon()
	a.abandon = abandon
	admitted := false
	g.call(func() {
		// A leader sends one snapshot at a time, so it has given the earlier one up, or has replaced that one's sender.
		// Its connection may be silent, and would otherwise keep the next try out for all of snapshotSilence.
		if r.staging != nil && a.message.GetTerm() >= r.staging.message.GetTerm() {
			r.staging.abandon()
		}
		if admitted = r.staging == nil && r.admitSnapshot(a); admitted {
			r.staging = a
			g.transfers.Add(1)
		}
	})
	if !admitted {
		return errors.New("its replica cannot take this snapshot now")
	}
	defer g.transfers.Done()
	defer g.post(func() { r.staging = nil })
	interrupted := make(chan struct{})
	stop := context.AfterFunc(wanted, func() {
		defer close(interrupted)
		interrupt()
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	return g.stageAndInstall(ctx, a, body)
}

func (g *Group) stageAndInstall(ctx context.Context, a *arrival, body io.Reader) (err error) {
	if a.header.Offer != nil && !g.host.config.allowsFormat(datalessFormat) {
		a.header.Offer.Dataless = false
	}
	if a.staged, err = stage(ctx, g.replica.machine, a.header, body); err != nil {
		return err
	}
	// Only a body that reaches its end shows that the sender's image was whole.
	if _, dataless := a.staged.(DatalessStaged); !dataless {
		_, err = io.Copy(io.Discard, body)
	}
	if err == nil {
		g.call(func() { g.replica.offer(a) })
	}
	if a.staged != nil {
		a.staged.Discard()
		return errors.Join(errors.New("its replica did not need the snapshot, or did not get all of it"), err)
	}
	return a.failure
}

// deadlineReader fails when a body pauses too long or ctx ends.
type deadlineReader struct {
	ctx     context.Context
	body    io.Reader
	control *http.ResponseController
	limit   time.Duration
}

func (r deadlineReader) Read(p []byte) (int, error) {
	if err := errors.Join(r.control.SetReadDeadline(time.Now().Add(r.limit)), r.ctx.Err()); err != nil {
		return 0, err
	}
	return r.body.Read(p)
}
