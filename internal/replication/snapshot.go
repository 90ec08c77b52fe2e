package replication

import (
	"bufio"
	"context"
	"errors"
	"io"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// beginSnapshot fills a member in the background, and tells the Raft node how it went.
func (r *replica) beginSnapshot(to uint64) {
	l := r.leadership
	if l == nil || l.of(to).cancelSnapshot != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	l.of(to).cancelSnapshot, l.of(to).standsInFor = cancel, raft.None
	if !r.live(r.preferred()) {
		l.of(to).standsInFor = r.preferred()
	}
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

// finishesCopyFirst reports whether a sound leader keeps the lead until a snapshot has arrived that it began while the preferred
// one was away. A handover ends a snapshot, so a preferred leader that keeps coming and going would let none arrive.
func (r *replica) finishesCopyFirst() bool {
	l := r.leadership
	for id, f := range l.followers {
		if f.cancelSnapshot != nil && f.standsInFor != raft.None && f.standsInFor == r.preferred() && r.live(id) {
			return !l.yielding && !r.full(r.id) && !r.damaged() && !r.host.slow()
		}
	}
	return false
}

// sendSnapshot captures the machine only once it has a slot, so that waiting pins nothing.
func (g *Group) sendSnapshot(ctx context.Context, l *leadership, to uint64) error {
	h := g.host
	var receiver *peer
	g.call(func() { receiver = h.findPeer(g.replica.nodes[to]) })
	if receiver == nil {
		return errStopped
	}
	slot, err := receiver.takeSendSlot(ctx)
	if err != nil {
		return err
	}
	defer slot.release()
	if !receiver.live.Load() {
		return errAway
	}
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
	delivered := func(err error) {
		if tracked, ok := image.(TrackedImage); ok && ctx.Err() == nil && !errors.Is(err, errBusyReceiving) && (err == nil || !optional && receiver.live.Load()) {
			tracked.Delivered(header.To, err)
		}
	}
	err = (&outflow{to: receiver, id: h.env.random(), buffer: replayBuffer{source: body}, slot: slot, broke: delivered}).send(ctx)
	delivered(err)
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
