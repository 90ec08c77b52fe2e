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

	"github.com/cockroachdb/pebble/v2"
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

// beginSnapshot fills a member in the background, and tells the Raft node how it went.
func (r *replica) beginSnapshot(to uint64) {
	l := r.leadership
	if l == nil || l.of(to).cancelSnapshot != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	l.of(to).cancelSnapshot = cancel
	r.g.transfers.Go(func() {
		defer cancel()
		outcome := raft.SnapshotFinish
		if err := r.g.sendSnapshot(ctx, l, to); err != nil {
			outcome = raft.SnapshotFailure
			r.logger().Debug("snapshot not delivered", "to", to, "error", err)
			r.host.sleep(ctx, 1)
		}
		r.g.post(func() {
			if r.leadership == l {
				l.of(to).cancelSnapshot, l.heartbeat = nil, true
				r.node.ReportSnapshot(to, outcome)
			}
		})
	})
}

// sendSnapshot captures the machine only once it has a slot, so that waiting pins nothing.
func (g *Group) sendSnapshot(ctx context.Context, l *leadership, to uint64) error {
	h := g.host
	select {
	case h.sendSlots <- struct{}{}:
		defer func() { <-h.sendSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var header *wire.SnapshotHeader
	var image Image
	err := errStopped
	g.call(func() {
		if g.replica.leadership == l {
			header, image, err = g.replica.capture(to)
		}
	})
	if err != nil {
		return err
	}
	defer image.Close()

	ctx, cancel := context.WithCancel(ctx)
	body, w := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.Close() })
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, err := protodelim.MarshalTo(w, header)
		if err == nil {
			err = image.Send(ctx, w)
		}
		_ = w.CloseWithError(err)
	}()
	defer func() {
		cancel()
		<-written
	}()
	return h.postSnapshot(ctx, header.To, body)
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
		return fmt.Errorf("%s refused: %s", node, bytes.TrimSpace(reason))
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
	image, err := r.machine.Capture()
	if err != nil {
		r.logger().Warn("cannot capture a snapshot", "error", err)
	}
	return &wire.SnapshotHeader{
		From: r.host.config.Name, To: r.nodes[to], Envelope: e, Roster: r.roster(), State: r.log.record.State,
	}, image, err
}

// An arrival is a snapshot being received.
type arrival struct {
	header  *wire.SnapshotHeader
	message *raftpb.Message
	staged  Staged // nil once its Install has been called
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
		return errors.New("it is receiving too many snapshots")
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	control := http.NewResponseController(w)
	body := bufio.NewReader(impatientReader{ctx, request.Body, control, h.span(snapshotSilence)})

	a := &arrival{header: new(wire.SnapshotHeader), message: new(raftpb.Message)}
	if err := protodelim.UnmarshalFrom(body, a.header); err != nil {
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
	r := g.replica
	admitted := false
	g.call(func() {
		if admitted = !r.staging && r.admitSnapshot(a); admitted {
			r.staging = true
			g.transfers.Add(1)
		}
	})
	if !admitted {
		return errors.New("its replica cannot take this snapshot now")
	}
	defer g.transfers.Done()
	defer g.post(func() { r.staging = false })
	interrupted := make(chan struct{})
	stop := context.AfterFunc(r.ctx, func() {
		defer close(interrupted)
		cancel()
		_ = control.SetReadDeadline(time.Now())
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	return g.stageAndInstall(ctx, a, body)
}

func (g *Group) stageAndInstall(ctx context.Context, a *arrival, body io.Reader) (err error) {
	if a.staged, err = g.replica.machine.Stage(ctx, a.header.State, body); err != nil {
		return err
	}
	// Only a body that reaches its end shows that the sender's image was whole.
	if _, err = io.Copy(io.Discard, body); err == nil {
		g.call(func() { g.replica.offer(a) })
	}
	if a.staged != nil {
		a.staged.Discard()
		return errors.Join(errors.New("its replica did not need the snapshot, or did not get all of it"), err)
	}
	return nil
}

// impatientReader fails when a body pauses too long or ctx ends.
type impatientReader struct {
	ctx     context.Context
	body    io.Reader
	control *http.ResponseController
	limit   time.Duration
}

func (r impatientReader) Read(p []byte) (int, error) {
	if err := errors.Join(r.control.SetReadDeadline(time.Now().Add(r.limit)), r.ctx.Err()); err != nil {
		return 0, err
	}
	return r.body.Read(p)
}

func (r *replica) admitSnapshot(a *arrival) bool {
	if r.node == nil || a.message.GetTerm() < r.term || r.goesBack(a) {
		return false
	}
	r.nodes[a.header.Envelope.From] = a.header.From
	return r.admit(a.header.Envelope, a.message)
}

// goesBack reports whether a snapshot is too old to follow an install that was cut short. That one
// may have removed what an Effect before it needs, or have left a later checkpoint.
func (r *replica) goesBack(a *arrival) bool {
	record, index := r.log.record, a.message.GetSnapshot().GetMetadata().GetIndex()
	if record.Installing == nil {
		return false
	}
	if m, ok := r.machine.(Checkpointer); ok && index < m.Durable() {
		return true
	}
	return index < record.FloorIndex && !bytes.Equal(a.header.State, record.Installing)
}

// offer gives a staged snapshot to the Raft node, which decides whether it is needed.
func (r *replica) offer(a *arrival) {
	r.flushAll()
	if r.admitSnapshot(a) {
		r.arrived = a
		r.step(a.message)
		r.flush()
		r.arrived = nil
	}
}

// install empties the replica on disk, replaces its data, and only then stores where its log
// starts. After a crash in between it waits for another snapshot, and votes as if it had this one.
func (r *replica) install(snapshot *raftpb.SnapshotMetadata, hard hardState) {
	header, staged := r.arrived.header, r.arrived.staged
	at := position{snapshot.GetTerm(), snapshot.GetIndex()}
	floor := later(at, r.log.floor())
	r.write(pebble.Sync, func(b *pebble.Batch) {
		r.log.hard = hardState{term: hard.term, vote: hard.vote}
		if !r.log.empty() {
			// The leader counts on the entries that go here, and forgets them only in a new term.
			r.log.hard = hardState{term: hard.term + 1}
		}
		r.log.truncate(b, r.log.last().index)
		r.log.record = &wire.Record{Installing: append([]byte{}, header.State...), FloorTerm: floor.term, FloorIndex: floor.index}
		r.log.putRecord(b)
	})

	r.arrived.staged = nil
	if err := staged.Install(snapshot.GetIndex()); err != nil {
		must(fmt.Errorf("install a snapshot: %w", err))
	}
	r.syncData()

	r.write(pebble.Sync, func(b *pebble.Batch) {
		r.log.record = recordAt(at, header.Roster, header.State)
		if at.before(floor) {
			r.log.record.FloorTerm, r.log.record.FloorIndex = floor.term, floor.index
		}
		r.log.hard, r.log.applied = hard, snapshot.GetIndex()
		r.log.putRecord(b)
	})
	r.abandonProposals(errors.New("a snapshot replaced the log"))
	r.rosterChanged()
}
